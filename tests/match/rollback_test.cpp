#include "match/rollback.h"

#include <gmock/gmock.h>

#include <random>

#include "game/module.h"
#include "state/state_hash.h"

namespace tw {
namespace {

constexpr std::uint32_t kStateBytes = 20 * TW_BLOCK_BYTES + 7;
/// Stand for each tick's inputs: another value makes it come out differently.
std::array<std::uint32_t, 500> salts{};
bool fails = false;

std::uint32_t scribble(void* state, const tw_tick* tick, tw_game_event* /*events*/, std::uint8_t* written) {
  auto* const bytes = static_cast<std::uint8_t*>(state);
  std::minstd_rand dice(tick->number * 1000 + salts.at(tick->number));
  for (int writes = 0; writes < 6; ++writes) {
    const std::size_t at = dice() % 4 == 0 ? kStateBytes - 1 : dice() % kStateBytes;
    bytes[at] = static_cast<std::uint8_t>(bytes[dice() % kStateBytes] + dice());
    written[at / TW_BLOCK_BYTES] = 1;
  }
  return fails ? TW_EVENTS_PER_TICK_MAX + 1 : 0;
}

TEST(Rollback, OfAGameThatMarksItsWritesHasTheStatesAndHashesOfPlainCopies) {
  const Game game({.state_bytes = kStateBytes, .marking_step = scribble}, {});
  const Ledger ledger(1, 60);
  std::vector<Bytes> expected{Bytes(kStateBytes, 5)};
  Rollback rollback(game, Tick{0}, expected[0]);
  std::mt19937 dice(1);
  std::vector<tw_game_event> events;
  std::uint32_t oldest = 0;
  const auto any_tick = [&](std::uint32_t last) {
    return static_cast<std::uint32_t>(oldest + dice() % (last + 1 - oldest));
  };
  const auto expect_right = [&](std::uint32_t tick) {
    ASSERT_TRUE(std::ranges::equal(rollback.state(Tick{tick}).value(), expected[tick])) << tick;
    ASSERT_EQ(rollback.hash(Tick{tick}), StateHash().of(game, expected[tick])) << tick;
  };
  for (std::uint32_t head = 1; head < 500; ++head) {
    const auto salt = static_cast<std::uint32_t>(dice() % 1000);
    const std::uint32_t right = dice() % 3 == 0 ? any_tick(head - 1) : head - 1;
    std::fill(salts.begin() + right + 1, salts.end(), salt);
    rollback.change(Tick{right + 1});
    fails = dice() % 20 == 0;
    if (fails) {
      ASSERT_FALSE(rollback.replay(ledger, Tick{head}));
      fails = false;
      expect_right(right);
    }
    ASSERT_TRUE(rollback.replay(ledger, Tick{head}));
    for (expected.resize(right + 1); expected.size() <= head;) {
      Bytes next = expected.back();
      ASSERT_TRUE(game.step(next, {.number = static_cast<std::uint32_t>(expected.size())}, events));
      expected.push_back(next);
    }
    for (int look = 0; look < 3; ++look) expect_right(any_tick(head));
    if (dice() % 4 == 0) rollback.forget_before(Tick{oldest = any_tick(head)});
  }
}

TEST(StateHash, TellsBlocksThatHaveChangedPlaces) {
  const Game game({.state_bytes = 2 * TW_BLOCK_BYTES, .marking_step = scribble}, {});
  Bytes state(2 * TW_BLOCK_BYTES);
  state[0] = 1;
  const std::uint32_t before = StateHash().of(game, state);
  std::swap(state[0], state[TW_BLOCK_BYTES]);
  EXPECT_NE(StateHash().of(game, state), before);
}

}  // namespace
}  // namespace tw
