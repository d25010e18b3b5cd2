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
    const Tick head = bodies_.head() + 1;
    const Instant now = clock_.due(head);
    streams.keep_views();
    bodies_.begin(head, corrected_from);
    streams.note_corrections();
    const std::optional<FrameBodies::Shape> shape = streams.plan(0, {head}, now, has_room);
    if (shape) streams.sent(0, *shape, 100, now);
    return shape;
  }

 private:
  MatchClock clock_{Instant{1h}, 60};
  Replica replica_{Ledger(1, 60), Bytes(sizeof(summing::State))};
  Referee referee_{summing::game(), replica_, Referee::Succession::kOrderly, clock_, clock_.origin};
  FrameBodies::Scratch scratch_;
  FrameBodies bodies_{referee_, {.players = {{}}}, Epoch{1}, scratch_};

 protected:
  FrameStreams streams{bodies_, 1, 60};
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

}  // namespace
}  // namespace tw
