#include "lab/report/report.h"

#include <gmock/gmock.h>

#include <deque>

namespace tw::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Kind = Activity::Kind;

constexpr Instant kStart{1000s};
constexpr RelayNumber kLondon = 0;
constexpr RelayNumber kParis = 1;
constexpr RelayNumber kAmsterdam = 2;
constexpr RelayNumber kMilan = 3;

/// One wired player in London, for ten seconds, led from London with standbys in Paris and Amsterdam.
class ReportTest : public testing::Test {
 protected:
  ReportTest() {
    record.lineup = draw_lineup(scenario, 1, 0);
    record.requested = kStart;
    record.live = {kStart + 40ms, kStart + 10s};
    record.site_busy.resize(4);
    record.readings.push_back({record.live.from, {kLondon, kParis, kAmsterdam}});
  }

  /// An input every 20 ms, with its frame, verdict and confirmation 30 ms later. What is due in `silence`
  /// comes at its end, and the inputs submitted in `refused` are too late.
  Session& play(Interval silence = {}, Interval refused = {}) {
    Session& session = record.sessions.emplace_back(Session{.started = kStart, .ended = kStart + 10s});
    session.diary.write(kStart, history::Joined{});
    for (std::uint32_t tick = 1; tick < 498; ++tick) {
      const Instant at = kStart + tick * 20ms;
      const Instant heard = silence.contains(at + 30ms) ? silence.until : at + 30ms;
      const Fate fate = refused.contains(at) ? Fate::kTooLate : Fate::kApplied;
      session.diary.write(at, history::Submitted{{tick - 1}, {{tick}}});
      session.diary.write(heard, history::Provisional{{1}, {tick}});
      session.diary.write(heard, history::Judged{{tick - 1}, {fate}});
      session.diary.write(heard, history::Confirmed{{tick}});
    }
    return session;
  }

  void strike(Fault fault, std::vector<RelayNumber> targets, Duration from,
              std::vector<RelayNumber> peers = {}) {
    const Instant until = fault.length ? kStart + from + *fault.length : kNever;
    around.strikes.push_back(
        {&faults.emplace_back(std::move(fault)), std::move(targets), std::move(peers), kStart + from, until});
  }

  void hear(RelayNumber relay, Kind kind, Duration at, std::optional<RelayNumber> other = {}) {
    record.activity.push_back({.relay = relay, .kind = kind, .at = kStart + at, .other = other});
  }

  void tally(RelayNumber relay, Duration at, std::uint32_t ticks, std::uint32_t late,
             std::uint32_t gated = 0) {
    record.activity.push_back({.relay = relay,
                               .kind = Kind::kTally,
                               .at = kStart + at,
                               .ticks = ticks,
                               .late_ticks = late,
                               .gated_ticks = gated});
  }

  api::Json report() {
    const Figures figures = measure_match(record, Story(record, around), around);
    const api::Json findings{{"violations", api::Json::array()}, {"checked", {}}, {"unchecked", {}}};
    return make_report(around, figures, {.tick_rate = 50, .created = 1, .saved = 1}, findings);
  }

  double figure(const char* pointer) { return report().at(api::Json::json_pointer(pointer)); }

  bool must_resume() {
    return std::ranges::any_of(Story(record, around).troubles(), &history::Trouble::must_resume);
  }

  Scenario scenario = parse_scenario(R"(seed = 1
duration_s = 10
mesh.sites = ["london", "paris", "amsterdam", "milan"]
matches.concurrent = 1
lobbies = [{ cities = { london = 1 } }]
players = [{ name = "wired", link = { delay_ms = 3 } }])",
                                     "s.toml", Geography::modelled());
  std::deque<Fault> faults;
  Circumstances around{.scenario = scenario, .timed = {kStart, kStart + 10s}, .tick_rate = 50};
  MatchRecord record;
};

