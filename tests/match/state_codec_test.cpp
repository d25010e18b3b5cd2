#include "match/state_codec.h"

#include <gmock/gmock.h>

#include <random>

namespace tw {
namespace {

Bytes random_bytes(std::mt19937& dice, std::size_t size) {
  Bytes bytes(size);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(dice());
  return bytes;
}

TEST(StateCodec, CarriesAStateOfAnySizeFromOneVersionToTheNextAndBack) {
  std::mt19937 dice(1);
  StateCodec sender;
  StateCodec receiver;
  for (const std::size_t size : {1, 3, 63, 64, 65, 130, 5001}) {
    Bytes state = random_bytes(dice, size);
    Bytes base;
    Bytes received(size);
    for (int round = 0; round < 20; ++round) {
      const Bytes header = random_bytes(dice, dice() % 40);
      const auto contents = receiver.unpack(sender.pack(header, base, state), size);
      ASSERT_TRUE(contents);
      EXPECT_THAT(header, testing::ElementsAreArray(contents->header));
      const Bytes before = received;
      contents->delta.apply(received);
      contents->delta.apply(received);
      EXPECT_EQ(received, before);
      contents->delta.apply(received);
      EXPECT_EQ(received, state);
      EXPECT_EQ(base, state);
      for (auto changes = dice() % 9; changes > 0; --changes) ++state[dice() % size];
    }
  }
}

TEST(StateCodec, ItsSizeFollowsWhatChanged) {
  std::mt19937 dice(2);
  Bytes state = random_bytes(dice, 1 << 20);
  Bytes base = state;
  for (int change = 0; change < 10; ++change) ++state[dice() % state.size()];
  EXPECT_LT(StateCodec().pack({}, base, state).size(), 150);
}

TEST(StateCodec, RefusesAFrameThatIsCutShortOrForALargerState) {
  std::mt19937 dice(3);
  Bytes base;
  StateCodec sender;
  const ByteView frame = sender.pack({}, base, random_bytes(dice, 1000));
  StateCodec receiver;
  EXPECT_FALSE(receiver.unpack(frame, 900));
  for (std::size_t size = 0; size < frame.size(); ++size)
    EXPECT_FALSE(receiver.unpack(frame.first(size), 1000));
}

}  // namespace
}  // namespace tw
