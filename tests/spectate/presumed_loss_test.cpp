// When a relay passes the homes' "presumed lost" on to its spectators. The test is both the seat and the
// homes.
#include <gtest/gtest.h>

#include "spectate/broadcast.h"
#include "tests/spectate/bare_host.h"

namespace tw::spectate {
namespace {

constexpr RelayId kSeat = BareHost::kOther;
const down::Closed kLost{down::Closed::Why::kPresumedLost};

class PresumedLoss : public testing::Test, protected BareHost {
 protected:
  enum class Seat : std::uint8_t { kSilent, kAdrift, kStreaming };

  /// The seat hands over a key, with which the replay starts.
  void start_replay() {
    const Bytes key = Key::pack({.setup = {.players = {1, GameSetup::Player{}}}},
                                {Ledger(1, 60), Bytes(sizeof(summing::State))});
    offer(static_cast<std::uint32_t>(key.size()));
    broadcast_.intake.hear(kSeat, Chunk{.part = BlobPart::of(key, 0)}, now_);
    run_for(1s, Seat::kStreaming);
    ASSERT_TRUE(broadcast_.is_live());
  }

  void run_for(Duration span, Seat seat) {
    for (const Instant end = now_ + span; now_ < end; now_ += 50ms) {
      if (seat == Seat::kStreaming) {
        const Bytes record = encode(ByteView{});
        broadcast_.intake.hear(kSeat, Reel{newest_, record}, now_);
        newest_ = newest_ + 1;
        offer(0);
      }
      if (seat == Seat::kAdrift) offer(0, true);
      broadcast_.tend(now_, kNever);
      if (std::exchange(asked_, false) && homes_answer_) broadcast_.hear_homes(kLost, now_);
      closed_ |= broadcast_.end_for({}, {}, now_) != nullptr;
    }
  }

  Mail mail_{*this};
  Broadcast broadcast_{*this, mail_, {.delay_s = 10}};
  bool homes_answer_ = true;
  bool closed_ = false;

 private:
  void offer(std::uint32_t key_bytes, bool adrift = false) {
    broadcast_.intake.hear(
        kSeat,
        Offer{.seated = true, .adrift = adrift, .newest = newest_, .key_bytes = key_bytes, .seats = {kSeat}},
        now_);
  }

  void seek(const MatchId& /*match*/) override { asked_ = true; }

  LogIndex newest_;
  bool asked_ = false;
};

TEST_F(PresumedLoss, IsPassedOnOnceItIsAsOldAsTheDelay) {
  start_replay();
  run_for(10s, Seat::kSilent);
  EXPECT_FALSE(closed_);
  run_for(2s, Seat::kSilent);
  EXPECT_TRUE(closed_);
}

/// A client of 0.4 or earlier remembers only the sources that it was last told.
TEST_F(PresumedLoss, LeavesTheSilentSeatAmongTheSourcesThatAreNamed) {
  start_replay();
  run_for(10s, Seat::kSilent);
  EXPECT_EQ(broadcast_.programme({}, now_).sources, std::vector{kSeat});
}

TEST_F(PresumedLoss, IsPassedOnThoughALoneSeatStillAnswers) {
  start_replay();
  run_for(12s, Seat::kAdrift);
  EXPECT_TRUE(closed_);
}

TEST_F(PresumedLoss, IsForgottenWhenTheStreamGoesOn) {
  start_replay();
  run_for(5s, Seat::kSilent);
  homes_answer_ = false;
  run_for(20s, Seat::kStreaming);
  run_for(5s, Seat::kSilent);
  EXPECT_FALSE(closed_);
}

TEST_F(PresumedLoss, IsForgottenThoughItComesAfterTheStreamHasGoneOn) {
  start_replay();
  homes_answer_ = false;
  broadcast_.hear_homes(kLost, now_);
  run_for(20s, Seat::kStreaming);
  run_for(5s, Seat::kSilent);
  EXPECT_FALSE(closed_);
}

}  // namespace
}  // namespace tw::spectate
