#include "protocol/unlinked.h"

#include <gtest/gtest.h>

namespace tw {
namespace {

constexpr Secret kUnlinkedKey{7};
constexpr Hello kUnlinkedSender{MatchId{{1}}, 3, ConnectionId{9}};

TEST(Unlinked, OpensOnlyWholeAndUnderItsOwnKey) {
  const Bytes payload{2, 4, 6};
  const Bytes datagram = write_unlinked(kUnlinkedSender, payload, kUnlinkedKey);
  EXPECT_EQ(datagram.size(), UnlinkedHeader::datagram_bytes(payload.size()));
  EXPECT_EQ(open_unlinked(datagram, kUnlinkedKey), payload);
  EXPECT_FALSE(open_unlinked(datagram, Secret{8}));
  for (std::size_t at = 0; at < datagram.size(); ++at) {
    Bytes changed = datagram;
    changed[at] ^= 1;
    EXPECT_FALSE(open_unlinked(changed, kUnlinkedKey)) << at;
    EXPECT_FALSE(open_unlinked(ByteView{datagram}.first(at), kUnlinkedKey)) << at;
  }
}

TEST(Unlinked, OtherMessagesOfOneConnectionHaveOtherNonces) {
  const auto number_of_message = [](std::uint8_t byte) {
    return UnlinkedHeader::peek(write_unlinked(kUnlinkedSender, Bytes{byte}, kUnlinkedKey)).value().number;
  };
  EXPECT_NE(number_of_message(1), number_of_message(2));
}

}  // namespace
}  // namespace tw
