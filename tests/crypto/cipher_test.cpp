#include "crypto/cipher.h"

#include <gtest/gtest.h>
#include <nettle/gcm.h>

#include <cstring>
#include <set>

#include "tests/base/dice.h"

namespace tw {
namespace {

constexpr Secret kKey{1, 2, 3};
constexpr std::size_t kHeaderBytes = 5;

Bytes sealed(std::uint64_t number, const Bytes& payload = {1, 2, 3}) {
  Bytes datagram(kHeaderBytes + payload.size() + kTagBytes, 0xee);
  std::ranges::copy(payload, datagram.begin() + kHeaderBytes);
  CipherKey(kKey).seal(number, datagram, kHeaderBytes);
  return datagram;
}

bool opens(auto& opener, std::uint64_t number, Bytes datagram) {
  return opener.open(number, datagram, kHeaderBytes).has_value();
}

bool opens(auto& opener, std::uint64_t number) {
  return opens(opener, number, sealed(number));
}

TEST(Cipher, IsAes128Gcm) {
  Bytes datagram(16 + kTagBytes);  // The GCM specification's second test case: all zeros.
  Sealer(Secret{}).seal(datagram, 0);
  EXPECT_EQ(to_hex(datagram), "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf");
}

TEST(Cipher, CarriesAPayloadOfEverySize) {
  Dice dice(1);
  Opener opener(kKey);
  for (std::size_t size = 0; size <= 1200; ++size) {
    const Bytes payload = dice.bytes(size);
    Bytes datagram = sealed(size, payload);
    ASSERT_EQ(copy_of(opener.open(size, datagram, kHeaderBytes).value()), payload);
  }
}

/// Relays and players use different libraries, and this file is run with each.
TEST(Cipher, GivesTheSameBytesAsNettlesOwnInterface) {
  Dice dice(2);
  for (std::size_t size = 0; size <= 1200; ++size) {
    const Bytes payload = dice.bytes(size);
    Bytes expected(kHeaderBytes + size + kTagBytes, 0xee);
    std::array<std::uint8_t, 12> nonce{};
    std::memcpy(nonce.data(), &size, sizeof size);
    gcm_aes128_ctx context;
    gcm_aes128_set_key(&context, kKey.data());
    gcm_aes128_set_iv(&context, nonce.size(), nonce.data());
    gcm_aes128_update(&context, kHeaderBytes, expected.data());
    gcm_aes128_encrypt(&context, size, &expected[kHeaderBytes], payload.data());
    gcm_aes128_digest(&context, kTagBytes, &expected[kHeaderBytes + size]);
    ASSERT_EQ(sealed(size, payload), expected);
  }
}

TEST(Cipher, ASealerNeverRepeatsANonce) {
  Sealer sealer(kKey);
  std::set<Bytes> seen;
  for (std::uint64_t number = 0; number < 1000; ++number) {
    ASSERT_EQ(sealer.next_number(), number);
    Bytes zeros(2 * kTagBytes);
    sealer.seal(zeros, 0);
    ASSERT_TRUE(seen.insert(zeros).second);
  }
}

TEST(Cipher, EveryBitOfTheNumberIsInTheNonce) {
  Opener opener(kKey);
  for (unsigned bit = 0; bit < 64; ++bit) EXPECT_FALSE(opens(opener, std::uint64_t{1} << bit, sealed(0)));
}

TEST(Cipher, RefusesAnyDamageAndAnotherKey) {
  Opener opener(kKey);
  for_each_damaged(sealed(7), [&](const Bytes& damaged) { EXPECT_FALSE(opens(opener, 7, damaged)); });
  Opener stranger(Secret{4});
  EXPECT_FALSE(opens(stranger, 7));
}

TEST(ReplayWindow, AForgeryNeitherSpendsANumberNorMovesTheWindow) {
  Opener opener(kKey);
  EXPECT_FALSE(opens(opener, 1000, sealed(1)));
  EXPECT_EQ(opener.end(), 0U);
  EXPECT_TRUE(opens(opener, 0));
  EXPECT_TRUE(opens(opener, 1000));
}

TEST(ReplayWindow, ADuplicateIsNotDecrypted) {
  Opener opener(kKey);
  ASSERT_TRUE(opens(opener, 3));
  Bytes again = sealed(3);
  EXPECT_FALSE(opener.open(3, again, kHeaderBytes));
  EXPECT_EQ(again, sealed(3));
}

template <class T>
class EitherReplayWindow : public testing::Test {};
using Openers = testing::Types<Opener, TrunkOpener>;
TYPED_TEST_SUITE(EitherReplayWindow, Openers);

TYPED_TEST(EitherReplayWindow, AgreesWithRememberingEveryNumberAcrossEachWidthOfCounter) {
  constexpr std::uint64_t kWindow = TypeParam::kWindow;
  for (const unsigned width : {16, 24, 32, 40}) {
    Dice dice(width);
    TypeParam opener(kKey);
    std::set<std::uint64_t> accepted;
    std::uint64_t newest = (std::uint64_t{1} << width) - 2 * kWindow;
    for (int round = 0; round < 3000; ++round) {
      const std::uint64_t leap = dice.below(dice.chance(10) ? 3 * kWindow : 3);
      const std::uint64_t number = dice.chance(20) ? newest + leap : newest - dice.below(kWindow + 4);
      const bool fresh = accepted.empty() || (!accepted.contains(number) && number + kWindow > newest);
      ASSERT_EQ(opener.is_duplicate(number), !fresh) << number;
      ASSERT_EQ(opens(opener, number), fresh) << number;
      if (fresh) accepted.insert(number);
      newest = *accepted.rbegin();
      ASSERT_EQ(opener.end(), newest + 1);
    }
  }
}

}  // namespace
}  // namespace tw
