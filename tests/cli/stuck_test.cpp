#include "tests/cli/program.h"

namespace tw::cli {
namespace {

using Stuck = Program;

/// The game blocks the guard's signal, and never returns.
TEST_F(Stuck, ARelayWhoseShardIsStuckSaysThatItIsNeitherHealthyNorReady) {
  file_.games = {{WRECKER_MODULE, "deaf"}};
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
  ASSERT_TRUE(client("paris-1").get("/healthz").ok());
  std::ofstream(folder_ / "request.json") << lobby_near("paris");
  const lab::Child creation({TIDEWATER_PROGRAM, "match", "create", folder_ / "request.json", "--mesh", path_},
                            folder_ / "output");
  EXPECT_TRUE(eventually([&] { return client("paris-1").get("/healthz").status == 503; }));
  EXPECT_EQ(client("paris-1").ready().status, 503);
  for (auto& [name, relay] : relays_) relay.signal(SIGKILL);
}

}  // namespace
}  // namespace tw::cli
