#include "control/peers/divergences.h"

#include <gtest/gtest.h>

namespace tw::control {
namespace {

TEST(Divergences, KeepTheNewestThatFitAndEachMatchsFirst) {
  Divergences kept;
  const auto add = [&](std::uint8_t match, std::uint8_t content) {
    const Bytes state(TW_STATE_BYTES_MAX, content);
    kept.add({MatchId{{match}}, {}, state, state});
  };
  for (const int match : {1, 2, 3}) add(static_cast<std::uint8_t>(match), 7);
  add(3, 8);
  EXPECT_FALSE(kept.page(MatchId{{1}}, 0));
  EXPECT_EQ(kept.page(MatchId{{3}}, TW_STATE_BYTES_MAX - 1).value().standby, Bytes{7});
  EXPECT_TRUE(kept.page(MatchId{{2}}, TW_STATE_BYTES_MAX + 1).value().standby.empty());
}

}  // namespace
}  // namespace tw::control
