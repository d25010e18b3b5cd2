// Whole matches, played by bots and by noise.
#include <cmath>
#include <deque>
#include <random>

#include "games/skyline_brawl/motion.h"
#include "match.h"
#include "protocol/delta.h"

namespace brawl {
namespace {

constexpr int kMinuteTicks = 60 * kTickRate;

/// The bots see the match four ticks late.
struct BotMatch : Match {
  explicit BotMatch(std::uint64_t seed) : Match(kPlayersMax, "", seed) {}

  std::vector<tw_input> choose() {
    std::vector<tw_input> inputs(kPlayersMax);
    for (std::uint8_t player = 0; player < kPlayersMax; ++player) {
      const tw_bot_turn turn{&seen.front(), seen.front().tick, view.tick + 1, player,
                             player,        &memories[player]};
      inputs[player].player = player;
      inputs[player].size = static_cast<std::uint8_t>(play_bot(turn, inputs[player].bytes));
    }
    return inputs;
  }

  void play(const std::vector<tw_input>& inputs) {
    tick(inputs);
    seen.pop_front();
    seen.push_back(view);
  }

  std::deque<View> seen{4, view};
  std::array<std::array<std::uint64_t, TW_BOT_MEMORY_BYTES / 8>, kPlayersMax> memories{};
};

tw::Bytes padded(const View& view) {
  tw::Bytes bytes(tw::padded_view_bytes(sizeof view));
  std::memcpy(bytes.data(), &view, sizeof view);
  return bytes;
}

TEST(Play, BotsFightForRealAndDeltasStayShort) {
  BotMatch match(1);
  int living = 0;
  int moved = 0;
  int turned = 0;
  std::size_t delta_bytes = 0;
  tw::Bytes scratch;
  for (int tick = 0; tick < 2 * kMinuteTicks; ++tick) {
    const View baseline = match.seen.front();
    const View before = match.view;
    match.play(match.choose());
    delta_bytes += tw::write_delta(padded(baseline), padded(match.view), scratch).size();
    for_each_bit<PlayerSet>(before.alive & match.view.alive, [&](int player) {
      ++living;
      moved += *before.bodies[player].position != *match.view.bodies[player].position ? 1 : 0;
      turned += before.bodies[player].aim != match.view.bodies[player].aim ? 1 : 0;
    });
  }
  EXPECT_GT(moved, living * 0.98);
  EXPECT_GT(turned, living * 0.98);
  EXPECT_LE(delta_bytes, 95 * 2 * kMinuteTicks);
  for (const Fighter& fighter : match.state.fighters) EXPECT_GT(fighter.shots, 3 * 120);
  for (const int kind :
       {Event::kBlasterKill, Event::kRailKill, Event::kHealthTaken, Event::kOverdriveTaken}) {
    EXPECT_GT(std::ranges::count(match.events, kind, &Event::kind), 0) << kind;
  }
}

/// Every compiler and every build must agree on this. It changes only with the rules or the bots.
TEST(Play, IsTheSameEverywhere) {
  BotMatch match(7);
  for (int tick = 0; tick < kMinuteTicks; ++tick) match.play(match.choose());
  std::uint64_t hash = 0;
  for (const std::uint64_t word : std::bit_cast<std::array<std::uint64_t, sizeof(State) / 8>>(match.state)) {
    hash = hash * 0x100000001b3 + word;
  }
  EXPECT_EQ(hash, 16351148574938190199U);
}

TEST(Play, PredictionIsExactUnlessSomethingHitsThePlayer) {
  BotMatch match(3);
  int compared = 0;
  for (int round = 0; round < 400; ++round) {
    const View before = match.view;
    View predicted = before;
    for (int tick = 0; tick < 8; ++tick) {
      const std::vector<tw_input> inputs = match.choose();
      predict(predicted, inputs[0]);
      match.play(inputs);
    }
    if (match.view.health[0] != before.health[0]) continue;
    ++compared;
    ASSERT_EQ(*predicted.bodies[0].position, *match.view.bodies[0].position) << match.view.tick;
    ASSERT_EQ(predicted.statuses[0].dash_ready_tick, match.view.statuses[0].dash_ready_tick);
  }
  EXPECT_GT(compared, 300);
}

TEST(Play, NoInputPutsAnyoneInAWallOrBreaksTheBooks) {
  std::mt19937 dice(5);
  Match match(kPlayersMax, "score_limit=0");
  std::vector<tw_input> inputs(kPlayersMax);
  for (int tick = 0; tick < 8 * kMinuteTicks; ++tick) {
    tw_input& changed = inputs[dice() % inputs.size()];
    changed = {.late_ticks = static_cast<std::uint16_t>(dice() >> dice() % 32),
               .player = static_cast<std::uint8_t>(dice() % 12),
               .size = static_cast<std::uint8_t>(dice() % 8 == 0 ? dice() % 33 : Controls::kBytes)};
    for (std::uint8_t& byte : changed.bytes) byte = static_cast<std::uint8_t>(dice());
    match.tick(inputs);
    for (int player = 0; player < kPlayersMax; ++player) {
      ASSERT_FALSE(touches_wall(*match.view.bodies[player].position, kBodyReach));
      ASSERT_LE(match.view.health[player], kFullHealth);
      ASSERT_EQ(match.view.health[player] > 0, match.view.is_alive(player));
    }
  }
  int deaths = 0;
  for (const Status& status : match.view.statuses) deaths += status.deaths;
  EXPECT_GT(deaths, 0);
  EXPECT_EQ(deaths, match.view.scores[0] + match.view.scores[1]);
}

TEST(Geometry, AgreesWithFloatingPoint) {
  for (int angle = 0; angle < 65536; angle += 7) {
    ASSERT_NEAR(sine(static_cast<Angle>(angle)), kUnit * std::sin(angle * std::numbers::pi / 32768), 3);
    const Angle found = angle_of(polar(static_cast<Angle>(angle), 4000));
    ASSERT_LE(std::abs(static_cast<std::int16_t>(found - angle)), 65536 / 360 / 4);
  }
}

}  // namespace
}  // namespace brawl
