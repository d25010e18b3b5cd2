// Orders that race a late winning shot, through pauses and takeovers. Each match is played with and without.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "match/referee.h"
#include "tests/match/summing_game.h"

namespace tw {
namespace {

using Kind = BackendOrder::Kind;

constexpr PlayerIndex kPlayers = 3;
constexpr MatchClock kClock{Instant{1h}, 60};

/// Its `over` is the tick of the win, and its sum stays as it was then. `inputs` counts later orders.
const Game& game() {
  static const Game made = [] {
    tw_game table = summing::game().table();
    table.step = [](void* memory, const tw_tick* tick, tw_game_event* events) {
      auto& state = *static_cast<summing::State*>(memory);
      if (state.over != 0) {
        state.inputs += tick->order_count + tick->presence_count;
        return 0U;
      }
      summing::game().table().step(memory, tick, events);
      state = {state.sum, 0, state.over * tick->number};
      return 0U;
    };
    return Game(table, {});
  }();
  return made;
}

struct Script {
  std::array<std::deque<Referee::Offer>, kPlayers> inputs;
  BackendOrder order;
  Tick ordered_at;
  Tick paused_at;
  Tick paused_until;
  Tick takeover_at;
};

Script draw(std::uint32_t seed) {
  std::mt19937 random(seed);
  const auto below = [&](std::uint32_t end) { return static_cast<std::uint32_t>(random() % end); };
  Script script{.order = {.kind = static_cast<Kind>(below(4))},
                .ordered_at = Tick{30 + below(20)},
                .paused_at = Tick{35 + below(30)},
                .takeover_at = Tick{35 + below(30)}};
  script.paused_until = script.paused_at + below(20);
  if (script.order.kind != Kind::kCommand) script.order.player = static_cast<PlayerIndex>(below(kPlayers));
  const std::uint32_t winner = below(kPlayers);
  for (PlayerIndex player = 0; player < kPlayers; ++player) {
    const Duration late_by = below(220) * 1ms - 80ms;
    const std::uint32_t stride = 1 + below(2) * below(8);
    for (std::uint32_t stamp = 8; stamp < 70; stamp += stride) {
      const std::uint8_t byte = player == winner && stamp >= 40 ? summing::kWinningShot : 1;
      script.inputs[player].push_back({.input = {.stamp = Tick{stamp}, .bytes = {.size = 1, .data = {byte}}},
                                       .arrival = kClock.due(Tick{stamp}) + late_by});
    }
  }
  return script;
}

struct Played {
  summing::State state;
  std::optional<OrderOutcome> answer;
  Pass pass;
};

/// As Sessions does. Every input is timely, so it must keep its tick unless the match ends before that.
void admit_arrived(Referee& referee, Script& script, Instant now) {
  for (PlayerIndex player = 0; player < kPlayers; ++player) {
    const Ledger::Player& entrant = referee.ledger().players()[player];
    for (auto& inputs = script.inputs[player]; !inputs.empty(); inputs.pop_front()) {
      const Referee::Offer& next = inputs.front();
      if (next.arrival > now || !entrant.pass.admits(0) ||
          referee.holds_back(player, next.input, next.arrival))
        break;
      referee.admit(player, next.input, next.arrival);
      const Fate fate = referee.ledger().ruling(player, entrant.next_seq - 1).verdict.fate;
      EXPECT_TRUE(fate == Fate::kApplied || fate == Fate::kMatchOver) << next.input.stamp.value;
    }
  }
}

Played play(Script script) {
  Replica standby{Ledger(kPlayers, 60), Bytes(sizeof(summing::State))};
  std::optional<Referee> referee{std::in_place, game(),       standby, Referee::Succession::kOrderly,
                                 kClock,        kClock.origin};
  for (PlayerIndex player = 0; player < kPlayers; ++player) referee->join(player, ConnectionId{1});
  std::optional<OrderOutcome> outcome;
  for (Tick now{1}; now < Tick{130}; ++now) {
    if (now > script.paused_at && now < script.paused_until) continue;
    admit_arrived(*referee, script, kClock.due(now));
    if (now >= script.ordered_at && !outcome) outcome = referee->obey(script.order);
    if (now == Tick{90}) referee->end(EndReason::kEndedByBackend);
    EXPECT_TRUE(standby.replay(game(), referee->advance(kClock.due(now)).payload));
    standby = decode<Replica>(encode(standby)).value();
    referee->written(LogIndex{now.value});
    referee->commit_through(LogIndex{now.value});
    if (now == script.takeover_at)
      referee.emplace(game(), standby, Referee::Succession::kTakeover, kClock, kClock.due(now));
  }
  EXPECT_TRUE(standby.fit && standby.ledger.outcome());
  return {summing::state_of(standby.state.state().value()), outcome ? referee->answer_for(*outcome) : outcome,
          standby.ledger.players()[script.order.player].pass};
}

TEST(OrderRaces, AnOrderPrecedesTheEndOrChangesNothing) {
  constexpr std::uint32_t kSeeds = 1500;
  std::uint32_t refused = 0;
  for (std::uint32_t seed = 1; seed <= kSeeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Script script = draw(seed);
    const Played with = play(script);
    EXPECT_EQ(with.state.inputs, 0U);
    if (const auto* const receipt = std::get_if<Receipt>(&with.answer.value())) {
      EXPECT_TRUE(with.state.over == 0 || receipt->tick.value <= with.state.over);
      EXPECT_EQ(with.pass.admits(0), script.order.kind == Kind::kCommand);
      continue;
    }
    ++refused;
    script.ordered_at = Tick{~0U};
    const Played without = play(script);
    EXPECT_NE(with.state.over, 0U);
    EXPECT_EQ(std::pair(with.state.over, with.state.sum), std::pair(without.state.over, without.state.sum));
    EXPECT_TRUE(with.pass.admits(0));
  }
  EXPECT_GT(refused, kSeeds / 5);
  EXPECT_LT(refused, kSeeds * 4 / 5);
}

}  // namespace
}  // namespace tw
