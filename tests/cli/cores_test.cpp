#include <sched.h>

#include "tests/cli/program.h"

namespace tw::cli {
namespace {

TEST_F(Program, EightThreadsOnOneCpuHaveLessThanACoreToSpare) {
  file_.relays.resize(1);
  file_.sites = {file_.relays.front().site};
  RelayEntry& relay = file_.relays.front();
  relay.threads = 8;
  relay.address.port = ports_.udp(relay.threads + 1);
  relay.bind = relay.trunk_address = relay.address;
  write_mesh_file(file_, path_, IfExists::kReplace);
  const lab::Child confined({"/usr/bin/taskset", "--cpu-list", std::to_string(sched_getcpu()),
                             TIDEWATER_PROGRAM, "relay", "--mesh", path_, "--name", relay.name},
                            folder_ / "log");
  double spare = 0;
  ASSERT_TRUE(eventually([&] {
    api::Answer status = client(relay.name).status();
    return status.body["ready"] == true && (spare = status.body["peers"][0]["spare_cores"]) > 0;
  }));
  EXPECT_LT(spare, 1);
}

}  // namespace
}  // namespace tw::cli
