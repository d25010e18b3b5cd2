// The events that frames carry, over a path that drops the frames with large batches.
#include "session/event_feed.h"

#include <gtest/gtest.h>

namespace tw {
namespace {

constexpr std::size_t kEventsThatFit = 6;
constexpr Duration kRoundTrip = 170ms;

class ABurstOfEvents : public testing::Test {
 protected:
  void SetUp() override {
    const std::vector<tw_game_event> emitted(
        TW_EVENTS_PER_TICK_MAX,
        {.audience = {TW_SCOPE_EVERYONE, 0}, .size = TW_EVENT_BYTES_MAX, .bytes = {}});
    while (ledger.events().size() < 4 * kEventsThatFit) ledger.seal_next(emitted);
    ASSERT_LE(ledger.events().size(), down::EventBatch::kUsualCount);
    source.confirmed = ledger.next_event();
    path.confirmed(path.sent(100, now - kRoundTrip), {}, now);
  }

  Ledger ledger{1, 60};
  const congestion::Tuning tuning{};
  congestion::Controller path{tuning};
  Instant now = Instant{} + 1h;
  EventFeed::Source source{.ledger = ledger, .path = path, .tick_rate = 60};
};

TEST_F(ABurstOfEvents, BeginsWithASmallBatchIfFramesHaveLongGoneUnanswered) {
  const auto first_batch_after = [&](Duration unanswered) {
    source.unanswered_since = now - unanswered;
    return EventFeed().for_frame(source, 50, now).value().events.size();
  };
  EXPECT_GT(first_batch_after(kRoundTrip), kEventsThatFit);
  EXPECT_LE(first_batch_after(2s), kEventsThatFit);
}

TEST_F(ABurstOfEvents, F1261ComesThoughOnlyTheFramesBetweenItsBatchesArrive) {
  EventFeed feed;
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
