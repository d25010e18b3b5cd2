// Recordings as a user meets them: real relay processes, the HTTP API and the `tidewater` program.
#include "tests/cli/program.h"

#include "control/context.h"
#include "game/module.h"
#include "store/recording_store.h"
#include "store/sqlite_store.h"
#include "tests/recording/studio.h"

namespace tw::cli {
namespace {

const std::vector<std::string> kRelays{"paris-1", "london-1", "frankfurt-1"};

class Recordings : public Program {
 protected:
  std::string create_recorded() {
    Json lobby = lobby_near("paris");
    lobby["record"] = true;
    const api::Answer created = client("paris-1").create(lobby);
    EXPECT_TRUE(can_join(created));
    std::string match = created.body["match"];
    await_whole(match, "paris-1");
    return match;
  }

  /// Returns once the match has three seats, and has played on with them.
  void await_whole(const std::string& match, const std::string& through) {
    int ticks = 0;
    EXPECT_TRUE(eventually([&] {
      Json live = client(through).get("/v1/matches/" + match).body;
      if (live["whole"] != true || live["seats"].size() != 3) return false;
      if (ticks == 0) ticks = live["head"];
      return live["head"] > ticks + 60;
    }));
  }

  void launch(const std::string& relay) {
    relays_.erase(relay);
    relays_.try_emplace(
        relay, std::vector<std::string>{TIDEWATER_PROGRAM, "relay", "--mesh", path_, "--name", relay},
        folder_ / relay);
    ASSERT_TRUE(eventually([&] { return client(relay).status().ok(); }));
  }

  void start(const std::string& relay) {
    launch(relay);
    ASSERT_TRUE(eventually([&] { return client(relay).ready().ok(); }));
  }

  Outcome download(const std::string& match, const std::string& relay) {
    fs::remove(twr_);
    return run({"match", "recording", match, "--wait", "--out", twr_, "--relay", relay});
  }

  /// The replay's result, which it has held to the saved one.
  Json verified(const std::string& match, const std::string& relay) {
    const Outcome downloaded = download(match, relay);
    EXPECT_EQ(downloaded.ending, kSuccess) << downloaded.output;
    Json report = run_for_json({"replay", twr_});
    EXPECT_EQ(report["verified"], true);
    return report["result"];
  }

  api::Answer get(const std::string& match, const std::string& token = "") {
    return client("london-1", token).get("/v1/matches/" + match + "/recording");
  }

  bool has_swept(const std::string& relay) {
    std::ostringstream metrics;
    client(relay).download("/metrics", metrics);
    return metrics.str().find("\ntidewater_recordings_mending 0") != std::string::npos;
  }

  /// Leaves a finished match on the disks, as the relays would have. Each piece is on two of the three.
  std::string plant(std::uint8_t number, std::chrono::seconds length,
                    std::optional<std::size_t> lost_piece = {}) {
    const std::shared_ptr<const Game> game = load_game(SKYLINE_BRAWL).game;
    recording::Studio studio(*game, 10, "time_limit_s=0 score_limit=0", recording::recorded_id(number));
    studio.play(static_cast<std::uint32_t>(length.count()) * game->table().tick_rate);
    const MatchResult result = studio.finish();
    for (std::size_t relay = 0; relay < file_.relays.size(); ++relay) {
      const fs::path& data = file_.relays[relay].data;
      std::get<0>(open_sqlite_store(data))
          ->execute({{1, store::Put{{result.match, control::pack_result(result), true}}}});
      std::vector<recording::Task> tasks;
      for (std::size_t piece = 0; piece < studio.cuts.size(); ++piece) {
        if (piece / 50 % 3 == relay || piece == lost_piece) continue;
        tasks.emplace_back(recording::Offer{0, studio.cuts[piece].label, frame_of(studio.cuts[piece])});
      }
      RecordingStore(data, 1U << 30).execute(tasks);
    }
    return to_string(result.match);
  }

