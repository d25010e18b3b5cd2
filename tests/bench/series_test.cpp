#include "lab/bench/series.h"

#include <gtest/gtest.h>

namespace tw::bench {
namespace {

Measurement run(double matches_per_core, bool held = true) {
  return {.matches_per_core = matches_per_core, .held = held};
}

TEST(Series, TheFirstRunOnlySizesTheLoad) {
  Series series(1000);
  EXPECT_FALSE(series.add(run(204)));
  EXPECT_EQ(series.median(), std::nullopt);
  EXPECT_EQ(series.matches(), 120U);
}

TEST(Series, ARunThatMissedNeverCountsAndTheLoadStaysBelowIt) {
  Series series(1000);
  series.add(run(200));
  EXPECT_FALSE(series.add(run(900, false)));
  EXPECT_EQ(series.median(), std::nullopt);
  for (const double figure : {210, 190, 400}) {
    EXPECT_EQ(series.matches(), 90U);
    EXPECT_TRUE(series.add(run(figure)));
  }
  EXPECT_EQ(series.median(), 210);
  EXPECT_EQ(series.runs().size(), 5U);
}

TEST(Series, TheLoadStaysWithinItsBounds) {
  Series series(22);
  EXPECT_EQ(series.matches(), 20U);
  for (int miss = 0; miss < 10; ++miss) series.add(run(1000, false));
  EXPECT_EQ(series.matches(), Series::kMatchesMin);
}

}  // namespace
}  // namespace tw::bench
