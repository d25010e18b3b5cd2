// A result is marked as checked only if other seats replayed every tick, and agreed.
#include <fmt/format.h>

#include "game/module.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

Layout heavy_region() {
  Layout layout = region();
  layout.rules.ballast_bytes = 2500;
  return layout;
}

class Verifying : public testing::Test {
 protected:
  Verifying() : match_(story_.play({.entrants = wired(2).entrants, .pin = "a", .record = true})) {}

  [[nodiscard]] Node seat(std::size_t rank) const { return node_of(match_.roll().newest().seats.at(rank)); }

  void crowd_standbys(Duration span) {
    for (const std::size_t rank : {1, 2}) fault::crowd(story_, seat(rank), span);
    story_.run_for(4s);
  }

  std::string verdict() {
    story_.conclude();
    const MatchResult result = match_.result().value();
    EXPECT_FALSE(result.diverged && result.checked);
    return result.diverged ? "diverged" : result.checked ? "checked" : "unknown";
  }

  /// The match ends before its faults are healed.
  std::string verdict_if_the_game_does_from_now() {
    fault::diverge(story_);
    match_.end();
    EXPECT_TRUE(story_.run_until([&] { return match_.result().has_value(); }, 5s));
    return verdict();
  }

  Story story_{heavy_region()};
  Fixture& match_;
};

TEST_F(Verifying, ASoundMatchIsCleared) {
  story_.run_for(2s);
  EXPECT_EQ(verdict(), "checked");
}

TEST_F(Verifying, SeatsThatComeAndGoClearItBetweenThem) {
  for (int round = 0; round < 3; ++round) {
    story_.run_for(4s);
    fault::crash(story_, seat(0), 2s);
  }
  story_.run_for(4s);
  EXPECT_EQ(verdict(), "checked");
}

TEST_F(Verifying, ADivergenceInTheLastTicksIsMarked) {
  story_.run_for(2s);
  EXPECT_EQ(verdict_if_the_game_does_from_now(), "diverged");
}

TEST_F(Verifying, StandbysOnCheckpointsReplayTheEnd) {
  crowd_standbys(60s);
  EXPECT_EQ(verdict_if_the_game_does_from_now(), "diverged");
}

TEST_F(Verifying, TicksThatNoStandbyReplayedAreNotCleared) {
  crowd_standbys(5s);
  story_.run_for(8s);
  EXPECT_EQ(verdict(), "unknown");
}

/// The prop game, but for what `change` does to its table.
Layout with_table(const std::function<void(tw_game&)>& change) {
  Layout layout = prop_region();
  tw_game table = layout.game->table();
  change(table);
  layout.game = adopt_game(table).game;
  return layout;
}

MatchResult saved_result(Stage& stage, Node via, const MatchId& match) {
  EXPECT_TRUE(stage.saves(via, match));
  return std::get<reply::Saved>(stage.ask(via, request::End{match})).result;
}

constexpr std::uint32_t kBlipTick = 400;

/// No two steps of one tick give the same state, and the next tick wipes the difference out.
void add_a_blip(tw_game& table) {
  static const auto step = table.marking_step;
  table.marking_step = [](void* state, const tw_tick* tick, tw_game_event* events, std::uint8_t* written) {
    static std::uint32_t blips = 0;
    static_cast<Prop*>(state)->inputs.back() = tick->number == kBlipTick ? ++blips : 0;
    return step(state, tick, events, written);
  };
}

TEST(OneTicksDifference, IsMarked) {
  Stage stage(with_table(add_a_blip));
  stage.game_trusted = false;
  const MatchId match = stage.open(stage.lobby(1));
  stage.run_for(6s);
  const MatchResult result = saved_result(stage, 0, match);
  EXPECT_TRUE(result.diverged);
  EXPECT_FALSE(result.checked);
}

TEST(OneTicksDifference, IsMarkedThoughOneRecordSealsTheTicksAroundIt) {
  Stage stage(with_table(add_a_blip));
  stage.game_trusted = false;
  const MatchId match = stage.open(stage.lobby(1));
  Guest& guest = stage.guests[0];
  guest.submits = false;
  ASSERT_TRUE(stage.run_until([&] { return guest.head >= kBlipTick + 3; }, 10s));
  guest.submits = true;
  stage.run_for(2s);
  const MatchResult result = saved_result(stage, 0, match);
  EXPECT_TRUE(result.diverged);
  EXPECT_FALSE(result.checked);
}

void make_the_tick_the_outcome(tw_game& table) {
  table.result = [](const void* state, char* outcome, std::uint32_t* size) {
    if (outcome != nullptr)
      *size = static_cast<std::uint32_t>(
          fmt::format_to(outcome, "{}", static_cast<const Prop*>(state)->tick) - outcome);
    return 0;
  };
}

/// Of five seats, only the authority and one standby hear of the first ending, and the others elect without
/// it.
TEST(ALostEnding, LeavesNoOutcomeForTheNextToBeComparedWith) {
  Layout layout = with_table(make_the_tick_the_outcome);
  layout.seats = 5;
  Stage stage(layout);
  const reply::Created created = stage.create(stage.lobby(1));
  // Its early inputs put the final tick beyond the takeover.
  const Guest early(stage, created.tickets[0], {}, -280ms);
  stage.run_for(3s);
  const Node authority = stage.seat(created.match, 0);
  const Node witness = stage.seat(created.match, 1);
  const Node other = stage.seat(created.match, 2);
  for (const std::size_t rank : {2, 3, 4})
    fault::cut(stage, authority, stage.seat(created.match, rank), 59ms);
  stage.machines[authority]->ask(request::End{created.match}, [](const Reply& /*reply*/) {});
  stage.run_for(60ms);
  fault::isolate(stage, witness, 100ms);
  fault::crash_aloud(stage, authority, kForGood);
  stage.run_for(3s);
  ASSERT_FALSE(early.closed);

  const MatchResult result = saved_result(stage, other, created.match);
  EXPECT_FALSE(result.diverged);
  EXPECT_TRUE(result.checked);
}

}  // namespace
}  // namespace tw::sim
