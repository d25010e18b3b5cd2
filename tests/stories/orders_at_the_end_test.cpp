// Orders thrown at the last ticks of matches whose ends late inputs move, while authorities fail.
#include <deque>

#include "tests/stories/story.h"

namespace tw::sim {
namespace {

using Kind = BackendOrder::Kind;

constexpr std::uint32_t kMayEndAt = 200;
constexpr std::size_t kPlayers = 4;

Layout sharing_the_world() {
  Layout layout = region();
  layout.rules.shares_world = true;
  return layout;
}

MatchPlan draw_plan(lab::Dice& dice) {
  MatchPlan plan = wired(kPlayers);
  plan.may_end_at = kMayEndAt;
  for (Entrant& entrant : plan.entrants) {
    entrant.habits.late_by = dice.chance(0.7) ? dice.between(-100ms, 190ms) : Duration{};
    entrant.habits.idle_share = dice.chance(0.3) ? 0.7 : 0;
    entrant.habits.move_share = 0.5;
    entrant.habits.commands_per_s = dice.chance(0.3) ? 4 : 0;
    entrant.habits.predicts_world = dice.chance(0.3);
  }
  return plan;
}

std::uint32_t ended_at(const MatchResult& result) {
  return static_cast<std::uint32_t>(std::stoul(result.outcome.substr(result.outcome.find(':') + 1)));
}

struct Thrown {
  BackendOrder order;
  std::optional<Tick> tick{};  ///< 0 if it was refused.
};

void repeat_until_answered(Story& story, const MatchId& match, Thrown& thrown) {
  if (thrown.tick) return;
  const std::size_t via = story.dice.below(story.machines.size());
  story.machines[via]->ask(request::Order{match, thrown.order}, [&thrown](const Reply& reply) {
    const auto* const applied = std::get_if<reply::Applied>(&reply);
    const auto* const refused = std::get_if<reply::Refused>(&reply);
    if (applied == nullptr && (refused == nullptr || refused->maybe_earlier)) return;
    const Tick tick = applied != nullptr ? applied->tick : Tick{};
    EXPECT_EQ(std::exchange(thrown.tick, tick).value_or(tick), tick);
  });
  story.timeline.after(300ms, [&story, match, &thrown] { repeat_until_answered(story, match, thrown); });
}

/// The result and the player's client must follow the orders that were applied, and no others.
void expect_place_follows(const Fixture& match, PlayerIndex place, std::deque<Thrown> all) {
  std::erase_if(all, [&](const Thrown& thrown) {
    return thrown.tick == Tick{} || thrown.order.kind == Kind::kCommand || thrown.order.player != place;
  });
  std::ranges::sort(all, {}, &Thrown::tick);
  std::string name = fmt::format("player {}", place);
  for (const Thrown& thrown : all) name = thrown.order.kind == Kind::kReplace ? thrown.order.name : name;
  const MatchResult& result = match.result().value();
  EXPECT_EQ(result.players[place].name, name);
  EXPECT_EQ((result.orders.kicked >> place & 1) != 0, !all.empty() && all.back().order.kind == Kind::kKick);
  EXPECT_EQ(match.players[place]->experience().closed, all.empty() ? TW_CLOSE_SAVED : TW_CLOSE_REVOKED);
}

TEST(OrdersAtTheEnd, ReachTheGameBeforeItIsOverOrLeaveNoTrace) {
  int applied = 0;
  int refused = 0;
  for (std::uint64_t seed = 1; seed <= 80; ++seed) {
    SCOPED_TRACE(seed);
    std::deque<Thrown> all;
    Story story(sharing_the_world(), seed);
    lab::Dice& dice = story.dice;
    Fixture& match = story.play(draw_plan(dice));
    ASSERT_TRUE(story.run_until([&] { return match.players[0]->experience().frames >= kMayEndAt - 25; }, 5s));
    for (std::uint8_t number = 1; number <= 5; ++number) {
      const auto kind = static_cast<Kind>(dice.below(4));
      const auto player = static_cast<PlayerIndex>(kind == Kind::kCommand ? 0 : dice.below(kPlayers));
      Thrown& thrown = all.emplace_back(
          Thrown{{.key = {number}, .kind = kind, .player = player, .name = std::to_string(number)}});
      story.timeline.after(dice.between({}, 500ms),
                           [&] { repeat_until_answered(story, match.id(), thrown); });
    }
    if (dice.chance(0.6)) {
      story.run_for(dice.between({}, 600ms));
      if (dice.chance(0.5)) {
        fault::crash(story, match.authority(), kForGood);
      } else {
        fault::pause(story, match.authority(), dice.between(30ms, 500ms));
      }
    }
    story.run_for(8s);

    ASSERT_TRUE(story.run_until([&] { return match.result().has_value(); }, 30s));
    EXPECT_TRUE(!match.result()->diverged && !match.auditor().has_sound_client_differed());
    for (const Thrown& thrown : all) {
      ASSERT_TRUE(thrown.tick);
      EXPECT_LE(thrown.tick->value, ended_at(*match.result()));
      ++(thrown.tick == Tick{} ? refused : applied);
    }
    for (PlayerIndex place = 0; place < kPlayers; ++place) expect_place_follows(match, place, all);
  }
  EXPECT_GT(applied, 50);
  EXPECT_GT(refused, 50);
}

/// The checker replays fills, so these are concluded.
TEST(OrdersAtTheEnd, AFillComesBeforeTheGameIsOverOrNotAtAll) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Story story(sharing_the_world(), seed);
    MatchPlan plan = draw_plan(story.dice);
    plan.entrants.back().drops_in_after = Duration{1s} * kMayEndAt / 60 + story.dice.between(-100ms, 250ms);
    Fixture& match = story.play(plan);
    story.run_for(story.dice.between(1200ms, 1600ms));
    if (seed % 2 == 0) fault::crash(story, match.authority(), kForGood);
    EXPECT_TRUE(story.run_until([&] { return match.is_settled(); }, 20s));
    match.conclude();
  }
}

}  // namespace
}  // namespace tw::sim
