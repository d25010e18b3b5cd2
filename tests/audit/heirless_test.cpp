// The edges of what the audit excuses in a game that diverges, on records that are written by hand.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "audit/judge/judge.h"
#include "tests/base/known_bug.h"

namespace audit {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::ElementsAre;
using testing::IsEmpty;
using Kind = Outage::Kind;

constexpr uint8_t kHeirless = 1;
constexpr uint8_t kStandby = 2;
constexpr uint32_t kLastTick = 120;  // Before the fault.
constexpr Time kStruck = 2s;
constexpr const char* kSecond = "resumes-within-a-second";
constexpr const char* kExcused = "waits of over a second for a diverging game's authority";

// One player watches a match until `kStruck`. Each test says what happens then.
class Heirless : public testing::Test {
 protected:
  Heirless() {
    const json seats = {{{"relay", "relay-b"}, {"site", "site-b"}},
                        {{"relay", "relay-c"}, {"site", "site-c"}},
                        {{"relay", "relay-a"}, {"site", "site-a"}}};
    match_.creation = {.status = 201, .body = json{{"seats", seats}, {"game", "tracer"}}.dump()};
    match_.connections = {{.joined = 0s, .stopped = kStruck}};
    for (uint32_t tick = 1; tick <= kLastTick; ++tick) show(kStruck * tick / kLastTick, 1, kHeirless);
  }

  Connection& player() { return match_.connections.front(); }

  void show(Time at, uint32_t epoch, uint8_t authority) {
    const auto tick = static_cast<uint32_t>(player().frames.size() + 1);
    player().frames.push_back(
        {.at = at, .epoch = epoch, .number = tick, .head = tick, .arrived = at, .authority = authority});
    player().confirmed.push_back({at, tick});
    player().stopped = at;
  }

  // The episode outlasts the fault, as it does while relays restart and become ready.
  void strike(Kind kind, uint32_t relay, Time length = kNever, Time at = kStruck) {
    record_.episodes = {
        {.began = at, .ended = at + 20s, .faults = 1, .outages = {{kind, relay, {at, at + length}}}}};
  }

  void resume_after(Time wait, uint8_t authority = kHeirless) { show(kStruck + wait, 2, authority); }

  void end_after(Time wait) {
    json players = json::array();
    for (uint32_t i = 0; i < kPlayers; ++i)
      players.push_back({{"name", "player " + std::to_string(i)}, {"team", i % 2}});
    const json result = {{"match", match_.id},
                         {"reference", ""},
                         {"seed", 0},
                         {"game", "tracer"},
                         {"reason", "nondeterministic"},
                         {"final_tick", player().confirmed.back().tick},
                         {"players", players}};
    player().stopped = kStruck + wait;
    const Time at = kStruck + wait;
    match_.answers = {{.asked = at - 1ms, .answered = at - 1ms, .status = 409},
                      {.asked = at, .answered = at, .status = 200, .body = result.dump()}};
  }

  std::vector<std::string> broken() {
    report_ = {};
    judge(record_, match_, report_);
    std::vector<std::string> checks;
    for (const Finding& finding : report_.findings) checks.push_back(finding.check);
    return checks;
  }

