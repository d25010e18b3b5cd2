// The edges of what the audit excuses in the window, a repeated order and a creation, on records that are
// written by hand.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "audit/judge/case.h"
#include "audit/judge/judge.h"
#include "tests/base/known_bug.h"

namespace audit {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using Kind = Outage::Kind;

constexpr uint8_t kAuthority = 1;
constexpr uint32_t kTicks = 240;
constexpr const char* kWindowCheck = "in-window-keeps-its-tick";

Time due(uint32_t tick) {
  return 10s + Time(1s) * tick / kTickRate;
}

// One player sends an input just before each tick, straight to the authority.
class Excuses : public testing::Test {
 protected:
  Excuses() {
    const json seats = {{{"relay", "relay-b"}, {"site", "site-b"}}};
    match_.creation = {.status = 201,
                       .body = json{{"seats", seats}, {"game", "tracer"}, {"whole", false}}.dump()};
    Connection& player =
        match_.connections.emplace_back(Connection{.joined = due(0), .stopped = due(kTicks)});
    for (uint32_t tick = 1; tick <= kTicks; ++tick) {
      player.frames.push_back({.at = due(tick),
                               .epoch = 1,
                               .number = tick,
                               .head = tick,
                               .arrived = due(tick),
                               .authority = kAuthority,
                               .direct = true});
      if (tick == 1) continue;
      const uint32_t seq = tick - 2;
      player.inputs.push_back({.at = due(tick) - 5ms, .frames_seen = tick - 1, .seq = seq, .stamp = tick});
      player.deliveries.push_back({due(tick) - 4ms, kAuthority, seq + 1});
      player.verdicts.push_back({.at = due(tick), .frames_seen = tick, .seq = seq, .fate = TW_FATE_APPLIED});
    }
  }

  void refuse(uint32_t tick) { match_.connections.front().verdicts.at(tick - 2).fate = TW_FATE_TOO_LATE; }

  void strike(Kind kind, Time at) {
    record_.episodes = {
        {.began = at, .ended = at + 20s, .faults = 1, .outages = {{kind, kAuthority, {at, kNever}}}}};
  }

  bool breaks(const std::string& check) {
    Report report;
    judge(record_, match_, report);
    return std::ranges::count(report.findings, check, &Finding::check) > 0;
  }

