#include "group/liveness.h"

#include <gtest/gtest.h>

namespace tw {
namespace {

constexpr Duration kDistance = 10ms;
/// What leaves time to resume within a second.
constexpr Duration kSupportMax = timing::kMarginMax - 2 * kDistance;

/// A shard that hears its peer in every turn.
class Forbearance : public testing::Test {
 protected:
  void take_turns(int count, Duration each, std::uint8_t peer_stall_ms) {
    for (int turn = 0; turn < count; ++turn) {
      now_ += each;
      peer_.want(now_);
      peer_.hear(Pulse{.number = number_++, .term = {7}, .stall_ms = peer_stall_ms}, now_);
      peer_.excuse(now_);
      static_cast<void>(liveness_.review({now_, now_ - each}));
    }
  }

  Liveness liveness_{1};
  PeerHealth& peer_ = liveness_.add({RelayId{2}, 1}, kDistance);
  Instant now_{1h};
  std::uint8_t number_ = 1;
};

TEST_F(Forbearance, StarvedThreadsSupportEachOtherForSeveralOfTheirTurns) {
  take_turns(4, 200ms, 200);
  EXPECT_GT(peer_.support_length(), 1500ms);
  EXPECT_TRUE(peer_.is_starved_too());
}

TEST_F(Forbearance, EndsSoonAfterTheStarvation) {
  take_turns(4, 200ms, 200);
  take_turns(260, 1ms, 200);
  EXPECT_EQ(peer_.forbearance(), Duration{});
}

TEST_F(Forbearance, IsNotEarnedByTwoPauses) {
  take_turns(2, 1ms, 200);
  take_turns(2, 200ms, 200);
  EXPECT_LE(peer_.support_length(), kSupportMax);
}

TEST_F(Forbearance, IsEarnedByWaitsForACoreButNotByStallsBetweenSmoothSpells) {
  for (const int quick_turns : {100, 5}) {
    for (int round = 0; round < 4; ++round) {
      take_turns(quick_turns, 1ms, 200);
      take_turns(1, 200ms, 200);
    }
    EXPECT_EQ(peer_.support_length() > kSupportMax, quick_turns == 5);
  }
}

TEST_F(Forbearance, IsNotShownToAPeerThatRunsSteadily) {
  take_turns(4, 200ms, 2);
  EXPECT_LE(peer_.support_length(), kSupportMax);
  EXPECT_FALSE(peer_.is_starved_too());
}

}  // namespace
}  // namespace tw
