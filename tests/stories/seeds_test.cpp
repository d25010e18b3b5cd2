#include <gmock/gmock.h>

#include <sstream>

#include "lab/sim/chaos.h"
#include "tests/base/known_bug.h"

namespace tw::sim {
namespace {

TEST(Seeds, KeepEveryPromise) {
  Tally sum;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    const RunOutcome outcome = run_seed(seed);
    EXPECT_THAT(outcome.failures, testing::IsEmpty()) << "seed " << seed;
    sum += outcome.tally;
  }
  EXPECT_GT(sum.takeovers, 10);
  EXPECT_GT(sum.arrivals, 1000);
  EXPECT_GT(sum.recordings, 10);
}

TEST(Seeds, KeepEveryPromiseWhileRelaysJoinAndVanish) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed)
    EXPECT_THAT(run_seed(seed, nullptr, seed % 4 == 0, true).failures, testing::IsEmpty()) << "seed " << seed;
}

// F385
TEST(Seeds, LetNoFrameThatWaitsOnATrunkFollowTheRelease) {
  EXPECT_THAT(run_seed(97100349, nullptr, true).failures, testing::IsEmpty());
}

TEST(Seeds, F1492LetNoQuietRelayKeepProbingLossyTrunks) {
  EXPECT_THAT(run_seed(436).failures, testing::IsEmpty());
}

TEST(Seeds, ReproduceARunToTheLastByteWhetherOrNotItIsTraced) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    std::ostringstream trace;
    const std::uint64_t fingerprint = run_seed(seed).fingerprint;
    EXPECT_NE(run_seed(seed + 1).fingerprint, fingerprint);
    EXPECT_EQ(run_seed(seed, &trace).fingerprint, fingerprint);
    EXPECT_THAT(trace.str(), testing::HasSubstr("born"));
  }
}

}  // namespace
}  // namespace tw::sim
