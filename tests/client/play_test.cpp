#include "client/play.h"

#include <gtest/gtest.h>

#include "tests/client/fake_match.h"

namespace tw::client::testing {
namespace {

TEST(LoneFinalState, F771IsFollowedByNoFrameThatItOvertook) {
  FakeMatch match(60, 100);
  Ticket ticket;
  ticket.tick_rate = 60;
  ticket.view_bytes = 100;
  Play play(ticket, {});
  const Instant now = match.due_at(Tick{100});
  play.start(match.join(ConnectionId{1}, {}, now), now, 10ms);
  const auto take = [&](const Bytes& message) {
    play.take_frame(std::get<down::Frame>(decode<down::Message>(message).value()), now + 1s, {}, 10ms);
    tw_client_stats stats{};
    play.add_stats(stats);
    return stats.frames;
  };
  EXPECT_EQ(take(match.frame(now)), 1U);
  const Bytes delayed = match.frame(match.due_at(Tick{101}));

  match.final_tick = Tick{110};
  play.take_final_view({.tick = Tick{110}, .final = true});
  play.give_final_view({EventNumber{}, Account{}}, now + 1s);
  ASSERT_TRUE(play.is_over());
  EXPECT_EQ(take(delayed), 1U);
  EXPECT_EQ(take(match.frame(now + 1s)), 2U) << "A final frame lacks nothing.";
}

TEST(MatchEvents, AGapCoversNoEventThatHasCome) {
  EventQueue queue;
  Views views(TickRate(60), 1);
  MatchEvents events;
  events.take(down::Events{false, {EventNumber{2}, EventNumber{3}, {{.number = EventNumber{2}}}}}, queue, {});
  events.take(down::EventBatch{EventNumber{5}, EventNumber{5}}, queue, {});
  std::vector<std::uint32_t> kinds;
  for (tw_event event; queue.poll(views, event);) kinds.push_back(event.kind);
  EXPECT_EQ(kinds, (std::vector<std::uint32_t>{TW_EVENT_GAP, TW_EVENT_MATCH, TW_EVENT_GAP}));
}

TEST(EventQueue, IsFullOnlyOfWhatPollWouldGive) {
  EventQueue queue;
  Views views(TickRate(60), 1);
  const Bytes payload(TW_EVENT_BYTES_MAX);
  std::size_t pushed = 0;
  for (; !queue.is_full(); ++pushed) {
    ASSERT_LT(pushed, EventQueue::kBytesMax / payload.size());
    queue.make_way_for({}, views);
    queue.push(TW_EVENT_FRAME, {}, 1);
    queue.push(TW_EVENT_MATCH, {}, 0, payload);
  }
  EXPECT_GT(pushed, 250'000U);
  std::size_t polled = 0;
  for (tw_event event; queue.poll(views, event);) ++polled;
  EXPECT_EQ(polled, pushed);
  EXPECT_FALSE(queue.is_full());
}

}  // namespace
}  // namespace tw::client::testing
