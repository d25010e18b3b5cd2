// The forms in which ticks and marks reach an executor.
#include "game/calls.h"

#include <gtest/gtest.h>

#include <random>

#include "state/state_hash.h"

namespace tw {
namespace {

TEST(WrittenTicks, KeepInputsOfEverySizeAndNothingPastTheirEnds) {
  std::vector<tw_input> given;
  std::vector<tw_input> wanted;
  for (std::uint8_t size = 0; size <= TW_INPUT_BYTES_MAX; ++size) {
    const tw_input head{.seq = 1000U * size, .late_ticks = 3, .player = 7, .size = size};
    std::ranges::fill(given.emplace_back(head).bytes, size);
    std::fill_n(wanted.emplace_back(head).bytes, size, size);
  }
  Encoder encoder;
  const ByteView written =
      write_tick({.input_count = static_cast<std::uint32_t>(given.size()), .inputs = given.data()}, encoder);
  TickReader reader;
  for (std::size_t size = 0; size < written.size(); ++size) EXPECT_FALSE(reader.read(written.first(size)));
  const tw_tick tick = reader.read(written).value();
  ASSERT_EQ(tick.input_count, wanted.size());
  EXPECT_EQ(std::memcmp(tick.inputs, wanted.data(), std::span(wanted).size_bytes()), 0);
}

TEST(Marks, OfAnyValueAreFoundInMapsOfEveryLength) {
  std::mt19937 dice(1);
  for (std::size_t length = 0; length < 200; ++length) {
    Bytes marks(length);
    std::vector<std::size_t> wanted;
    for (std::size_t block = 0; block < length; ++block) {
      if (dice() % 3 == 0) marks[wanted.emplace_back(block)] = static_cast<std::uint8_t>(1 + dice() % 255);
    }
    std::vector<std::size_t> found;
    for_each_marked(marks, [&](std::size_t block) { found.push_back(block); });
    EXPECT_EQ(found, wanted);
  }
}

}  // namespace
}  // namespace tw