  Record record_{.sites = 3, .seats = 3};
  Match match_{.id = "5f0c"};
};

TEST_F(Excuses, F1222OnlyAStallSinceItsTickWasShownLetsALateInputKeepIt) {
  constexpr const char* kCheck = "past-window-loses-its-tick";
  match_.connections.front().inputs.back().at = due(kTicks) + 200ms;
  record_.stalls = {{due(kTicks) - 200ms, due(kTicks) - 100ms}, {due(kTicks) + 210ms, due(kTicks) + 300ms}};
  EXPECT_TRUE(breaks(kCheck));
  record_.stalls.front() = {due(kTicks) + 10ms, due(kTicks) + 70ms};
  EXPECT_FALSE(breaks(kCheck));
  match_.connections.front().inputs.back().at = due(kTicks) + 500ms;
  EXPECT_TRUE(breaks(kCheck)) << "two stalls explain only 250 ms";
}

TEST_F(Excuses, AHeldBackFramesVerdictBindsOthersFromWhenItCanHaveBeenMade) {
  constexpr const char* kCheck = "acknowledged-is-in-every-frame";
  Connection& late = match_.connections.emplace_back(Connection{.player = 1});
  match_.nodes.resize(1);
  for (uint32_t seq = 0; seq < 2; ++seq) {
    const uint32_t stamp = 100 + seq;
    late.inputs.push_back({.at = due(stamp + 3), .frames_seen = seq, .seq = seq, .stamp = stamp});
    late.verdicts.push_back(
        {.at = due(stamp + 4), .frames_seen = seq + 1, .seq = seq, .fate = TW_FATE_APPLIED, .late_ticks = 4});
    match_.nodes.push_back(
        {.parent = seq, .depth = seq + 1, .digest = seq + 1, .mark = {stamp, seq, 0, 4, 1}});
    late.frames.push_back({.at = due(stamp + 4),
                           .epoch = 1,
                           .number = seq + 1,
                           .head = stamp,
                           .node = seq + 1,
                           .marks = seq + 1});
  }
  Connection& other = match_.connections.front();
  other.inputs.clear();
  other.verdicts.clear();
  other.deliveries.clear();
  other.frames.resize(105);
  EXPECT_TRUE(breaks(kCheck)) << "the next input had been taken by head 105";
  other.frames.pop_back();
  EXPECT_FALSE(breaks(kCheck));
  late.frames.push_back({.at = due(106), .epoch = 1, .number = 3, .head = 102, .node = 1, .marks = 1});
  EXPECT_TRUE(breaks(kCheck)) << "its own frames are in order";
}

TEST_F(Excuses, OnlyALatePlayersHeadMayLagBehindTheEndOfItsMatch) {
  constexpr const char* kCheck = "verdict-has-grounds";
  Connection& player = match_.connections.front();
  player.confirmed = {{.at = due(kTicks + 5), .tick = kTicks + 5, .final = true}};
  player.verdicts.back().fate = TW_FATE_MATCH_OVER;
  EXPECT_TRUE(breaks(kCheck));
  player.verdicts.end()[-2].late_ticks = 9;
  EXPECT_FALSE(breaks(kCheck));
}

TEST_F(Excuses, AnOverflowExcusesOnlyItsOwnRelay) {
  EXPECT_FALSE(breaks(kWindowCheck));
  refuse(200);
  record_.overflows = {{kAuthority + 1, {due(190), due(210)}}};
  EXPECT_TRUE(breaks(kWindowCheck));
  for (const uint32_t relay : {uint32_t{kAuthority}, Overflow::kAnyRelay}) {
    record_.overflows.front().relay = relay;
    EXPECT_FALSE(breaks(kWindowCheck));
  }
}

TEST_F(Excuses, AnInputThatReachedItsRelaysMachineInTimeIsOwedItsTick) {
  refuse(200);
  record_.overflows = {{kAuthority, {due(190), due(210)}}};
  const bool caught = breaks(kWindowCheck);
  KNOWN_BUG("W6") EXPECT_TRUE(caught);
}

TEST_F(Excuses, ARecordingIsOwedWholeThoughAnotherHadOneCopyWhenADiskWasLost) {
  constexpr const char* kWholeCheck = "recording-is-whole";
  Answer& download = match_.downloads.emplace_back();
  download.answered = due(kTicks) + 1min;
  download.status = 409;
  download.last_word = true;
  record_.episodes = {{.began = due(kTicks) + 30s, .ended = due(kTicks) + 40s, .loses_disk = true}};
  EXPECT_TRUE(breaks(kWholeCheck));
  record_.episodes.front().while_mending = true;
  const bool caught = breaks(kWholeCheck);
  KNOWN_BUG("W12") EXPECT_TRUE(caught);
}

TEST_F(Excuses, ARelaysOwnTimeOfArrivalExcusesNothing) {
  refuse(200);
  Connection& player = match_.connections.front();
  player.verdicts.at(198).at += 200ms;
  for (Delivery& delivery : std::span(player.deliveries).subspan(198)) delivery.at += 135ms;
  for (const Time lead : {-149ms, -160ms, -200ms}) {
    player.leads[198] = lead;
    EXPECT_TRUE(breaks(kWindowCheck));
  }
}

TEST_F(Excuses, AStarvedAuthorityOwesItsLease) {
  constexpr const char* kLeaseCheck = "no-frame-outlives-its-lease";
  std::vector<Frame>& frames = match_.connections.front().frames;
  for (Frame& frame : std::span(frames).subspan(200)) frame.epoch = 2;
  EXPECT_FALSE(breaks(kLeaseCheck));
  frames[199].arrived = due(210);
  EXPECT_TRUE(breaks(kLeaseCheck));

  record_.episodes = {{.began = due(190), .ended = due(220), .faults = 1, .starves = true}};
  const bool caught = breaks(kLeaseCheck);
  KNOWN_BUG("W6") EXPECT_TRUE(caught);
  frames[198].arrived = due(210);
  EXPECT_TRUE(breaks(kLeaseCheck));
}

TEST_F(Excuses, AVerdictBelongsToTheLastFrameUnlessAnotherFinalStateCameFirst) {
  Connection& player = match_.connections.front();
  const auto belongs_to_it = [&] {
    Report report;
    return Case(record_, match_, report).fates.back().told_with == &player.frames.back();
  };
  player.confirmed = {{.at = due(kTicks), .tick = kTicks, .final = true}};
  EXPECT_TRUE(belongs_to_it());
  match_.nodes.resize(2);
  player.confirmed.back().node = 1;
  EXPECT_FALSE(belongs_to_it());
  player.confirmed.back().at += 1ms;
  EXPECT_TRUE(belongs_to_it());
}

TEST_F(Excuses, ADrainingAuthorityOwesTheWindow) {
  refuse(200);
  strike(Kind::kDrain, due(190));
  EXPECT_TRUE(breaks(kWindowCheck));
}

TEST_F(Excuses, ARelayThatWasKilledIsExcusedOnlyWhatMayHaveBeenSentWhileItWasAway) {
  strike(Kind::kKill, due(0) - 1s);
  refuse(30);
  EXPECT_FALSE(breaks(kWindowCheck));
  refuse(200);
  EXPECT_TRUE(breaks(kWindowCheck));
}

TEST_F(Excuses, AnInputThatMayMoveIsRefusedOnlyIfItWouldPassAnOrderAboutItsPlayer) {
  constexpr const char* kCheck = "verdict-has-grounds";
  Connection& player = match_.connections.front();
  player.inputs.at(198).move_if_late = true;
  player.verdicts.at(198).late_ticks = 10;
  refuse(200);
  EXPECT_TRUE(breaks(kCheck));
  const auto kick = [&](uint8_t place, Time at, uint32_t tick) {
    const Answer receipt{.asked = at, .answered = at, .status = 200, .body = json{{"tick", tick}}.dump()};
    match_.orders = {{.kind = TW_ORDER_KICK, .player = place, .answers = {receipt}}};
  };
  kick(0, due(199), 210);
  EXPECT_FALSE(breaks(kCheck));
  kick(0, due(199), 211);
  EXPECT_TRUE(breaks(kCheck));
  kick(0, due(201), 210);
  EXPECT_TRUE(breaks(kCheck));
  kick(1, due(199), 210);
  EXPECT_TRUE(breaks(kCheck));

  // One with no receipt excuses it only if it may have been undecided then.
  const auto answer = [&](std::vector<Answer> answers) {
    match_.orders = {{.kind = TW_ORDER_KICK, .answers = std::move(answers)}};
  };
  answer({{.asked = due(100), .answered = due(280), .status = 504}});
  EXPECT_FALSE(breaks(kCheck));
  answer({{.asked = due(190), .answered = due(210), .status = 409}});
  EXPECT_FALSE(breaks(kCheck));
  answer({{.asked = due(100), .answered = due(101), .status = 503}});
  EXPECT_TRUE(breaks(kCheck));
  answer({{.asked = due(100), .answered = due(101), .status = 409},
          {.asked = due(250), .answered = due(251), .status = 409}});
  EXPECT_TRUE(breaks(kCheck));
}

TEST_F(Excuses, ARepeatedOrderKeepsItsKeyAcrossTheSwapOfTheSecret) {
  const auto receipt = [](Time at, char key) {
    const json body = {{"tick", kTicks + 1}, {"ticket", std::string(200, key)}};
    return Answer{.call = Call::kOrder, .asked = at, .answered = at, .status = 200, .body = body.dump()};
  };
  record_.secret_swap = {due(100), due(110)};
  match_.orders = {
      {.kind = TW_ORDER_REISSUE, .player = 1, .answers = {receipt(due(90), 'A'), receipt(due(120), 'A')}}};
  EXPECT_FALSE(breaks("order-keeps-its-key"));
  match_.orders.front().answers.back() = receipt(due(120), 'B');
  EXPECT_TRUE(breaks("order-keeps-its-key"));
}

TEST_F(Excuses, TwoRelaysOfASiteMayHaveSeatsOnlyWhileAFaultCanHaveTakenEachUnusedSite) {
  const auto breaks_with = [&](const char* third_relay, uint32_t sites, uint32_t faults) {
    json created = json::parse(match_.creation.body);
    created["whole"] = false;
    created["seats"] = {{{"relay", "relay-a"}, {"site", "site-a"}},
                        {{"relay", "relay-b"}, {"site", "site-b"}},
                        {{"relay", third_relay}, {"site", "site-b"}}};
    match_.creation.body = created.dump();
    record_.sites = sites;
    record_.episodes.assign(faults > 0 ? 1 : 0, {.began = -1s, .ended = 1s, .faults = faults});
    return breaks("seats-on-distinct-sites");
  };
  EXPECT_FALSE(breaks_with("relay-e", 3, 1));
  EXPECT_FALSE(breaks_with("relay-e", 4, 2));
  EXPECT_TRUE(breaks_with("relay-e", 3, 0));
  EXPECT_TRUE(breaks_with("relay-e", 4, 1));
  EXPECT_TRUE(breaks_with("relay-b", 3, 1));
}

TEST_F(Excuses, AMatchMayBeCreatedWithOneSeatOnlyIfItsGameBrokeAndItWasSavedMeanwhile) {
  match_.connections.clear();
  match_.creation.answered = 100ms;
  const auto breaks_if = [&](const char* reason, uint32_t final_tick, int first_status = 200) {
    json players = json::array();
    for (uint32_t i = 0; i < kPlayers; ++i)
      players.push_back({{"name", "player " + std::to_string(i)}, {"team", i % 2}});
    const json result = {{"match", match_.id}, {"reference", ""},  {"seed", 0},
                         {"game", "tracer"},   {"reason", reason}, {"final_tick", final_tick},
                         {"players", players}};
    match_.answers = {{.asked = 1s, .answered = 1s, .status = 200, .body = result.dump()}};
    if (first_status != 200)
      match_.answers.insert(match_.answers.begin(),
                            {.asked = 101ms, .answered = 102ms, .status = first_status});
    return breaks("seats-on-distinct-sites");
  };
  EXPECT_FALSE(breaks_if("game_fault", 5));
  EXPECT_TRUE(breaks_if("game_fault", 6));
  EXPECT_TRUE(breaks_if("ended_by_backend", 5));
  EXPECT_TRUE(breaks_if("game_fault", 5, 409));
  EXPECT_FALSE(breaks_if("game_fault", 5, 503));

  json created = json::parse(match_.creation.body);
  created["whole"] = true;
  match_.creation.body = created.dump();
  EXPECT_TRUE(breaks_if("game_fault", 5));
}

}  // namespace
}  // namespace audit
