#include "lab/shaping/delay_line.h"

#include <gtest/gtest.h>

#include "lab/shaping/dice.h"

namespace tw::lab {
namespace {

TEST(DelayLine, ReleasesEachPacketOnceWithinHalfASlotHoweverFarOff) {
  constexpr Instant kStart{100s};
  DelayLine<int> line(kStart);
  Dice dice(1);
  for (int packet = 0; packet < 5000; ++packet) {
    ASSERT_TRUE(line.push(kStart + dice.between(0s, 3s), packet, bytes_of(std::to_string(packet))));
  }
  std::vector<int> releases(5000);
  for (Instant now = kStart; now <= kStart + 3s; now = line.next_release()) {
    line.release(now, [&](Instant due, int packet, ByteView bytes) {
      EXPECT_LE(std::chrono::abs(due - now), kSlot / 2);
      EXPECT_EQ(text_of(bytes), std::to_string(packet));
      ++releases[packet];
    });
  }
  EXPECT_EQ(releases, std::vector<int>(5000, 1));
}

TEST(DelayLine, WhatIsOverdueLeavesWithTheNextSlot) {
  DelayLine<int> line(Instant{100s});
  line.push(Instant{1s}, 7);
  int released = 0;
  line.release(Instant{100s}, [&](Instant, int label, ByteView) { released = label; });
  EXPECT_EQ(released, 7);
}

}  // namespace
}  // namespace tw::lab