TEST_F(ReportTest, AQuietMatchHoldsTheServiceLevel) {
  play();
  tally(kLondon, 2s, 100, 0);
  const double standby_ms = in_ms(scenario.geography.round_trip(scenario.sites[0], scenario.sites[1]));
  EXPECT_NEAR(figure("/players/wired/ack_extra_ms/p99"), 30 - 6 - standby_ms, 0.1);
  EXPECT_NEAR(figure("/players/wired/frames_per_s"), 49.7, 0.01);
  EXPECT_EQ(figure("/matches/start_ms/max"), 40);
  EXPECT_EQ(figure("/failover/gap_ms/max"), 0);
  EXPECT_THAT(report()["missed"], IsEmpty());
  EXPECT_EQ(report()["held"], true);
}

TEST_F(ReportTest, WhatWasNotMeasuredDoesNotHold) {
  play();
  EXPECT_EQ(report()["held"], false);
  EXPECT_THAT(report()["missed"][0].get<std::string>(), HasSubstr("frames.on_time_pct"));
}

TEST_F(ReportTest, TheWorstRelayCountsAndGatedTicksAreLeftOut) {
  tally(kLondon, 2s, 1000, 0);
  tally(kParis, 4s, 110, 2, 10);
  EXPECT_EQ(figure("/frames/on_time_pct"), 98);
  EXPECT_NEAR(figure("/frames/gated_pct"), 0.9, 0.01);
}

TEST_F(ReportTest, OnlyTheSecondsAfterAFaultThatConcernsTheMatchAreLeftOut) {
  play({}, {kStart + 3s, kStart + 4s});
  strike({.kind = Fault::Kind::kPause}, {kMilan}, 3s);
  strike({.kind = Fault::Kind::kCut}, {kLondon}, 3s, {kMilan});
  EXPECT_NEAR(figure("/players/wired/on_tick_pct"), 90, 0.1);

  strike({.kind = Fault::Kind::kPause, .length = 2s}, {kParis}, 3s);
  EXPECT_EQ(figure("/players/wired/on_tick_pct"), 100);
  EXPECT_EQ(figure("/players/wired/inputs"), 397);
}

TEST_F(ReportTest, InputsPastTheEndOrOpenAtARestartAreLeftOutAndOthersWithoutAVerdictAreNot) {
  Session& session = play();
  session.diary.write(kStart + 9990ms, history::Submitted{{497}, {{498}}});
  EXPECT_LT(figure("/players/wired/on_tick_pct"), 100);
  session.cut_short = true;
  EXPECT_EQ(figure("/players/wired/on_tick_pct"), 100);
  record.answers.push_back({.final_tick = {400}});
  EXPECT_EQ(figure("/players/wired/inputs"), 400);
}

TEST_F(ReportTest, ATakeoverIsTimedByWhatThePlayerHeard) {
  play({kStart + 5015ms, kStart + 5230ms}, {kStart + 5s, kStart + 5030ms});
  strike({.kind = Fault::Kind::kKill}, {kLondon}, 5s);
  hear(kParis, Kind::kTookOver, 5200ms, kLondon);
  hear(kParis, Kind::kWhole, 5700ms);
  EXPECT_EQ(figure("/failover/takeovers"), 1);
  EXPECT_EQ(figure("/failover/unprovoked"), 0);
  EXPECT_EQ(figure("/failover/gap_ms/max"), 220);
  EXPECT_EQ(figure("/failover/frame_gap_ms/max"), 220);
  EXPECT_NEAR(figure("/failover/outage_on_tick_pct"), 100.0 * 10 / 11, 0.01);
  EXPECT_EQ(figure("/failover/regroup_ms/max"), 700);
  EXPECT_EQ(report()["failover"]["worst"]["gaps"][0]["authority"], "london-1");
  EXPECT_TRUE(must_resume());
}

TEST_F(ReportTest, RecoveryRunsFromAFaultsEndToItsLastPoorSecondBeforeTheNextFault) {
  play({kStart + 4900ms, kStart + 5400ms});
  strike({.kind = Fault::Kind::kThrottle, .length = 1s}, {kLondon}, 1s);
  EXPECT_EQ(figure("/failover/recovery_ms/max"), 2000);
  strike({.kind = Fault::Kind::kCrash}, {kMilan}, 3950ms);
  EXPECT_EQ(figure("/faults/0/recovery_ms"), 0);
  EXPECT_EQ(figure("/faults/1/recovery_ms"), 0);
}

