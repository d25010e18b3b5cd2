// What a drain's exit status, and `drain --wait`, may be trusted for.
#include <fcntl.h>
#include <sys/stat.h>

#include "tests/cli/program.h"

namespace tw::cli {
namespace {

TEST_F(Program, WaitingForADrainFailsIfTheRelayIsKilledInTheMiddleOfIt) {
  start_relays();
  Json lobby = lobby_near("paris");
  lobby["sites"] = {"paris"};
  ASSERT_TRUE(eventually([&] { return client("paris-1").create(lobby).ok(); }));
  lab::Child waiting({TIDEWATER_PROGRAM, "drain", "--relay", "paris-1", "--wait", "--mesh", path_},
                     folder_ / "waiting");
  ASSERT_TRUE(eventually([&] { return client("paris-1").status().body["draining"] == true; }));
  EXPECT_TRUE(
      eventually([&] { return !client("paris-1").status().body.value("drain_waits_for", "").empty(); }));
  relays_.at("paris-1").signal(SIGKILL);
  ASSERT_TRUE(eventually([&] { return relays_.at("paris-1").ending().has_value(); }));
  relays_.erase("paris-1");
  start_relays();
  ASSERT_TRUE(eventually([&] { return waiting.ending().has_value(); }));
  EXPECT_EQ(waiting.ending(), kFailure);
  EXPECT_THAT(contents(folder_ / "waiting"), Not(HasSubstr("has exited")));
}

TEST_F(Program, OneSigintCutsShortADrainThatTheApiBegan) {
  start_relays();
  Json lobby = lobby_near("paris");
  lobby["sites"] = {"paris"};
  ASSERT_TRUE(eventually([&] { return client("paris-1").create(lobby).ok(); }));
  ASSERT_EQ(run({"drain", "--relay", "paris-1"}).ending, kSuccess);
  relays_.at("paris-1").signal(SIGINT);
  EXPECT_TRUE(eventually([&] { return relays_.at("paris-1").ending().has_value(); }));
  EXPECT_THAT(contents(folder_ / "paris-1"), HasSubstr("stopping drained=false"));
}

TEST_F(Program, ADrainThatCannotReadItsRecordingsExitsWithAFailure) {
  // No database can be opened there.
  fs::create_directories(file_.find("paris-1")->data / "recordings.db");
  start_relays();
  const Outcome waited = run({"drain", "--relay", "paris-1", "--wait"});
  EXPECT_EQ(waited.ending, kFailure);
  EXPECT_THAT(waited.output, HasSubstr("its own disk"));
  ASSERT_TRUE(eventually([&] { return relays_.at("paris-1").ending().has_value(); }));
  EXPECT_EQ(relays_.at("paris-1").ending(), kFailure);
}

TEST_F(Program, ADrainEndsThoughNobodyReadsTheLog) {
  const fs::path log = folder_ / "pipe";
  ASSERT_EQ(mkfifo(log.c_str(), 0600), 0);
  const int pipe = open(log.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC);
  while (write(pipe, "x", 1) == 1) {
  }
  lab::Child relay({TIDEWATER_PROGRAM, "relay", "--mesh", path_, "--name", "paris-1"}, log);
  EXPECT_TRUE(eventually([&] { return client("paris-1").status().ok(); }));
  relay.signal(SIGTERM);
  EXPECT_TRUE(eventually([&] { return relay.ending().has_value(); }));
  EXPECT_EQ(relay.ending(), kSuccess);
  close(pipe);
}

}  // namespace
}  // namespace tw::cli
