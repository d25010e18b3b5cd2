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

/// The console has only this to go by.
TEST_F(Program, PeersTellADrainThatEndedFromOneThatACrashCutShort) {
  start_relays();
  const auto heard_of = [&](const std::string& relay) {
    const Json peers = client("frankfurt-1").status().body.at("peers");
    return *std::ranges::find_if(peers, [&](const Json& one) { return one.at("relay") == relay; });
  };
  // Each drain waits for a match that no other site may take.
  std::map<std::string, std::string> matches;
  for (const std::string site : {"paris", "london"}) {
    Json lobby = lobby_near(site);
    lobby["sites"] = {site};
    lobby.erase("reference");
    ASSERT_TRUE(eventually([&] {
      const api::Answer created = client(site + "-1").create(lobby);
      if (created.ok()) matches[site] = created.body.at("match");
      return created.ok();
    }));
    relays_.at(site + "-1").signal(SIGTERM);
    ASSERT_TRUE(eventually([&] { return heard_of(site + "-1").at("draining") == true; }));
  }
  ASSERT_TRUE(eventually(
      [&] { return client("frankfurt-1").post("/v1/matches/" + matches["london"] + "/end").ok(); }));
  ASSERT_TRUE(eventually([&] { return relays_.at("london-1").ending().has_value(); }));
  ASSERT_EQ(relays_.at("london-1").ending(), kSuccess);
  ASSERT_FALSE(relays_.at("paris-1").ending());
  relays_.at("paris-1").signal(SIGKILL);
  for (const char* const relay : {"paris-1", "london-1"})
    ASSERT_TRUE(eventually([&] { return heard_of(relay).at("up") == false; }));
  EXPECT_EQ(heard_of("paris-1").at("drained"), false);
  EXPECT_EQ(heard_of("london-1").at("drained"), true);
}

TEST_F(Program, F924APairOutlivesItsAuthoritysDrainBeingCutShort) {
  start_relays();
  Json lobby = lobby_near("paris");
  lobby["sites"] = {"paris", "london"};
  lobby["pin"] = "paris";
  std::string match;
  ASSERT_TRUE(eventually([&] {
    const api::Answer created = client("paris-1").create(lobby);
    if (created.ok()) match = created.body.at("match");
    return created.ok();
  }));
  // Neither hands a match to one that drains.
  relays_.at("london-1").signal(SIGTERM);
  ASSERT_TRUE(eventually([&] { return look_up(match).value("whole", true) == false; }));
  ASSERT_EQ(run({"drain", "--relay", "paris-1"}).ending, kSuccess);
  relays_.at("paris-1").signal(SIGINT);
  ASSERT_TRUE(eventually([&] { return relays_.at("paris-1").ending().has_value(); }));
  EXPECT_TRUE(eventually([&] { return client("london-1").status().body.at("leading") == 1; }));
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
  EXPECT_EQ(relays_.at("paris-1").ending(), kFailure) << "it took a match with it";
  EXPECT_THAT(contents(folder_ / "paris-1"), HasSubstr("keep this disk"));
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
