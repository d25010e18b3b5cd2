// The commands that ride out an outage, against a server that stands for a relay and its proxy.
#include <gmock/gmock.h>
#include <httplib.h>

#include <atomic>
#include <thread>

#include "cli/backend_commands.h"
#include "tests/base/scratch.h"

namespace tw::cli {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class Outages : public testing::Test {
 protected:
  Outages() {
    proxy.Get("/v1/status", [this](const httplib::Request&, httplib::Response& reply) {
      reply.status = failing_statuses-- > 0 ? status_failure.load() : 200;
      reply.body = reply.status == 200 ? R"({"relay": "oslo-1"})" : "<html>";
    });
    proxy.Post(".*/kick", [this](const httplib::Request& request, httplib::Response& reply) {
      reply.status = failing_orders-- > 0 ? 502 : 200;
      reply.body = reply.status == 200 ? "{}" : "<html>";
      const std::scoped_lock lock(mutex);
      orders.push_back(request.body);
    });
    const Address api =
        Address::from_v4({127, 0, 0, 1}, static_cast<std::uint16_t>(proxy.bind_to_any_port("127.0.0.1")));
    MeshFile file = fresh_mesh_file();
    file.sites = {"oslo"};
    file.relays = {{.id = RelayId{1},
                    .name = "oslo-1",
                    .site = "oslo",
                    .address = api,
                    .trunk_address = api,
                    .bind = api,
                    .api = api}};
    write_mesh_file(file, target.mesh, IfExists::kFail);
    serving = std::jthread([this] { proxy.listen_after_bind(); });
    EXPECT_TRUE(eventually([&] { return proxy.is_running(); }));
  }
  ~Outages() override { proxy.stop(); }

  /// The bodies that the server got.
  std::vector<std::string> kick() {
    give_order(target, std::string(32, 'a'), "kick", {});
    const std::scoped_lock lock(mutex);
    return std::exchange(orders, {});
  }

  const ScratchFolder scratch;
  Target target{.mesh = scratch.path / "mesh.toml"};
  std::atomic<int> failing_statuses = 0;
  std::atomic<int> status_failure = 503;
  std::atomic<int> failing_orders = 0;
  std::mutex mutex;
  std::vector<std::string> orders;
  httplib::Server proxy;
  std::jthread serving;
};

TEST_F(Outages, AnOrderMayBeginInOne) {
  for (const char* const relay : {"", "oslo-1"}) {
    target.relay = relay;
    failing_statuses = 3;
    EXPECT_EQ(kick().size(), 1U) << relay;
  }
}

TEST_F(Outages, ARefusalIsNotWaitedOut) {
  status_failure = 403;
  failing_statuses = 3;
  EXPECT_THAT([&] { kick(); }, ThrowsMessage<std::runtime_error>(HasSubstr("403")));
}

TEST_F(Outages, AnOrderIsRepeatedUnderItsIdAfterAProxysError) {
  failing_orders = 1;
  const std::vector<std::string> sent = kick();
  ASSERT_EQ(sent.size(), 2U);
  EXPECT_EQ(sent[0], sent[1]);
}

}  // namespace
}  // namespace tw::cli
