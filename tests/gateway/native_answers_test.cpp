// The client library, against a mock in a gateway's place. All are of F945.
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

class MockGateway {
 public:
  /// Answers a client's request with 101 and these fields, in which {0} is the right key, and then `frames`.
  MockGateway(std::string_view fields, std::string_view frames) {
    const net::Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    auto local = net::SocketAddress::of(Address::from_v4({127, 0, 0, 1}, 0));
    socklen_t size = local.size();
    net::checked(bind(listener.get(), &local.any, size), "bind");
    net::checked(listen(listener.get(), 1), "listen");
    getsockname(listener.get(), &local.any, &size);
    channel_ =
        client::standard_dialer().dial("ws://" + local.address().to_string(), client::Carrier::kWebSocket);
    run_until([&] {
      if (socket_.get() < 0)
        socket_ = net::Descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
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

}  // namespace
}  // namespace tw::gateway
