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

}  // namespace
}  // namespace tw::client::testing
