#include "protocol/input_coding.h"

#include <gtest/gtest.h>

#include "tests/base/dice.h"

namespace tw {
namespace {

Bytes coded(const Input& previous, const Input& input) {
  Bytes bytes;
  Writer writer(bytes);
  write_input(writer, previous, input);
  return copy_of(ByteView{bytes}.first(writer.size()));
}

bool reads(const Bytes& bytes, Input previous) {
  Reader reader(bytes);
  read_input(reader, previous);
  return reader.ok();
}

Input any_successor(Dice& dice, Input input) {
  input.stamp = dice.chance(80) ? input.stamp + 1 : Tick{dice.any<std::uint32_t>()};
  input.if_late = dice.below<IfLate>(2);
  if (dice.chance(20)) input.bytes = {.size = dice.below<std::uint8_t>(TW_INPUT_BYTES_MAX + 1)};
  std::ranges::copy(dice.bytes(dice.below(input.bytes.size + 1U)), input.bytes.data.begin());
  return input;
}

TEST(InputCoding, AnyRunComesBack) {
  Dice dice(1);
  Input written;
  Input read;
  for (int round = 0; round < 5000; ++round) {
    const Input previous = std::exchange(written, any_successor(dice, written));
    const Bytes bytes = coded(previous, written);
    ASSERT_LE(bytes.size(), kCodedInputBytesMax);
    Reader reader(bytes);
    read_input(reader, read);
    ASSERT_TRUE(reader.ok() && reader.empty());
    ASSERT_EQ(read.stamp, written.stamp);
    ASSERT_EQ(read.if_late, written.if_late);
    ASSERT_EQ(read.bytes, written.bytes);
  }
}

TEST(InputCoding, APlainInputCostsOneByteAndItsChangedPrefix) {
  const Input previous{.stamp = {7}, .bytes = {4, {1, 2, 3, 4}}};
  EXPECT_EQ(coded(previous, {.stamp = {8}, .bytes = previous.bytes}), Bytes{0});
  EXPECT_EQ(coded(previous, {.stamp = {8}, .bytes = {4, {1, 9, 3, 4}}}), (Bytes{2, 1, 9}));
}

TEST(InputCoding, TheLargestInputMeetsTheStatedBound) {
  EXPECT_EQ(coded({}, {.stamp = {0xffffffff}, .bytes = {TW_INPUT_BYTES_MAX}}).size(), kCodedInputBytesMax);
}

TEST(InputCoding, RefusesMoreBytesThanAnInputHolds) {
  const Input previous{.bytes = {2}};
  EXPECT_TRUE(reads({2, 0, 0}, previous));
  EXPECT_FALSE(reads({3, 0, 0, 0}, previous));
  constexpr std::uint8_t kInFull = 0x40;
  EXPECT_TRUE(reads(encode(kInFull, Tick{1}, Bytes(TW_INPUT_BYTES_MAX)), previous));
  EXPECT_FALSE(reads(encode(kInFull, Tick{1}, Bytes(TW_INPUT_BYTES_MAX + 1)), previous));
}

}  // namespace
}  // namespace tw
