// A few seeds of each kind of `tidewater-lab sim --long-faults`.
#include "lab/sim/long_faults.h"

#include <gmock/gmock.h>

namespace tw::sim {
namespace {

void expect_no_loss(LongFault kind, std::uint64_t seeds) {
  for (std::uint64_t nth = 1; nth <= seeds; ++nth) {
    const std::uint64_t seed = nth * kLongFaults + static_cast<std::uint64_t>(kind);
    EXPECT_THAT(run_long_fault(kind, seed).failures, testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(LongFaults, SeatsThatAreApartForMinutesGoOn) {
  expect_no_loss(LongFault::kSeatsApart, 12);
}

TEST(LongFaults, ASeatThatHasReturnedOutlastsItsNextCut) {
  expect_no_loss(LongFault::kReturn, 10);
}

TEST(LongFaults, AWholeMatchFailsOverBehindADeadLink) {
  expect_no_loss(LongFault::kDeadLink, 20);
}

TEST(LongFaults, FiveSeatsOutliveACrashAfterDrains) {
  expect_no_loss(LongFault::kDrains, 10);
}

TEST(LongFaults, StandbysThatCanStartNoProcessTakeOverLater) {
  expect_no_loss(LongFault::kNoChildren, 8);
}

}  // namespace
}  // namespace tw::sim
