#include "crypto/keys.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/base/dice.h"

namespace tw {
namespace {

TEST(Derive, IsKeyedBlake2bOfTheEncodedPurposeAndContext) {
  EXPECT_EQ(to_hex(derive(Secret{1}, "up", 300U)),
            "30282270a62495eacbab56ee6bd0aa389d20b69b2c853717b96e2dce8924e199");
}

TEST(Derive, DiffersByParentPurposeAndContext) {
  const std::set<Secret> secrets{derive(Secret{1}, "ab"), derive(Secret{2}, "ab"), derive(Secret{1}, "a"),
                                 derive(Secret{1}, "a", 'b'), derive(Secret{1}, "a", 'c')};
  EXPECT_EQ(secrets.size(), 5U);
}

TEST(Secrets, AreFreshAndComparedInFull) {
  const Bytes secret = copy_of(fresh_secret());
  EXPECT_NE(secret, copy_of(fresh_secret()));
  EXPECT_TRUE(secrets_equal(secret, secret));
  for_each_damaged(secret, [&](const Bytes& other) { EXPECT_FALSE(secrets_equal(secret, other)); });
}

TEST(Random, RepeatsForOneSeedAndNeverOtherwise) {
  Random first(Secret{1});
  Random again(Secret{1});
  Random other(Secret{2});
  std::set<std::uint64_t> draws;
  for (int round = 0; round < 500; ++round) {
    const std::uint64_t draw = first();
    ASSERT_EQ(again(), draw);
    draws.insert({draw, other()});
  }
  EXPECT_EQ(draws.size(), 1000U);
}

TEST(Text, BytesOfEveryLengthComeBack) {
  Dice dice(1);
  for (std::size_t size = 0; size < 100; ++size) {
    const Bytes bytes = dice.bytes(size);
    EXPECT_EQ(from_hex(to_hex(bytes)), bytes);
    EXPECT_EQ(from_base64(to_base64(bytes)), bytes);
  }
}

TEST(Text, Base64IsSafeInAUrlAndMayBeWrapped) {
  EXPECT_EQ(to_base64(Bytes{0xfb, 0xff}), "-_8");
  EXPECT_EQ(from_base64(" -_\r\n8\t\n"), (Bytes{0xfb, 0xff}));
  for (const char* text : {"+/8", "-_8=", "A", "\"-_8\""}) EXPECT_FALSE(from_base64(text)) << text;
}

TEST(Text, AMatchIdIsExactly32HexDigitsInEitherCase) {
  const MatchId id{{0xab, 0xcd}};
  const std::string zeros(28, '0');
  EXPECT_EQ(to_string(id), "abcd" + zeros);
  EXPECT_EQ(parse_match_id("ABcd" + zeros), id);
  for (const char* start : {"", "ab", "abc", "abcde", "abcdef", "abcx", "ab  "}) {
    EXPECT_FALSE(parse_match_id(start + zeros)) << start;
  }
}

}  // namespace
}  // namespace tw