TEST_F(ReportTest, AStallOfTheMachineExplainsOnlyTheTicksThatCameDueInIt) {
  tally(kLondon, 2s, 100, 3);
  tally(kParis, 4s, 100, 1);
  EXPECT_EQ(figure("/frames/own_late_pct"), 2);
  around.stalls = {{kStart + 1995ms, kStart + 2030ms}};
  EXPECT_EQ(figure("/frames/own_late_pct"), 1);
  EXPECT_EQ(figure("/frames/on_time_pct"), 97);
}

TEST_F(ReportTest, AMatchThatNeverResumesHasAGapUntilItsPlayersGiveUp) {
  play({kStart + 5015ms, kStart + 20s});
  strike({.kind = Fault::Kind::kKill}, {kLondon, kParis}, 5s);
  EXPECT_EQ(figure("/failover/gap_ms/max"), 4990);
  EXPECT_FALSE(must_resume());
}

TEST_F(ReportTest, WithNoWiredKindEveryPlayerIsTimedAndLostFramesAreAMiss) {
  scenario.players[0].name = "home";
  record.live.until = around.timed.until = kStart + 14s;
  play({kStart + 3015ms, kStart + 7010ms}).ended = record.live.until;  // Its frames stop at 10 s.
  tally(kLondon, 2s, 100, 0);
  strike({.kind = Fault::Kind::kKill}, {kLondon}, 3s);
  EXPECT_EQ(figure("/failover/gap_ms/max"), 4000);
  EXPECT_THAT(report()["missed"].dump(), HasSubstr("players.home.frames_per_s"));
}

TEST_F(ReportTest, ALostMatchIsLiveOnlyUntilItsLastFrame) {
  play();
  record.live.until = around.timed.until = kStart + 20s;
  record.answers.push_back({.status = history::ResultAnswer::Status::kPresumedLost});
  EXPECT_NEAR(figure("/matches/mean_live"), 0.5, 0.01);
}

TEST_F(ReportTest, ATakeoverIsProvokedOnlyOnceTheAuthorityHasLostItsMajority) {
  hear(kParis, Kind::kTookOver, 5200ms, kLondon);
  strike({.kind = Fault::Kind::kIsolate, .from = Fault::From::kPlayers}, {kLondon}, 5s);
  strike({.kind = Fault::Kind::kCut}, {kLondon}, 5s, {kParis});
  strike({.kind = Fault::Kind::kDegrade, .link = {.delay = 5ms}}, {kLondon}, 5s, {kAmsterdam});
  EXPECT_EQ(figure("/failover/unprovoked"), 1);
  strike({.kind = Fault::Kind::kCut, .one_way = true}, {kAmsterdam}, 5s, {kLondon});
  EXPECT_EQ(figure("/failover/unprovoked"), 0);
}

TEST_F(ReportTest, AHandoffHasItsOwnGapAndHidesATenthOfASecond) {
  play({kStart + 5015ms, kStart + 5070ms});
  hear(kLondon, Kind::kHandingOff, 5s, kParis);
  hear(kParis, Kind::kInherited, 5030ms, kLondon);
  EXPECT_EQ(figure("/failover/handoff_gap_ms/max"), 60);
  EXPECT_EQ(figure("/failover/gap_ms/max"), 0);
  EXPECT_EQ(figure("/players/wired/inputs"), 492);
  EXPECT_THAT(Story(record, around).seating_at(kStart + 6s).standbys, ElementsAre(kAmsterdam, kLondon));
}

TEST_F(ReportTest, ASlowerGameHasTwoOfItsLongerTicksForAVerdict) {
  play();
  api::Json slow = report();
  const auto misses = [&](int tick_rate, double ack_extra_ms) {
    slow["tick_rate"] = tick_rate;
    slow["players"]["wired"]["ack_extra_ms"]["p99"] = ack_extra_ms;
    return std::ranges::any_of(missed_by(slow, 1), [](const std::string& miss) {
      return miss.find("ack_extra") != std::string::npos;
    });
  };
  EXPECT_FALSE(misses(20, 126));
  EXPECT_TRUE(misses(20, 127));
  for (const int tick_rate : {60, 128}) {
    EXPECT_FALSE(misses(tick_rate, 60));
    EXPECT_TRUE(misses(tick_rate, 60.1));
  }
}

