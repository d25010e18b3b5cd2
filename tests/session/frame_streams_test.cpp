#include "session/frame_streams.h"

#include <gmock/gmock.h>

#include "tests/match/summing_game.h"

namespace tw {
namespace {

/// One player's frames, at 60 Hz.
class Streams : public testing::Test {
 protected:
  /// Makes the next frame, and sends it if the player's path has room.
  std::optional<FrameBodies::Shape> frame(std::optional<Tick> corrected_from = {}, bool has_room = true) {
    const Tick head = bodies_.head() + 1 + std::exchange(gated_ticks, 0);
    const Instant now = clock_.due(head);
    streams.keep_views();
    bodies_.begin(head, corrected_from);
    streams.begin_frame({head});
    const std::optional<FrameBodies::Shape> shape = streams.plan(0, {head}, now, has_room);
    if (shape) streams.sent(0, *shape, 50, 100, now);
    return shape;
  }

  void ask_for_stride(std::uint8_t stride) {
    streams.take_report(0, {.stride = stride}, clock_.due(bodies_.head()));
  }

  std::int64_t gated_ticks = 0;  ///< Before the next frame, which have no frames of their own.

 private:
  MatchClock clock_{Instant{1h}, 60};
  Replica replica_{Ledger(1, 60), Bytes(sizeof(summing::State))};
  Referee referee_{summing::game(), replica_, Referee::Succession::kOrderly, clock_, clock_.origin};
  FrameBodies::Scratch scratch_;
  FrameBodies bodies_{referee_, {.players = {{}}}, Epoch{1}, scratch_};
  std::array<Row, 1> rows_;

 protected:
  FrameStreams streams{bodies_, rows_, 60};
};

TEST_F(Streams, AClientThatLeavesADeadPathIsToldOfCorrectionsInTheFramesThatItWasNotSent) {
  for (int head = 1; head <= 10; ++head) ASSERT_TRUE(frame());
  ASSERT_FALSE(frame(Tick{6}, false));
  streams.start_over(0);
  EXPECT_EQ(frame().value().corrected_ticks, 5);
}

TEST_F(Streams, ANewClientIsToldOfNone) {
  for (int head = 1; head <= 10; ++head) ASSERT_TRUE(frame());
  ASSERT_FALSE(frame(Tick{6}, false));
  streams.restart(0);
  EXPECT_LE(frame().value().corrected_ticks, 1);
}

TEST_F(Streams, TicksThatTheGateHeldBackCountTowardsAStride) {
  ASSERT_TRUE(frame());
  ask_for_stride(2);
  EXPECT_FALSE(frame());
  EXPECT_TRUE(frame());
  gated_ticks = 1;
  EXPECT_TRUE(frame());
  EXPECT_FALSE(frame());
}

}  // namespace
}  // namespace tw
