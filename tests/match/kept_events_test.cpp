// Which events a ledger keeps, and the memory that they take.
#include <gtest/gtest.h>

#include <deque>

#include "match/ledger.h"
#include "tests/base/dice.h"

namespace tw {
namespace {

/// Every player has heard all that is `lag_ticks` old, or without that nothing.
Ledger after_playing(std::uint32_t tick_rate, std::size_t events_per_tick, std::uint32_t seconds,
                     std::optional<std::int64_t> lag_ticks) {
  Ledger ledger(1, tick_rate);
  const std::vector emitted(events_per_tick, tw_game_event{.size = TW_EVENT_BYTES_MAX});
  Bytes entries;
  for (std::uint32_t tick = 1; tick <= seconds * tick_rate; ++tick) {
    ledger.reach(Tick{tick});
    if (lag_ticks)
      ledger.write(0, entry::Heard{ledger.next_event() - *lag_ticks * std::ssize(emitted)}, entries);
    ledger.seal_next(emitted);
  }
  return ledger;
}

std::int64_t seconds_kept(const Ledger& ledger) {
  return (ledger.sealed() - ledger.events().front().event.tick) / 60;
}

TEST(KeptEvents, F1263StayForAMinuteOnlyWhileAPlayerLacksThem) {
  EXPECT_EQ(seconds_kept(after_playing(60, 1, 90, 0)), 10);
  EXPECT_EQ(after_playing(60, 8, 90, 0).events().size(), 1024U);
  for (const std::size_t events_per_tick : {1, 8}) {
    EXPECT_EQ(seconds_kept(after_playing(60, events_per_tick, 90, 14 * 60)), 14);
    EXPECT_EQ(seconds_kept(after_playing(60, events_per_tick, 90, std::nullopt)), 60);
  }
}

TEST(KeptEvents, F1263AreBoundedAndForeseenBeforeAnybodyLags) {
  for (const std::size_t events_per_tick : {1, int{TW_EVENTS_PER_TICK_MAX}}) {
    const std::uint64_t foreseen =
        after_playing(TW_TICK_RATE_MAX, events_per_tick, 10, 0).event_bytes_foreseen();
    const Ledger lagging = after_playing(TW_TICK_RATE_MAX, events_per_tick, 70, std::nullopt);
    EXPECT_LE((lagging.events().size() - events_per_tick) * Ledger::kEventBytesMax, foreseen);
    EXPECT_LE(lagging.event_bytes_foreseen(), 6U << 20);
  }
}

TEST(Sliding, IsAQueueWithLittleRoomToSpare) {
  Dice dice(1);
  Sliding<int> queue;
  Sliding<int> copy;
  std::deque<int> model;
  std::size_t most = 0;
  for (int step = 0; step < 20'000; ++step) {
    if (dice.chance(step / 2000 % 2 == 0 ? 80 : 30)) {
      queue.push_back(step);
      model.push_back(step);
    } else if (!model.empty()) {
      queue.pop_front(1);
      model.pop_front();
    }
    most = std::max(most, model.size());
    ASSERT_LE(queue.capacity(), most * 3 / 2 + 16);
    if (step % 50 != 0) continue;
    copy = queue;
    ASSERT_TRUE(std::ranges::equal(queue.items(), model) && std::ranges::equal(copy.items(), model));
    ASSERT_LE(copy.capacity(), model.size() * 3 / 2 + 16);
  }
}

}  // namespace
}  // namespace tw
