#include "games/skyline_brawl/motion.h"
#include "match.h"

namespace brawl {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

constexpr Angle kEast = 0;
constexpr Angle kWest = 2 * kQuarterTurn;
constexpr std::uint8_t kStickEast = 0x07;
constexpr std::uint8_t kStickSouth = 0x70;

/// Player 0 faces player 1 across ten open metres.
struct Duel : Match {
  explicit Duel(int players = 2, std::string_view settings = "") : Match(players, settings) {
    place(0, 12, 1);
    place(1, 22, 1);
  }
};

TEST(Motion, HasInertiaAndATopSpeed) {
  Duel match;
  match.tick({press(0, {.stick = kStickEast})});
  EXPECT_THAT(match.view.bodies[0].velocity.x, testing::AllOf(testing::Gt(0), testing::Lt(kRunSpeed / 2)));
  match.repeat(30, {press(0, {.stick = kStickEast})});
  EXPECT_EQ(*match.view.bodies[0].velocity, (Vec{kRunSpeed, 0}));
  for (const Velocity velocity : kStickVelocities) EXPECT_TRUE(is_within(*velocity, kRunSpeed));
}

TEST(Motion, AMissingInputIsHeldBrieflyAndThenThePlayerStops) {
  Duel match;
  match.repeat(30, {press(0, {.stick = kStickEast})});
  match.repeat(3);
  EXPECT_EQ(match.view.bodies[0].velocity.x, kRunSpeed);
  match.repeat(30);
  EXPECT_EQ(*match.view.bodies[0].velocity, Vec{});
}

TEST(Motion, SlidesAlongAWall) {
  Duel match;
  match.repeat(30, {press(0, {.stick = 0x97})});
  EXPECT_EQ(match.view.bodies[0].position.y, kMetre + kBodyReach);
  EXPECT_GT(match.view.bodies[0].position.x, 14 * kMetre);
}

TEST(Motion, SeveralInputsInATickMoveAPlayerOnceAndLoseNoPress) {
  Duel once;
  Duel twice;
  once.tick({press(0, {.stick = kStickEast})});
  twice.tick({press(0, {.stick = kStickEast, .buttons = kBlaster}), press(0, {.stick = kStickEast})});
  EXPECT_EQ(*twice.view.bodies[0].position, *once.view.bodies[0].position);
  EXPECT_NE(twice.view.flying, 0);
}

TEST(Motion, ADashMustRecharge) {
  Duel match;
  match.tick({press(0, {.aim = kEast, .buttons = kDash})});
  EXPECT_EQ(match.view.bodies[0].velocity.x, kDashSpeed);
  match.repeat(kDashCooldownTicks - 1, {press(0, {.buttons = kDash})});
  EXPECT_EQ(match.view.bodies[0].velocity.x, 0);
  match.tick({press(0, {.buttons = kDash})});
  EXPECT_EQ(match.view.bodies[0].velocity.x, kDashSpeed);
}

TEST(Blaster, ABoltTakesTimeHurtsOnceAndSparesFriends) {
  Duel match(3);
  match.place(2, 17, 1);
  match.tick({press(0, {.aim = kEast, .buttons = kBlaster})});
  match.repeat(15);
  EXPECT_EQ(match.view.health[1], kFullHealth);
  match.repeat(30);
  EXPECT_EQ(match.view.health[1], 88);
  EXPECT_EQ(match.view.health[2], kFullHealth);
  EXPECT_EQ(match.view.flying, 0);
}

TEST(Weapons, AWallStopsBoth) {
  Duel match;
  match.place(0, 6, 3);
  match.place(1, 12, 3);
  match.repeat(60, {press(0, {.aim = kEast, .buttons = kBlaster | kRail})});
  EXPECT_EQ(match.state.fighters[0].shots, 5 + 1);
  EXPECT_EQ(match.view.health[1], kFullHealth);
}

TEST(Rail, HitsOnlyTheNearestEnemyAtOnce) {
  Duel match(4);
  match.place(3, 18, 1);
  match.tick({press(0, {.aim = kEast, .buttons = kRail})});
  EXPECT_EQ(match.view.health[3], 55);
  EXPECT_EQ(match.view.health[1], kFullHealth);
}

/// The victim left the line of fire so many ticks ago. Returns the damage.
int shoot_at_the_past(int gone_ticks, std::uint8_t screen_lag_ticks, std::uint16_t late_ticks) {
  Duel match;
  match.repeat(40);
  match.view.bodies[1].position.y += 2 * kMetre;
  match.repeat(gone_ticks - 1);
  Controls shot{.aim = kEast, .buttons = kRail};
  shot.screen_lag_ticks = screen_lag_ticks & 31U;
  match.tick({press(0, shot, late_ticks)});
  return kFullHealth - match.view.health[1];
}

TEST(Rail, IsTestedAgainstTheTickOnScreen) {
  EXPECT_EQ(shoot_at_the_past(8, 8, 0), 45);
  EXPECT_EQ(shoot_at_the_past(8, 7, 0), 0);
  EXPECT_EQ(shoot_at_the_past(1, 0, 0), 45);
}

TEST(Rail, RewindsOnlySoFar) {
  EXPECT_EQ(shoot_at_the_past(kRewindTicksMax, 31, 0), 45);
  EXPECT_EQ(shoot_at_the_past(kRewindTicksMax + 1, 31, 0), 0);
}

TEST(Rail, BackdatingCostsReachAndDamageButJitterDoesNot) {
  EXPECT_EQ(shoot_at_the_past(8, 8, 3), 45);
  EXPECT_EQ(shoot_at_the_past(7, 7, 9), 27);
  EXPECT_EQ(shoot_at_the_past(8, 8, 9), 0);
  EXPECT_EQ(shoot_at_the_past(1, 31, UINT16_MAX), 20);
}

TEST(Kills, BothDuellistsCanDieInOneTickAndComeBackShielded) {
  Duel match;
  match.view.health = {1, 1};
  match.tick({press(0, {.aim = kEast, .buttons = kRail}), press(1, {.aim = kWest, .buttons = kRail})});
  EXPECT_THAT(match.events,
              ElementsAre(FieldsAre(Event::kRailKill, 1, 0), FieldsAre(Event::kRailKill, 0, 1)));
  EXPECT_THAT(match.view.scores, ElementsAre(1, 1));
  match.repeat(2 * kTickRate - 1);
  EXPECT_EQ(match.view.alive, 0);
  match.tick();
  EXPECT_EQ(match.view.alive & match.view.shielded, 3);
  EXPECT_EQ(match.view.health[0], kFullHealth);
}

TEST(Kills, AShieldHoldsUntilItsOwnerFires) {
  Duel match(3);
  match.place(2, 13, 1);
  match.view.shielded = only(1);
  match.tick({press(0, {.aim = kEast, .buttons = kRail})});
  EXPECT_EQ(match.view.health[1], kFullHealth);
  match.tick({press(1, {.stick = kStickSouth, .buttons = kBlaster})});
  match.tick({press(2, {.aim = kEast, .buttons = kRail})});
  EXPECT_EQ(match.view.health[1], 55);
}

TEST(Pickups, HealthWaitsForSomeoneHurtAndOverdriveDoublesDamage) {
  Duel match;
  match.view.bodies[1].position = kPickups[0];
  match.tick();
  EXPECT_TRUE(match.events.empty());
  match.view.health[1] = 30;
  match.view.bodies[0].position = kPickups[kHealthPacks];
  match.repeat(10);
  EXPECT_EQ(match.view.health[1], 80);
  EXPECT_THAT(match.events, ElementsAre(FieldsAre(Event::kHealthTaken, 1, 0),
                                        FieldsAre(Event::kOverdriveTaken, 0, kHealthPacks)));
  match.place(0, 12, 1);
  match.place(1, 22, 1);
  match.tick({press(0, {.aim = kEast, .buttons = kRail})});
  EXPECT_EQ(match.view.scores[0], 1);
}

TEST(Presence, ReconnectingChangesNothingAndLeavingCostsARespawn) {
  Duel match;
  match.view.health[0] = 10;
  match.tick({}, {{0, TW_JOINED}});
  EXPECT_EQ(match.view.health[0], 10);
  match.tick({}, {{0, TW_LEFT}, {1, TW_TIMED_OUT}, {0, TW_JOINED}});
  EXPECT_EQ(match.view.alive, 0);
  match.repeat(2 * kTickRate);
  EXPECT_EQ(match.view.alive, only(0));
}

TEST(End, TheScoreLimitEndsItForGood) {
  Duel match(2, "score_limit=1");
  match.view.health[1] = 1;
  match.tick({press(0, {.aim = kEast, .buttons = kRail})});
  const nlohmann::json outcome = match.outcome();
  EXPECT_EQ(outcome["over"], true);
  EXPECT_EQ(outcome["winner"], 0);
  EXPECT_EQ(outcome["players"][0]["kills"], 1);
  EXPECT_EQ(outcome["players"][1]["deaths"], 1);
  match.repeat(200, {press(0, {.buttons = kBlaster})});
  EXPECT_EQ(match.outcome(), outcome);
}

TEST(End, TheTimeLimitCanEndItInADraw) {
  Match match(2, "time_limit_s=1.5");
  match.repeat(88);
  EXPECT_EQ(table().result(&match.state, nullptr, nullptr), 0);
  match.tick();
  EXPECT_EQ(table().result(&match.state, nullptr, nullptr), 1);
  EXPECT_TRUE(match.outcome()["winner"].is_null());
}

TEST(Setup, IsReadAsPeopleTypeIt) {
  const Match match(2, "\xef\xbb\xbf time_limit_s=2,\r\nscore_limit=0\r\n");
  EXPECT_EQ(match.view.end_tick, 120);
  EXPECT_EQ(match.view.score_limit, 0);
}

TEST(Setup, IsRefusedWithTheCause) {
  State state{};
  for (const char* text :
       {"time_limit_s", "time_limit_s=-1", "time_limit_s=nan", "time_limit_s=1e9", "time_limit_s=1s"}) {
    EXPECT_THAT(start(state, text, 2), HasSubstr("time_limit_s must"));
  }
  EXPECT_THAT(start(state, "score_limit=65536", 2), HasSubstr("score_limit must"));
  EXPECT_THAT(start(state, "map=docks", 2), HasSubstr("unknown setting"));
  EXPECT_THAT(start(state, "", 11), HasSubstr("1 to 10 players"));
}

}  // namespace
}  // namespace brawl