  fs::path twr_ = folder_ / "match.twr";
};

TEST_F(Recordings, OutliveTheAuthorityAndItsDiskAndARestartOfTheRest) {
  start_relays();
  const std::string match = create_recorded();
  EXPECT_EQ(get(match).code(), "not_finished");
  const auto order = [&](const std::string& kind, Json body) {
    body["order_id"] = kind;
    EXPECT_TRUE(eventually(
        [&] { return client("london-1").post("/v1/matches/" + match + "/" + kind, body.dump()).ok(); }));
  };
  order("command", {{"command", "hello"}});
  order("kick", {{"player", 0}});
  relays_.at("paris-1").kill();
  fs::remove_all(file_.find("paris-1")->data);
  order("replace", {{"player", 0}, {"name", "grace"}});
  const Json result = finish(match);
  EXPECT_EQ(result["players"][0]["name"], "grace");
  EXPECT_EQ(verified(match, "london-1"), result);

  for (const std::string& relay : kRelays) relays_.at(relay).kill();
  launch("paris-1");
  start("frankfurt-1");
  start("london-1");
  ASSERT_TRUE(eventually([&] { return client("paris-1").ready().ok(); }));
  EXPECT_EQ(verified(match, "paris-1"), result);
}

TEST_F(Recordings, OutliveARollingRestartOfEverySeat) {
  start_relays();
  const std::string match = create_recorded();
  for (const std::string& relay : kRelays) {
    relays_.at(relay).signal(SIGTERM);
    ASSERT_TRUE(eventually([&] { return relays_.at(relay).ending().has_value(); }));
    EXPECT_EQ(relays_.at(relay).ending(), kSuccess);
    start(relay);
    await_whole(match, relay);
  }
  const Json result = finish(match);
  for (const std::string& relay : kRelays) EXPECT_EQ(verified(match, relay), result);
}

TEST_F(Recordings, OutliveADrainThoughAPeersCopyHasRottedSinceItWasLastRead) {
  // One so short is all in London and Frankfurt.
  const std::string match = plant(1, 30s);
  start_relays();
  const Json result = verified(match, "paris-1");
  sqlite::Database(file_.find("london-1")->data / "recordings.db", SQLITE_OPEN_READWRITE)
      .run("UPDATE pieces SET frame = zeroblob(length(frame))");
  relays_.at("frankfurt-1").signal(SIGTERM);
  ASSERT_TRUE(eventually([&] { return relays_.at("frankfurt-1").ending().has_value(); }));
  EXPECT_EQ(relays_.at("frankfurt-1").ending(), kSuccess);
  fs::remove_all(file_.find("frankfurt-1")->data);
  start("frankfurt-1");
  EXPECT_EQ(verified(match, "paris-1"), result);
}

TEST_F(Recordings, SayWhyTheyCannotBeHad) {
  file_.tokens.push_back({"reader", Scope::kRead, to_hex(fresh_secret())});
  write_mesh_file(file_, path_, IfExists::kReplace);
  const std::string holed = plant(1, 30s, 3);
  start_relays();
  EXPECT_EQ(get(create()).code(), "not_recorded");
  EXPECT_TRUE(
      eventually([&] { return get(to_string(recording::recorded_id(9))).code() == "no_such_match"; }));
  EXPECT_EQ(get(holed, "wrong").code(), "unauthorized");
  EXPECT_EQ(get(holed, file_.tokens[0].token).code(), "recording_incomplete");
  EXPECT_THAT(download(holed, "paris-1").output, HasSubstr("breaks off at record 512"));
  EXPECT_FALSE(fs::exists(twr_));
  relays_.at("paris-1").kill();
  EXPECT_EQ(get(holed).code(), "unavailable");

  Json lobby = lobby_near("london");
  lobby["record"] = "yes";
  EXPECT_THAT(client("london-1").create(lobby).message(), HasSubstr("record must be true or false"));
}

TEST_F(Recordings, AFullBudgetEvictsTheOldestAndNoResult) {
  const std::string oldest = plant(1, 4min);
  const std::string newer = plant(2, 4min);
  for (RelayEntry& relay : file_.relays) relay.recordings_mib = 1;
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
  const std::string newest = create_recorded();
  const Json result = finish(newest);

  EXPECT_EQ(verified(newest, "paris-1"), result);
  EXPECT_EQ(verified(newer, "paris-1")["match"], newer);
  EXPECT_EQ(get(oldest).code(), "recording_evicted");
  EXPECT_EQ(run_for_json({"match", "result", oldest})["match"], oldest);
  for (const RelayEntry& relay : file_.relays)
    EXPECT_LE(fs::file_size(relay.data / "recordings.db"), 1U << 20);
}

TEST_F(Recordings, OfFortyFiveMinutesComeWholeFromPiecesOnSeveralSitesOrNotAtAll) {
  const std::string match = plant(1, 45min);
  start_relays();
  // The sweep that follows a start would find the damage first, and the download would rightly be refused.
  // It cannot end while a home is down.
  ASSERT_TRUE(eventually([&] { return has_swept("paris-1") && has_swept("london-1"); }));
  relays_.at("frankfurt-1").kill();
  EXPECT_GE(verified(match, "london-1")["final_tick"], 45 * 60 * 60);

  // Found only once the download is under way, when the status has long been sent.
  const std::string whole = contents(twr_);
  sqlite::Database(file_.find("paris-1")->data / "recordings.db", SQLITE_OPEN_READWRITE)
      .run("UPDATE pieces SET checksum = 0 WHERE first > 100000");
  // By now london may have been given second copies of frankfurt's pieces.
  sqlite::Database(file_.find("london-1")->data / "recordings.db", SQLITE_OPEN_READWRITE)
      .run_script(fmt::format("ATTACH '{}' AS dead; UPDATE main.pieces SET checksum = 0 WHERE first > 100000 "
                              "AND first IN (SELECT first FROM dead.pieces)",
                              (file_.find("frankfurt-1")->data / "recordings.db").string()));
  std::ostringstream received;
  EXPECT_THAT(client("london-1").download("/v1/matches/" + match + "/recording", received).message(),
              HasSubstr("broke off"));
  EXPECT_GT(received.str().size(), whole.size() / 2);
  EXPECT_TRUE(whole.starts_with(received.str()));

  std::ofstream(twr_, std::ios::binary) << received.str();
  EXPECT_THAT(run({"replay", twr_}).output, HasSubstr("it is truncated"));
  start("frankfurt-1");
  EXPECT_EQ(verified(match, "frankfurt-1")["match"], match);
}

TEST_F(Recordings, AReplayNamesTheModuleThatItNeeds) {
  const std::string match = plant(1, 5s);
  start_relays();
  const Json result = verified(match, "paris-1");
  EXPECT_EQ(run({"replay", twr_, "--module", SKYLINE_BRAWL}, false).ending, kSuccess);
  const Outcome wrong = run({"replay", twr_, "--module", HEAVY_BRAWL}, false);
  EXPECT_EQ(wrong.ending, kFailure);
  EXPECT_THAT(wrong.output, HasSubstr(result["game"]["version"].get<std::string>()));
  EXPECT_THAT(run({"replay", path_}).output, HasSubstr("not a Tidewater recording"));
  EXPECT_THAT(run({"replay", folder_ / "absent"}).output, HasSubstr("No such file"));
}

}  // namespace
}  // namespace tw::cli
