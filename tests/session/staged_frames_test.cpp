#include <gtest/gtest.h>

#include "protocol/down.h"
#include "session/links.h"

namespace tw {
namespace {

class StagedFrames : public testing::Test, Outlet {
 protected:
  StagedFrames() {
    links.welcome(kHello, {}, 0, {}, nullptr, open, Instant{1h});
    open[0]->proven = true;
    sent_.clear();
  }

  /// What has left, each datagram in the order of its number.
  std::vector<Bytes> opened() {
    std::vector<Bytes> messages;
    for (Bytes& datagram : sent_) {
      const std::uint32_t number = DownHeader::peek(datagram).value().number;
      EXPECT_EQ(number, messages.size());
      const ByteView message = opener.open(number, datagram, DownHeader::kBytes).value();
      messages.emplace_back(message.begin(), message.end());
    }
    return messages;
  }
  void take_key() { opener = Opener(down_key({}, kHello, {kHello.tag, open[0]->handle, open[0]->nonce})); }

  static constexpr Hello kHello{.connection = ConnectionId{1}};
  Links links{{}, *this};
  std::vector<Link*> open;
  Opener opener{Secret{}};

 private:
  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    return sent_.emplace_back(size);
  }

  std::vector<Bytes> sent_;
};

TEST_F(StagedFrames, LeaveWholeAndInOrderAmongOtherMessagesHoweverMany) {
  take_key();
  std::vector<Bytes> expected;
  for (std::uint8_t turn = 0; turn < 100; ++turn) {
    const Bytes shared = turn % 40 == 39 ? encode(down::Message{down::Echo{turn}})
                                         : Bytes(DownHeader::kPayloadBytesMax - 1 - turn);
    ByteView body = shared;
    ByteView tail{&turn, 1};
    links.send_soon(*open[0], body, tail, kNever);
    expected.push_back(encode(Rest{body}, Rest{tail}));
  }
  links.finish();
  EXPECT_EQ(opened(), expected);
}

TEST_F(StagedFrames, LeaveBeforeTheirLinkCloses) {
  take_key();
  const Bytes frame(10);
  links.send_soon(*open[0], frame, {}, kNever);
  links.close(*open[0], open);
  EXPECT_EQ(opened(), std::vector<Bytes>(1, frame));
}

}  // namespace
}  // namespace tw
