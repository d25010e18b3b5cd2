#include "tests/control/fixture.h"

namespace tw::test {
namespace {

using testing::HasSubstr;

/// Keeps the datagram that a trunk sends.
struct Catcher : Outlet {
  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    bytes.resize(size);
    return bytes;
  }
  Bytes bytes;
};

class Versions : public testing::Test {
 protected:
  /// As from paris, to london.
  Bytes sealed(const Bytes& message) {
    Catcher catcher;
    Trunks trunks(world.machine(london).mesh, {paris, kControlPort}, derive({}, "run", ++runs), catcher);
    trunks.send({london, kControlPort}, message);
    trunks.flush({});
    return catcher.bytes;
  }

  std::string verdict_after(Bytes datagram) {
    world.machine(london).plane->receive(datagram, world.now(), world.now());
    world.run_for(300ms);
    return world.status(london).peers.at(world.mesh().index_of(*world.mesh().find(paris))).mismatch;
  }

  World world;
  RelayId london = world.relay_at("london");
  RelayId paris = world.relay_at("paris");
  unsigned runs = 0;
};

TEST_F(Versions, ARelayOfAnotherIsNamedWithBothAndNotJustCalledDown) {
  Bytes later = sealed({1});
  later[0] += 0x10;
  EXPECT_EQ(verdict_after(later), "");

  world.kill(paris);
  world.run_for(2s);
  EXPECT_THAT(verdict_after(later), HasSubstr("version 8 of the trunk protocol, and london"));
  EXPECT_THAT(verdict_after(sealed({7, 0})), HasSubstr("version 7 of the control messages"));
  world.start(paris);
  world.run_for(2s);
  EXPECT_EQ(verdict_after({}), "");
}

TEST_F(Versions, ASecondProcessUnderOneNameIsNamedAndDisturbsNothing) {
  const auto since = [&] {
    const auto view = world.machine(london).plane->view();
    return view->of(*view->mesh->find(paris)).since;
  };
  const Instant before = since();
  std::string verdict;
  for (std::int64_t probes = 0; probes < 20; ++probes) {
    const control::Message probe = control::Probe{{.run = 7, .clock_us = probes, .drain_turn = 1}};
    verdict = verdict_after(sealed(encode(control::kMessageVersion, probe)));
  }
  EXPECT_THAT(verdict, HasSubstr("a second process"));
  EXPECT_EQ(since(), before);
  world.run_for(6s);
  EXPECT_EQ(verdict_after({}), "");

  world.restart(paris, {});
  world.run_for(7s);
  EXPECT_GT(since(), before);
  EXPECT_EQ(verdict_after({}), "");
}

}  // namespace
}  // namespace tw::test
