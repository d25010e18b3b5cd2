// A firewall drops what comes to one thread of a relay, or from it. Its control plane is heard as ever.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

void report_and_avoid(std::optional<PortIndex> Machine::*blocked) {
  for (const PortIndex closed : {PortIndex{1}, PortIndex{2}}) {
    Layout layout = prop_region({}, 3);
    layout.sites[0].threads = 2;
    Stage stage(layout);
    const auto closed_ports = [&] {
      return std::get<reply::Status>(stage.ask(0, request::Status{})).closed_ports;
    };
    (*stage.machines[0]).*blocked = closed;
    stage.run_for(65s);
    EXPECT_THAT(closed_ports(), testing::ElementsAre(stage.mesh->relays[0].trunk_address.port + closed));
    for (int count = 0; count < 24; ++count) {
      request::Create lobby = stage.lobby(2);
      lobby.pin = count % 2 == 0 ? "" : "b";
      const Instant asked_at = stage.timeline.now();
      const Reply reply = stage.ask(1, lobby);
      ASSERT_TRUE(std::holds_alternative<reply::Created>(reply));
      EXPECT_LT(stage.timeline.now() - asked_at, 2s);
      EXPECT_TRUE(stage.roll(std::get<reply::Created>(reply).match).newest().whole);
    }
    ((*stage.machines[0]).*blocked).reset();
    stage.run_for(1s);
    EXPECT_THAT(closed_ports(), testing::IsEmpty());
  }
}

TEST(AClosedPort, F189IsReportedAndFailsNoCreation) {
  report_and_avoid(&Machine::closed_port);
}

TEST(AClosedPort, F189SoIsOneThatOnlyCannotSend) {
  report_and_avoid(&Machine::muted_port);
}

TEST(AClosedPort, F189OfAnIdleThreadIsReportedSoonAfterARestart) {
  Stage stage(prop_region({}, 3));
  const auto closed_ports = [&] {
    return std::get<reply::Status>(stage.ask(0, request::Status{})).closed_ports.size();
  };
  fault::crash(stage, 0, 1s);
  stage.machines[0]->closed_port = PortIndex{1};
  stage.run_for(15s);
  const std::size_t soon = closed_ports();
  KNOWN_BUG("F189") EXPECT_EQ(soon, 1U);
  stage.run_for(55s);
  EXPECT_EQ(closed_ports(), 1U);
}

TEST(AClosedPort, IsNotBlamedForAPartition) {
  Stage stage(prop_region({}, 3));
  stage.open(stage.lobby(1));
  fault::isolate(stage, 0, kForGood);
  stage.run_for(10s);
  EXPECT_THAT(std::get<reply::Status>(stage.ask(0, request::Status{})).closed_ports, testing::IsEmpty());
}

}  // namespace
}  // namespace tw::sim
