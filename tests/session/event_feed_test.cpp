// The events that frames carry, over a path that drops the frames with large batches.
#include "session/event_feed.h"

#include <gtest/gtest.h>

namespace tw {
namespace {

TEST(EventFeed, F1261BringsABurstThoughOnlyTheFramesBetweenItsBatchesArrive) {
  constexpr std::size_t kEventsThatFit = 6;
  constexpr Duration kRoundTrip = 170ms;
  Ledger ledger(1, 60);
  const std::vector<tw_game_event> emitted(
      TW_EVENTS_PER_TICK_MAX, {.audience = {TW_SCOPE_EVERYONE, 0}, .size = TW_EVENT_BYTES_MAX, .bytes = {}});
  while (ledger.events().size() < 4 * kEventsThatFit) ledger.seal_next(emitted);
  ASSERT_LE(ledger.events().size(), down::EventBatch::kUsualCount);

  const congestion::Tuning tuning;
  congestion::Controller path(tuning);
  Instant now = Instant{} + 1h;
  path.confirmed(path.sent(100, now - kRoundTrip), {}, now);
  EventFeed feed;
  EventFeed::Source source{.ledger = ledger, .confirmed = ledger.next_event(), .path = path, .tick_rate = 60};
  for (const Instant end = now + 4s; now < end; now += 17ms) {
    if (source.next >= source.confirmed) break;
    source.unanswered_since = std::min(source.unanswered_since, now);
    source.frame = source.frame + 1;
    const std::optional<down::EventBatch> batch = feed.for_frame(source, 50, now);
    if (batch && batch->events.size() > kEventsThatFit) continue;
    source.acknowledged = source.frame;
    source.unanswered_since = kNever;
    if (batch) source.next = batch->end;
  }
  EXPECT_EQ(source.next, ledger.next_event());
}

}  // namespace
}  // namespace tw
