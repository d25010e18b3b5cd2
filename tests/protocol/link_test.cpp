#include "protocol/link.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/base/dice.h"

namespace tw {
namespace {

constexpr Secret kKey{1};
constexpr Hello kHello{.match = {{2}}, .player = 3, .connection = ConnectionId{4}, .tag = 5, .nonce = {6}};
constexpr Welcome kWelcome{.tag = 5, .handle = 0xfffffffe, .nonce = {7}};

TEST(Handshake, AHelloProvesTheKeyWithoutShowingIt) {
  const Secret key = derive(kKey, "test");
  const Bytes hello = write_hello(kHello, key);
  EXPECT_EQ(encode(peek_hello(hello).value()), encode(kHello));
  EXPECT_TRUE(hello_is_authentic(hello, key));
  EXPECT_FALSE(hello_is_authentic(hello, kKey));
  EXPECT_EQ(text_of(hello).find(text_of(key).substr(0, 8)), std::string_view::npos);
  for_each_damaged(hello, [&](const Bytes& damaged) { EXPECT_FALSE(hello_is_authentic(damaged, key)); });
}

TEST(Handshake, AWelcomeAnswersOnlyItsOwnHello) {
  const Bytes welcome = write_welcome(kWelcome, kHello, kKey);
  EXPECT_EQ(encode(read_welcome(welcome, kHello, kKey).value()), encode(kWelcome));
  Hello later = kHello;
  ++later.nonce[15];
  EXPECT_FALSE(read_welcome(welcome, later, kKey));
  EXPECT_FALSE(read_welcome(welcome, kHello, Secret{2}));
  EXPECT_FALSE(peek_hello(welcome));
  for_each_damaged(welcome, [](const Bytes& damaged) { EXPECT_FALSE(read_welcome(damaged, kHello, kKey)); });
}

TEST(Handshake, AnUnprovenAddressGetsLessThanItSent) {
  EXPECT_LT(write_welcome(kWelcome, kHello, kKey).size(), write_hello({}, kKey).size());
}

TEST(Handshake, AFreshNonceFromEitherEndGivesFreshKeysInBothDirections) {
  std::set<Secret> keys;
  Hello hello = kHello;
  Welcome welcome = kWelcome;
  for (hello.nonce[15] = 0; hello.nonce[15] < 3; ++hello.nonce[15]) {
    for (welcome.nonce[15] = 0; welcome.nonce[15] < 3; ++welcome.nonce[15]) {
      keys.insert({up_key(kKey, hello, welcome), down_key(kKey, hello, welcome)});
    }
  }
  EXPECT_EQ(keys.size(), 18U);
}

TEST(LinkHeader, NamesTheLinkAndTheNumberAndIsAuthenticated) {
  Sealer sealer(kKey);
  Bytes datagram;
  for (int count = 0; count < 258; ++count) {
    datagram.assign(UpHeader::datagram_bytes(3), 9);
    UpHeader::seal(0x0a0b0c0d, sealer, datagram);
  }
  EXPECT_EQ(to_hex(ByteView{datagram}.first(UpHeader::kBytes)), "120d0c0b0a01010000");
  EXPECT_FALSE(DownHeader::peek(datagram));

  Opener opener(kKey);
  const auto open = [&](Bytes& bytes) {
    const std::optional<UpHeader> header = UpHeader::peek(bytes);
    return header ? opener.open(header->number, bytes, UpHeader::kBytes) : std::nullopt;
  };
  for_each_damaged(datagram, [&](Bytes& damaged) { EXPECT_FALSE(open(damaged)); });
  EXPECT_EQ(UpHeader::peek(datagram).value().link, 0x0a0b0c0dU);
  EXPECT_EQ(copy_of(open(datagram).value()), Bytes(3, 9));
}

}  // namespace
}  // namespace tw