TEST_F(ReportTest, AMatchIsDueBackAtItsBestSiteTenSecondsAfterThatReturns) {
  record.live.until = kStart + 20s;
  EXPECT_TRUE(report()["failover"].at("returned_pct").is_null());
  strike({.kind = Fault::Kind::kKill, .length = 1s}, {kLondon}, 1s);
  hear(kParis, Kind::kTookOver, 1200ms, kLondon);
  EXPECT_EQ(figure("/failover/returned_pct"), 0);
  hear(kLondon, Kind::kInherited, 11s, kParis);
  EXPECT_EQ(figure("/failover/returned_pct"), 100);
  EXPECT_EQ(figure("/failover/due_to_return"), 1);
}

TEST_F(ReportTest, TheCheckerIsToldOfDatagramsThatTheAuthoritysKernelDropped) {
  around.overflows.push_back({kParis, {kStart + 1s, kStart + 2s}});
  EXPECT_THAT(Story(record, around).troubles(), IsEmpty());
  around.overflows.push_back({kLondon, {kStart + 3s, kStart + 4s}});
  EXPECT_THAT(Story(record, around).troubles(),
              ElementsAre(testing::Field(&history::Trouble::from, kStart + 3s)));
}

TEST_F(ReportTest, TheWindowIsExcusedByNoFaultButOneThatPartsPlayersFromTheirAuthority) {
  strike({.kind = Fault::Kind::kKill}, {kParis}, 1s);
  strike({.kind = Fault::Kind::kPause, .length = 100ms}, {kLondon}, 2s);
  strike({.kind = Fault::Kind::kCut, .length = 1s}, {kLondon}, 3s, {kAmsterdam});
  EXPECT_THAT(Story(record, around).troubles(), IsEmpty());
  strike({.kind = Fault::Kind::kIsolate, .length = 1s}, {kLondon}, 6s);
  EXPECT_THAT(Story(record, around).troubles(),
              ElementsAre(testing::Field(&history::Trouble::from, kStart + 6s)));
}

TEST_F(ReportTest, TheCheckerIsToldOfALapseAndStillJudgesTheFailoverThatMetIt) {
  strike({.kind = Fault::Kind::kKill}, {kLondon}, 5s);
  around.lapses.push_back({kStart + 5100ms, kStart + 6s});
  EXPECT_TRUE(must_resume());
  const std::vector<history::Trouble> troubles = Story(record, around).troubles();
  const auto lapse = std::ranges::find_if(troubles, &history::Trouble::lapse);
  ASSERT_NE(lapse, troubles.end());
  EXPECT_EQ(lapse->from, kStart + 5100ms);
  EXPECT_EQ(lapse->until, kStart + 6s);
}

TEST_F(ReportTest, F1220AStallOfTheMachineIsASetbackAndExcusesNoLostInput) {
  around.long_stalls = {{kStart + 5100ms, kStart + 5160ms}};
  const Story story(record, around);
  EXPECT_THAT(story.troubles(), testing::IsEmpty());
  const std::vector<history::Trouble> setbacks = story.setbacks();
  ASSERT_EQ(setbacks.size(), 1U);
  EXPECT_TRUE(setbacks[0].lapse);
  EXPECT_EQ(setbacks[0].from, kStart + 5100ms);
  EXPECT_EQ(setbacks[0].until, kStart + 5160ms);
}

