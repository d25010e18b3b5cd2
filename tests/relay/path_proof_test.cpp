#include "relay/path_proof.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <random>

namespace tw {
namespace {

/// Six peers, whose answers take `lag` whole rounds to come.
class ProofOfAPath : public ::testing::Test {
 protected:
  using Way = PathProof::Way;

  ProofOfAPath() {
    for (std::uint8_t host = 1; host <= 6; ++host) peers.push_back(Address::from_v4({192, 0, 2, host}, 7001));
    proof.set_peers(peers);
  }

  /// How many rounds pass before its trust is as given, or `most` if it never is.
  unsigned rounds_until(bool trusted, unsigned most = kLong) {
    unsigned rounds = 0;
    for (; rounds < most && proof.is_trusted() != trusted; ++rounds) {
      for (flying.push_back(proof.next_round(diverted)); flying.size() > lag; flying.pop_front()) {
        const auto [peer, pings] = flying.front();
        for (unsigned ping = 0; ping < pings * PathProof::kWays; ++ping) {
          const auto way = static_cast<Way>(ping % PathProof::kWays);
          if (answers(way, peer)) proof.hear(way, peer);
        }
      }
      if (overflows) proof.excuse_round();
    }
    return rounds;
  }

  void break_way(Way broken) {
    answers = [broken](Way way, const Address&) { return way != broken; };
  }
  void mend() { break_way(PathProof::kWays); }

  static constexpr unsigned kLong = 5000;
  std::vector<Address> peers;
  PathProof proof;
  std::function<bool(Way, const Address&)> answers = [](Way, const Address&) { return true; };
  std::deque<PathProof::Round> flying;
  std::size_t lag = 0;
  bool diverted = true;
  bool overflows = false;
};

TEST_F(ProofOfAPath, ABreakOfEitherWayEndsTrustWithinFourRoundsAndEachReturnTakesLonger) {
  EXPECT_EQ(rounds_until(true), 9U);
  for (const auto& [way, wait] : {std::pair{PathProof::kAsMessage, 64U}, {PathProof::kAsFrame, 512U}}) {
    break_way(way);
    EXPECT_LE(rounds_until(false), 4U);
    EXPECT_EQ(rounds_until(true), kLong);
    EXPECT_TRUE(proof.unreached());
    mend();
    EXPECT_NEAR(rounds_until(true), wait, 3);
    EXPECT_FALSE(proof.unreached());
  }
}

TEST_F(ProofOfAPath, PeersFartherThanARoundStillDecide) {
  lag = 2;
  EXPECT_LT(rounds_until(true), 12U);
  break_way(PathProof::kAsMessage);
  EXPECT_LT(rounds_until(false), 12U);
}

TEST_F(ProofOfAPath, OnePeerThatOnlySocketsReachIsEnoughToWithholdTrust) {
  answers = [&](Way way, const Address& peer) { return way == PathProof::kWitness || peer != peers.back(); };
  EXPECT_EQ(rounds_until(true), kLong);
  EXPECT_EQ(proof.unreached(), peers.back());
}

TEST_F(ProofOfAPath, IsLostWhenNoPeerAnswersAtAllThoughTheyAreUp) {
  ASSERT_LT(rounds_until(true), kLong);
  answers = [](Way, const Address&) { return false; };
  EXPECT_LE(rounds_until(false), 9U);
}

TEST_F(ProofOfAPath, IsLostWhenPlayersGoOnHearingNothing) {
  ASSERT_LT(rounds_until(true), kLong);
  const Address player = Address::from_v4({198, 51, 100, 1}, 1);
  for (int round = 0; round <= 15; ++round) {
    EXPECT_EQ(rounds_until(false, 1), 1U);
    proof.hear_of_players(round == 7 ? std::nullopt : std::optional(player));
  }
  EXPECT_FALSE(proof.is_trusted());
  EXPECT_EQ(proof.unreached(), player);
}

TEST_F(ProofOfAPath, AnswersByAnotherInterfaceProveNothing) {
  diverted = false;
  EXPECT_EQ(rounds_until(true), kLong);
  EXPECT_FALSE(proof.unreached());
}

TEST_F(ProofOfAPath, SilenceLossAndOverloadAreNotItsFault) {
  ASSERT_LT(rounds_until(true), kLong);
  std::mt19937 random(1);
  for (const unsigned lost_percent : {5, 36}) {
    answers = [&](Way, const Address&) { return random() % 100 >= lost_percent; };
    EXPECT_EQ(rounds_until(false, 100'000), 100'000U) << lost_percent;
  }
  answers = [&](Way, const Address& peer) { return peer == peers.front(); };
  EXPECT_EQ(rounds_until(false), kLong);
  proof.set_peers({});
  EXPECT_EQ(rounds_until(false), kLong);
  proof.set_peers(peers);
  overflows = true;
  break_way(PathProof::kAsMessage);
  EXPECT_EQ(rounds_until(false), kLong);
}

}  // namespace
}  // namespace tw
