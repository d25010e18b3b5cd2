// Seeded lives of small meshes. `mesh_scale churn` runs more, and tells a seed's story.
#include "lab/mock_mesh/churn.h"

#include <gmock/gmock.h>

namespace tw::test {
namespace {

TEST(Churn, LosesNoResultAndGivesNoWrongAnswer) {
  lab::ChurnReport all;
  for (const std::uint64_t seed : {1, 2, 3, 4, 5, 6}) {
    const lab::ChurnReport got = lab::run_churn(seed);
    EXPECT_THAT(got.faults, testing::IsEmpty()) << "seed " << seed;
    all.add_counts(got);
  }
  EXPECT_GT(all.drains, 100U);
  EXPECT_GT(all.edits, 4U);
  EXPECT_GT(all.saved_on_stand_ins, 50U);
  EXPECT_GT(all.expired, 100U);
}

TEST(Churn, GivesNoKeyASecondMatch) {
  const lab::ChurnReport got = lab::run_churn(1, true);
  EXPECT_THAT(got.faults, testing::IsEmpty());
  EXPECT_GT(got.repeats, 100U);
}

}  // namespace
}  // namespace tw::test
