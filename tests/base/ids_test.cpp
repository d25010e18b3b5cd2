#include "base/ids.h"

#include <gtest/gtest.h>

namespace tw {
namespace {

static_assert(!std::equality_comparable_with<Tick, Epoch>);

TEST(Ordinal, GoingBackStopsAtZero) {
  EXPECT_EQ(Tick{9} - 4, Tick{5});
  EXPECT_EQ(Tick{9} - 10, Tick{0});
  EXPECT_EQ(Tick{9} - -1, Tick{10});
}

TEST(Ordinal, ADistanceIsSignedAndExactOverTheWholeRange) {
  EXPECT_EQ(Tick{0xffffffff} - Tick{0}, 0xffffffffLL);
  EXPECT_EQ(Tick{0} - Tick{0xffffffff}, -0xffffffffLL);
}

}  // namespace
}  // namespace tw
