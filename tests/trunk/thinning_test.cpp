#include "shard/load/thinning.h"

#include <gtest/gtest.h>

namespace tw {
namespace {

/// The share of its frames that each match keeps, over many rounds.
std::vector<double> kept(const std::vector<Thinning::Claim>& claims, double excess) {
  constexpr std::uint32_t kRounds = 500;
  Thinning thinning;
  thinning.reset(claims.size());
  thinning.shed(claims, excess);
  std::vector<double> shares(claims.size());
  std::vector<std::uint8_t> strides;
  for (std::uint32_t round = 0; round < kRounds; ++round) {
    thinning.assign(round, strides);
    for (std::size_t match = 0; match < claims.size(); ++match)
      shares[match] += 1.0 / strides[match] / kRounds;
  }
  return shares;
}

TEST(Thinning, MatchesThatCostAlikeLoseAlikeAndNoMoreThanIsNeeded) {
  for (const std::size_t matches : {1, 7, 100}) {
    for (const double lost : {0.0, 0.03, 0.3, 0.6, 0.8}) {
      for (const double share : kept({matches, {10, 6}}, lost * 10 * static_cast<double>(matches)))
        EXPECT_NEAR(share, 1 - lost, 0.01) << matches << " matches";
    }
  }
}

TEST(Thinning, ACostlyMatchGoesFirstAndACheapOneAmongThemNever) {
  const std::vector<Thinning::Claim> claims{{100, 3}, {100, 3}, {40, 3}, {5, 3}};
  EXPECT_NEAR(kept(claims, 100)[0], 0.5, 0.01);
  EXPECT_NEAR(kept(claims, 100)[2], 1, 1e-9);
  EXPECT_NEAR(kept(claims, 1000)[2], 1.0 / 3, 1e-9);
  EXPECT_NEAR(kept(claims, 1000)[3], 1, 1e-9);
}

}  // namespace
}  // namespace tw
