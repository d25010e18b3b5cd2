#include "lab/bench/series.h"

#include <gtest/gtest.h>

namespace tw::bench {
namespace {

Measurement run(double matches_per_core, bool held = true) {
  return {.matches_per_core = matches_per_core, .held = held};
}

TEST(Series, TheFirstRunsOnlyClimbToTheLoad) {
  Series series(1000);
  for (const double figure : {190, 260, 400}) {
    EXPECT_TRUE(series.sizing());
    EXPECT_FALSE(series.add(run(figure)));
  }
  EXPECT_FALSE(series.sizing());
  EXPECT_EQ(series.median(), std::nullopt);
  EXPECT_EQ(series.runs()[2].matches, 180U);
}

TEST(Series, ARunThatMissedNeverCountsAndTheLoadStaysBelowIt) {
  Series series(1000);
  while (series.sizing()) series.add(run(205));
  ASSERT_EQ(series.matches(), 140U);
  EXPECT_FALSE(series.add(run(900, false)));
  EXPECT_EQ(series.median(), std::nullopt);
  for (const double figure : {210, 190, 400}) {
    EXPECT_EQ(series.matches(), 110U);
    EXPECT_TRUE(series.add(run(figure)));
  }
  EXPECT_EQ(series.median(), 210);
  EXPECT_EQ(series.runs().size(), 6U);
}

TEST(Series, AFixedLoadNeedsNoSizingAndOutlastsAMiss) {
  Series series = Series::at(80);
  EXPECT_FALSE(series.add(run(900, false)));
  EXPECT_TRUE(series.add(run(300)));
  EXPECT_EQ(series.matches(), 80U);
  EXPECT_EQ(series.median(), 300);
}

TEST(Series, TheLoadStaysWithinItsBounds) {
  Series series(22);
  EXPECT_EQ(series.matches(), 20U);
  for (int miss = 0; miss < 10; ++miss) series.add(run(1000, false));
  EXPECT_EQ(series.matches(), Series::kMatchesMin);
}

TEST(Series, AVoidRunNeitherCountsNorMovesTheLoad) {
  Series series(1000);
  while (series.sizing()) series.add(run(205));
  for (const bool held : {true, false}) {
    EXPECT_FALSE(series.add({.matches_per_core = 90, .held = held, .is_void = true}));
    EXPECT_EQ(series.matches(), 140U);
  }
  EXPECT_EQ(series.median(), std::nullopt);
}

}  // namespace
}  // namespace tw::bench
