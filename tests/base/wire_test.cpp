#include "base/wire.h"

#include <gtest/gtest.h>

#include "tests/base/dice.h"

namespace tw {
namespace {

enum class Colour : std::uint8_t { kRed, kGreen, kLast = kGreen };

struct Sample {
  bool flag = false;
  std::int16_t small = 0;
  std::int64_t large = 0;
  std::uint64_t stamp = 0;
  Colour colour = Colour::kRed;
  std::array<std::uint32_t, 2> pair{};
  std::vector<std::string> names;
  std::optional<Bytes> blob;
  std::variant<std::uint8_t, std::string> either;

  bool operator==(const Sample&) const = default;
  void fields(auto& io) { io(flag, small, large, Fixed<5>(stamp), colour, pair, names, blob, either); }
};

Sample any_sample(Dice& dice) {
  Sample sample{.flag = dice.chance(50),
                .small = dice.any<std::int16_t>(),
                .large = dice.any<std::int64_t>(),
                .stamp = dice.any<std::uint64_t>() >> 24,
                .colour = dice.below<Colour>(2),
                .pair = {dice.any<std::uint32_t>(), dice.any<std::uint32_t>()}};
  sample.names.resize(dice.below(4));
  for (std::string& name : sample.names) name = text_of(dice.bytes(dice.below(200)));
  if (dice.chance(50)) sample.blob = dice.bytes(dice.below(200));
  if (dice.chance(50)) sample.either = "text";
  return sample;
}

TEST(Wire, BytesAreAsTheHeaderDescribesThem) {
  const Sample sample{true, -3, 64, 0x0102030405, Colour::kGreen, {300, 0}, {"ab"}, Bytes{9}, "c"};
  EXPECT_EQ(encode(sample),
            (Bytes{1, 5, 0x80, 1, 5, 4, 3, 2, 1, 1, 0xac, 2, 0, 1, 2, 'a', 'b', 1, 1, 9, 1, 1, 'c'}));
}

TEST(Wire, AnyMessageComesBackButNoPrefixOrExtensionOfIt) {
  Dice dice(1);
  for (int round = 0; round < 300; ++round) {
    const Sample sample = any_sample(dice);
    Bytes bytes = encode(sample);
    ASSERT_EQ(decode<Sample>(bytes), sample);
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      ASSERT_FALSE(decode<Sample>(ByteView{bytes}.first(size)));
    }
    bytes.push_back(0);
    ASSERT_FALSE(decode<Sample>(bytes));
  }
}

template <class T>
class WireInteger : public testing::Test {};
using Integers = testing::Types<std::int8_t, std::uint8_t, std::int16_t, std::uint16_t, std::int32_t,
                                std::uint32_t, std::int64_t, std::uint64_t>;
TYPED_TEST_SUITE(WireInteger, Integers);

TYPED_TEST(WireInteger, KeepsItsExtremesAndBothSidesOfEveryPowerOfTwo) {
  for (unsigned shift = 0; shift < 8 * sizeof(TypeParam); ++shift) {
    const std::uint64_t power = std::uint64_t{1} << shift;
    for (const std::uint64_t bits : {power, power - 1, ~power, ~(power - 1)}) {
      const auto value = static_cast<TypeParam>(bits);
      EXPECT_EQ(decode<TypeParam>(encode(value)), value);
    }
  }
}

TEST(Wire, RefusesAValueThatDoesNotFitItsType) {
  EXPECT_FALSE(decode<std::uint16_t>(encode(65536U)));
  EXPECT_FALSE(decode<std::int16_t>(encode(32768)));
  EXPECT_FALSE(decode<std::int16_t>(encode(-32769)));
  EXPECT_FALSE(decode<std::uint32_t>(encode(std::uint64_t{1} << 32)));
  EXPECT_FALSE(decode<Colour>(Bytes{2}));
  EXPECT_FALSE((decode<std::variant<bool, Colour>>(Bytes{2, 0})));
}

TEST(Wire, RefusesAVarintOfMoreThanTenBytes) {
  Bytes bytes(10, 0x80);
  bytes.push_back(0);
  EXPECT_FALSE(decode<std::uint64_t>(bytes));
}

TEST(Wire, RefusesACountGreaterThanTheBytesThatFollow) {
  for (const std::uint64_t count : {std::uint64_t{3}, std::uint64_t{1} << 40, ~std::uint64_t{0}}) {
    const Bytes bytes = encode(count, std::uint8_t{0}, std::uint8_t{0});
    EXPECT_FALSE(decode<std::vector<std::uint32_t>>(bytes));
    EXPECT_FALSE(decode<std::string>(bytes));
    EXPECT_FALSE(decode<ByteView>(bytes));
  }
}

TEST(Wire, EverythingReadsAsZeroAfterAnError) {
  const Bytes bytes{7, 7, 7};
  Reader reader(bytes);
  reader.require(false);
  EXPECT_EQ(reader.read<Sample>(), Sample{});
  EXPECT_TRUE(reader.empty());
  EXPECT_FALSE(reader.ok());
}

TEST(Wire, ViewsPointIntoTheInput) {
  const Bytes bytes{1, 10, 20, 30};
  ByteView counted;
  ByteView rest;
  Reader{bytes}(counted, Rest{rest});
  EXPECT_EQ(counted.data(), &bytes[1]);
  EXPECT_EQ(rest.data(), &bytes[2]);
  EXPECT_EQ(rest.size(), 2U);
}

TEST(Wire, AWriterAppendsAndABufferIsReusedWithoutMoving) {
  Bytes buffer{1};
  Writer{buffer}(std::uint8_t{2});
  EXPECT_EQ(buffer, (Bytes{1, 2}));

  const std::uint8_t* const storage = encode_into(buffer, Bytes(500)).data();
  EXPECT_EQ(encode_into(buffer, Bytes(500, 1)).data(), storage);
  EXPECT_EQ(buffer.size(), 502U);
}

}  // namespace
}  // namespace tw
