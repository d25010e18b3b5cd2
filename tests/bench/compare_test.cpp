#include "lab/bench/compare.h"

#include <gtest/gtest.h>

namespace tw::bench {
namespace {

api::Json build_at(double total, bool is_void = false, bool full = true) {
  const double part = total / 4;
  return {
      {"tick_us", {{"total", total}, {"shard", part}, {"child", part}, {"kernel", part}, {"other", part}}},
      {"void", is_void},
      {"full", full}};
}

TEST(Compare, LeavesOutOnlyRoundsThatAreVoidOrNotFull) {
  api::Json rounds = api::Json::array();
  rounds.push_back({{"old", build_at(100)}, {"new", build_at(10, true)}});
  rounds.push_back({{"old", build_at(900, false, false)}, {"new", build_at(100)}});
  EXPECT_TRUE(sum_up(rounds).is_null());
  rounds.push_back({{"old", build_at(100)}, {"new", build_at(50)}});
  rounds.push_back({{"old", build_at(100)}, {"new", build_at(100)}});
  const api::Json sum = sum_up(rounds);
  EXPECT_EQ(sum["rounds"], 2);
  EXPECT_EQ(sum["ratio"], 0.75);
  EXPECT_EQ(sum["ratio_min"], 0.5);
  EXPECT_EQ(sum["ratio_max"], 1.0);
  EXPECT_EQ(sum["new"]["tick_us"]["child"], 18.75);
}

}  // namespace
}  // namespace tw::bench