  Record record_{.sites = 3, .seats = 3};
  Match match_{.id = "5f0c", .flaw = Flaw::kDiverge, .flaw_tick = kLastTick};
  Report report_;
};

TEST_F(Heirless, PlayMayWaitForAnAuthorityThatIsPausedOrCutOff) {
  resume_after(3400ms);
  for (const Kind kind : {Kind::kPause, Kind::kCut}) {
    strike(kind, kHeirless, 2400ms);
    EXPECT_THAT(broken(), IsEmpty());
    EXPECT_EQ(report_.counted[kExcused], 1U);
    EXPECT_FALSE(report_.counted.contains("waits of over a second that a stall explains"));
  }
}

TEST_F(Heirless, SuchAWaitMissesTheSecondAllTheSame) {
  strike(Kind::kPause, kHeirless, 2400ms);
  resume_after(2500ms);
  const std::vector<std::string> checks = broken();
  KNOWN_BUG("W6") EXPECT_THAT(checks, ElementsAre(kSecond));
}

TEST_F(Heirless, TheSecondCountsFromTheUndoingOfTheFault) {
  strike(Kind::kPause, kHeirless, 2400ms);
  resume_after(3401ms);
  EXPECT_THAT(broken(), ElementsAre(kSecond));
}

TEST_F(Heirless, ASoundGameHasNoSuchExcuse) {
  match_.flaw = Flaw::kNone;
  strike(Kind::kPause, kHeirless, 2s);
  resume_after(2s);
  EXPECT_THAT(broken(), ElementsAre(kSecond));
}

TEST_F(Heirless, AFaultBeforeTheFlawIsNoExcuse) {
  match_.flaw_tick = kLastTick + 1;
  strike(Kind::kPause, kHeirless, 2s);
  resume_after(2100ms);
  EXPECT_THAT(broken(), ElementsAre(kSecond));
}

TEST_F(Heirless, AFaultOfAnotherRelayIsNoExcuse) {
  strike(Kind::kPause, kStandby, 2s);
  resume_after(2100ms);
  EXPECT_THAT(broken(), ElementsAre(kSecond));
}

TEST_F(Heirless, ADrainIsNoExcuse) {
  strike(Kind::kDrain, kHeirless);
  end_after(10s);
  EXPECT_THAT(broken(), ElementsAre(kSecond, "end-reason-is-true"));
}

TEST_F(Heirless, AFaultThatLetsTheAuthorityLeadIsNoExcuse) {
  record_.episodes = {{.what = "a full disk", .began = kStruck, .ended = kStruck + 2s, .faults = 1}};
  resume_after(2100ms);
  EXPECT_THAT(broken(), ElementsAre(kSecond));
}

TEST_F(Heirless, AFaultAfterTheSecondHasPassedIsNoExcuse) {
  strike(Kind::kPause, kHeirless, 1s, kStruck + 1001ms);
  resume_after(2100ms);
  EXPECT_THAT(broken(), ElementsAre(kSecond));
}

TEST_F(Heirless, AnHeirThatTakesOverIsHeldToTheSecond) {
  strike(Kind::kKill, kHeirless);
  resume_after(1001ms, kStandby);
  EXPECT_THAT(broken(), ElementsAre(kSecond));
}

TEST_F(Heirless, TheMatchEndsWithinFourSecondsAndWaitsThreeUnlessItsAuthorityWasKilled) {
  for (const auto& [kind, length] :
       {std::pair(Kind::kKill, kNever), {Kind::kPause, 6s}, {Kind::kCut, 3100ms}}) {
    strike(kind, kHeirless, length);
    end_after(2999ms);
    EXPECT_EQ(broken(), kind == Kind::kKill ? std::vector<std::string>{}
                                            : std::vector<std::string>{"end-reason-is-true"});
    end_after(4s);
    EXPECT_THAT(broken(), IsEmpty());
    end_after(4002ms);
    EXPECT_THAT(broken(), ElementsAre("heirless-match-ends"));
    end_after(6001ms);
    match_.answers.erase(match_.answers.begin());  // Nobody had asked.
    EXPECT_THAT(broken(), ElementsAre("heirless-match-ends"));
  }
}

TEST_F(Heirless, APlayerWhoWaitsIsToldOfTheEndWithinTheFourSeconds) {
  strike(Kind::kKill, kHeirless);
  end_after(4002ms);
  match_.answers.erase(match_.answers.begin());
  EXPECT_THAT(broken(), ElementsAre("heirless-match-ends"));
  player().stopped = kStruck + 1s;
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Heirless, AMatchThatLostItsMajorityEarlierIsOwedNoResult) {
  strike(Kind::kKill, kHeirless, kNever, kStruck + 45s);
  const Episode both{.began = kStruck,
                     .ended = kStruck + 2s,
                     .faults = 2,
                     .kills = 2,
                     .outages = {{Kind::kKill, kStandby, {kStruck, kNever}}}};
  record_.episodes.push_back(both);
  EXPECT_THAT(broken(), IsEmpty());

  record_.episodes.back().kills = 1;
  EXPECT_THAT(broken(), ElementsAre("heirless-match-ends"));

  // It played on, so it had kept its majority.
  record_.episodes.back() = both;
  show(both.ended + 1ms, 1, kHeirless);
  EXPECT_THAT(broken(), ElementsAre("heirless-match-ends"));
}

TEST_F(Heirless, PlayDoesNotGoOnAfterTheMatchWasDueToEnd) {
  strike(Kind::kPause, kHeirless, 5s);
  resume_after(5100ms);
  EXPECT_THAT(broken(), ElementsAre("heirless-match-ends", kSecond));
}

TEST_F(Heirless, TheMatchDoesNotEndIfItsAuthorityIsBackInTime) {
  strike(Kind::kPause, kHeirless, 2900ms);
  end_after(3500ms);
  EXPECT_THAT(broken(), ElementsAre("end-reason-is-true"));
}

TEST_F(Heirless, TheMatchDoesNotEndForAFaultOfAnotherRelay) {
  strike(Kind::kKill, kStandby);
  end_after(3500ms);
  EXPECT_THAT(broken(), ElementsAre(kSecond, "end-reason-is-true"));
}

TEST_F(Heirless, ADrainNeverEndsTheMatch) {
  strike(Kind::kDrain, kHeirless);
  for (Time wait = 500ms; wait < 10s; wait += 500ms) show(kStruck + wait, 1, kHeirless);
  end_after(10s);
  EXPECT_THAT(broken(), ElementsAre("end-reason-is-true"));
}

TEST_F(Heirless, ASpectatorIsOwedTheResultButNoStateFromTheFlawOn) {
  for (Time wait = 500ms; wait < 20s; wait += 500ms) show(kStruck + wait, 1, kHeirless);
  strike(Kind::kKill, kHeirless, kNever, kStruck + 20s);
  record_.episodes.front().ended = kStruck + 21s;
  end_after(23500ms);
  match_.spectators = {{.player = kSpectator, .stopped = kStruck + 38500ms}};
  EXPECT_THAT(broken(), IsEmpty());
  match_.spectators.front().stopped += 1ms;
  EXPECT_THAT(broken(), ElementsAre("resumes-when-healed"));

  match_.spectators.front().stopped -= 1ms;
  match_.flaw_tick += 7;  // It is first seen 5.5 s after the spectator came.
  EXPECT_THAT(broken(), ElementsAre("resumes-when-healed"));
}

TEST_F(Heirless, ALostMatchWasNotCutShortByAFlawThatItNeverReached) {
  match_.flaw = Flaw::kAbort;
  player().stopped = kStruck + 2s;
  match_.flaw_tick = kLastTick + 10;
  EXPECT_THAT(broken(), IsEmpty());
  ++match_.flaw_tick;
  EXPECT_THAT(broken(), ElementsAre(kSecond));
}

}  // namespace
}  // namespace audit