TEST_F(ReportTest, TheCheckerIsToldOfASkippedEpochOnlyIfItsAuthoritySteppedDown) {
  strike({.kind = Fault::Kind::kKill}, {kLondon}, 5s);
  record.activity = {
      {.relay = kLondon, .kind = Kind::kBorn, .at = kStart, .epoch = {1}},
      {.relay = kParis, .kind = Kind::kTookOver, .at = kStart + 5400ms, .epoch = {3}, .other = kLondon}};
  around.last_heard[{&faults.back(), kLondon}] = kStart + 5001ms;
  const auto successions = [&] { return Story(record, around).successions(); };
  ASSERT_EQ(successions().size(), 1);
  const Instant died = successions()[0].log_ended_by;
  EXPECT_LT(died, kStart + 5100ms);

  const Instant stepped_down = kStart + 5300ms;
  record.activity.push_back(
      {.relay = kAmsterdam, .kind = Kind::kSteppedDown, .at = stepped_down, .epoch = {2}});
  const auto inherits = [](Epoch epoch, Instant log_ended_by) {
    return testing::FieldsAre(Epoch{1}, epoch, testing::_, log_ended_by);
  };
  EXPECT_THAT(successions(), ElementsAre(inherits({2}, died), inherits({3}, stepped_down)));

  around.overflows.push_back({kAmsterdam, {kStart + 5100ms, kStart + 5200ms}});
  EXPECT_THAT(successions(), ElementsAre(inherits({3}, stepped_down)));
}

TEST_F(ReportTest, F1316ALogEndsWhenItsRelayWasLastHeardAndNotWhenTheLabMeantToKillIt) {
  strike({.kind = Fault::Kind::kKill}, {kLondon}, 5s);
  record.activity = {
      {.relay = kLondon, .kind = Kind::kBorn, .at = kStart, .epoch = {1}},
      {.relay = kParis, .kind = Kind::kTookOver, .at = kStart + 5600ms, .epoch = {2}, .other = kLondon}};
  for (const Instant heard : {kStart + 5001ms, kStart + 5258ms}) {
    around.last_heard[{&faults.back(), kLondon}] = heard;
    EXPECT_EQ(Story(record, around).successions().at(0).log_ended_by, heard);
  }
}

TEST_F(ReportTest, RegretIsAgainstTheBestSiteThatNoFaultHasTouched) {
  record.readings[0].seats = {kParis, kAmsterdam, kMilan};
  EXPECT_NEAR(figure("/placement/regret_with_room_ms/max"), 11.4, 0.2);
  record.site_busy[0] = 0.6;
  EXPECT_NEAR(figure("/placement/regret_ms/max"), 11.4, 0.2);
  EXPECT_EQ(figure("/placement/regret_with_room_ms/max"), 0);
  strike({.kind = Fault::Kind::kPause, .length = 1s}, {kLondon}, -2500ms);
  EXPECT_EQ(figure("/placement/regret_ms/max"), 0);
}

TEST(Distribution, QuantilesAreValuesThatOccurred) {
  Distribution distribution;
  EXPECT_EQ(distribution.quantile(0.5), 0);
  distribution.add(-3, 50);
  distribution.add(7.04, 49);
  distribution.add(900);
  EXPECT_EQ(to_json(distribution), (api::Json{{"p50", -3.0}, {"p99", 7.0}, {"max", 900.0}}));
}

TEST_F(ReportTest, F1313AFreezeThatBeganJustBeforeItsFaultIsOnePoint) {
  play({kStart + 4950ms, kStart + 5500ms});
  strike({.kind = Fault::Kind::kKill}, {kLondon}, 5010ms);
  hear(kParis, Kind::kTookOver, 5400ms, kLondon);
  EXPECT_EQ(report()["timeline"]["gaps"].size(), 1U);
}

TEST_F(ReportTest, F736AWaitJustAfterATakeoverIsAGapToo) {
  play({kStart + 5700ms, kStart + 7300ms});
  strike({.kind = Fault::Kind::kKill}, {kLondon}, 5s);
  hear(kParis, Kind::kTookOver, 5100ms, kLondon);
  const api::Json gaps = report()["timeline"]["gaps"];
  double longest_ms = 0;
  for (const api::Json& gap : gaps) longest_ms = std::max(longest_ms, gap.at(1).get<double>());
  EXPECT_GE(longest_ms, 1500);
}

}  // namespace
}  // namespace tw::lab
