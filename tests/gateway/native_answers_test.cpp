// The client library, against a mock in a gateway's place. Those with no id are of F945.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "client/channel.h"
#include "net/descriptor.h"
#include "net/socket_address.h"
#include "tests/base/scratch.h"
#include "websocket/framer.h"

namespace tw::gateway {
namespace {

constexpr std::string_view kSoundFields =
    "upgrade: WebSocket\r\nConnection: a, upgrade\r\nSec-WebSocket-Accept: {0} \r\n";

/// On loopback.
struct Listener {
  Listener() {
    auto local = net::SocketAddress::of(Address::from_v4({127, 0, 0, 1}, 0));
    socklen_t size = local.size();
    net::checked(bind(handle.get(), &local.any, size), "bind");
    net::checked(listen(handle.get(), 1), "listen");
    getsockname(handle.get(), &local.any, &size);
    address = local.address().to_string();
  }

  net::Descriptor handle{socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)};
  std::string address;
};

class MockGateway {
 public:
  /// Answers a client's request with 101 and these fields, in which {0} is the right key, and then `frames`.
  MockGateway(std::string_view fields, std::string_view frames) {
    const Listener listener;
    channel_ = client::standard_dialer().dial("ws://" + listener.address, client::Carrier::kWebSocket);
    run_until([&] {
      if (socket_.get() < 0)
        socket_ = net::Descriptor(accept4(listener.handle.get(), nullptr, nullptr, SOCK_NONBLOCK));
      return heard.ends_with("\r\n\r\n");
    });
    key = heard.substr(heard.find("Key: ") + 5, 24);
    heard.clear();
    const std::string answer =
        fmt::format("HTTP/1.1 101 Fine\r\n{}\r\n{}",
                    fmt::format(fmt::runtime(fields), websocket::accept_key(key)), frames);
    send(socket_.get(), answer.data(), answer.size(), MSG_NOSIGNAL);
    run_until([&] { return delivered || !channel_->failure().empty(); });
  }

  void run_until(const std::function<bool()>& is_done) {
    EXPECT_TRUE(eventually([&] {
      std::array<std::uint8_t, 1000> buffer{};
      delivered |= channel_->receive(buffer).has_value();
      const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
      heard += text_of(ByteView{buffer}.first(std::max<ssize_t>(size, 0)));
      return is_done();
    }));
  }

  std::string key;
  std::string heard;
  bool delivered = false;

 private:
  std::unique_ptr<client::Channel> channel_;
  net::Descriptor socket_;
};

TEST(NativeWebSocket, GoesOnOnlyAfterASoundAnswer) {
  const std::string sound(kSoundFields);
  for (const std::string& fields :
       {sound, sound + "Sec-WebSocket-Extensions: a\r\n", sound + "Sec-WebSocket-Protocol: a\r\n",
        sound.substr(sound.find("Connection")),
        std::string("Upgrade: websocket\r\nSec-WebSocket-Accept: {0}\r\n"),
        std::string("Upgrade: websocket\r\nConnection: Upgrade\r\nOther: {0}\r\n")})
    EXPECT_EQ(MockGateway(fields, "\x82\x01m").delivered, fields == sound) << fields;
}

TEST(NativeWebSocket, HasAKeyOfAnyBytesAndAnswersAClose) {
  MockGateway mock(kSoundFields, "\x88\x02\x03\xe8");
  EXPECT_LT(mock.key.find_first_not_of("0123456789abcdef"), 21);
  mock.run_until([&] { return mock.heard.starts_with('\x88'); });
}

TEST(NativeWebSocket, F1182OneCallReadsOnlySoMuchOfWhatTlsSkips) {
  using namespace std::string_view_literals;
  const Listener listener;
  const auto channel =
      client::standard_dialer().dial("wss://" + listener.address, client::Carrier::kWebSocket);
  std::array<std::uint8_t, 1000> buffer{};
  net::Descriptor server;
  ASSERT_TRUE(eventually([&] {
    channel->receive(buffer);
    if (server.get() < 0) server = net::Descriptor(accept(listener.handle.get(), nullptr, nullptr));
    return recv(server.get(), buffer.data(), buffer.size(), MSG_DONTWAIT) > 0;
  }));
  // Records of one HelloRequest each, and then a fatal alert.
  std::string flood;
  while (flood.size() < 24'000) flood += "\x16\x03\x03\0\x04\0\0\0\0"sv;
  flood += "\x15\x03\x03\0\x02\x02\x28"sv;
  ASSERT_EQ(send(server.get(), flood.data(), flood.size(), MSG_NOSIGNAL), flood.size());
  channel->receive(buffer);
  EXPECT_EQ(channel->failure(), "");
  EXPECT_TRUE(eventually([&] { return !channel->receive(buffer) && !channel->failure().empty(); }));
  EXPECT_TRUE(channel->failure().ends_with("alert handshake failure")) << channel->failure();
}

}  // namespace
}  // namespace tw::gateway
