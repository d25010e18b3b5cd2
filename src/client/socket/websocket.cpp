// A channel to a gateway, over WebSocket.
#include <deque>

#include "client/channel.h"
#include "client/socket/tls.h"
#include "protocol/tunnel.h"
#include "websocket/fields.h"
#include "websocket/framer.h"

namespace tw::client {
namespace {

constexpr std::size_t kAnswerBytesMax = 8192;

struct GatewayUrl {
  explicit GatewayUrl(const std::string& url)
      : is_secure(url.starts_with("wss:")),
        authority(url.substr(url.rfind('/') + 1)),
        host(authority.substr(0, authority.rfind(':'))),
        port(authority.substr(authority.rfind(':') + 1)) {
    std::erase_if(host, [](char letter) { return letter == '[' || letter == ']'; });
  }

  bool is_secure;
  std::string authority;
  std::string host;
  std::string port;
};

bool accepts(std::string_view head, const std::string& accept_key) {
  websocket::Fields fields;
  for (std::size_t start = 0; (start = head.rfind("\r\n")) != std::string_view::npos;
       head = head.substr(0, start)) {
    const std::string_view line = head.substr(start + 2);
    fields.add(line.substr(0, line.find(':')), line.substr(line.find(':') + 1));
  }
  return head.starts_with("HTTP/1.1 101") && fields.upgrade() &&
         fields["sec-websocket-accept"] == accept_key && fields["sec-websocket-extensions"].empty() &&
         fields["sec-websocket-protocol"].empty();
}

class WebSocket final : public Channel {
 public:
  WebSocket(const GatewayUrl& url, Names& names) : tcp_(names.look_up(url.host, url.port)) {
    if (url.is_secure) tls_.emplace(tcp_, url.host);
    const std::string key = websocket::fresh_key();
    accept_key_ = websocket::accept_key(key);
    unsent_ =
        "GET " + std::string(tunnel::kPath) + " HTTP/1.1\r\nHost: " + url.authority +
        "\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: " +
        key + "\r\n\r\n";
  }

  void send(ByteView message) override {
    if (!flush() || !upgraded_) return;
    framer_.write(message);
    flush();
  }

  std::optional<Socket::Arrival> receive(ByteSpan buffer) override {
    std::array<std::uint8_t, 4096> bytes;
    // A peer that sends only what is no message must not hold up the game.
    for (int reads = 0; reads < 8 && messages_.empty() && flush(); ++reads) {
      const ByteView text = ByteView{bytes}.first(tls_ ? tls_->read(bytes) : tcp_.read(bytes));
      if (text.empty()) break;
      if (framer_.read(upgraded_ ? text : take_answer(text))) continue;
      flush();  // Our own Close.
      failure_ = "the connection was closed";
    }
    if (messages_.empty()) return std::nullopt;
    const std::size_t size = std::min(messages_.front().size(), buffer.size());
    copy_bytes(ByteView{messages_.front()}.first(size), buffer.data());
    messages_.pop_front();
    return {{static_cast<std::uint32_t>(size)}};
  }

  [[nodiscard]] std::string failure() const override {
    if (!failure_.empty()) return failure_;
    return tls_ && tcp_.failure().empty() ? tls_->failure() : tcp_.failure();
  }
  [[nodiscard]] bool is_looking_up() const override { return tcp_.is_looking_up(); }

 private:
  /// True if all has been sent, and nothing has failed.
  bool flush() {
    if (unsent_.empty()) unsent_ = text_of(framer_.take_output());
    if (!failure().empty()) return false;
    if (!unsent_.empty())
      unsent_.erase(0, tls_ ? tls_->write(bytes_of(unsent_)) : tcp_.write(bytes_of(unsent_)));
    return unsent_.empty();
  }

  /// Returns what follows the answer to our request.
  ByteView take_answer(ByteView text) {
    constexpr std::string_view kEnd = "\r\n\r\n";
    const std::size_t end = answer_.append(text_of(text)).find(kEnd);
    if (end == std::string::npos && answer_.size() < kAnswerBytesMax) return {};
    upgraded_ = end != std::string::npos && accepts(std::string_view(answer_).substr(0, end), accept_key_);
    if (upgraded_) return bytes_of(answer_).subspan(end + kEnd.size());
    failure_ = "it answered " + answer_.substr(0, answer_.find('\r'));
    return {};
  }

  Tcp tcp_;
  std::optional<Tls> tls_;
  std::string accept_key_;
  std::string answer_;
  bool upgraded_ = false;
  std::string unsent_;
  std::deque<Bytes> messages_;
  websocket::Framer framer_{tunnel::kMessageBytesMax, fresh_secret(), [this](ByteView message) {
                              messages_.emplace_back(message.begin(), message.end());
                            }};
  std::string failure_;
};

}  // namespace

Dialer standard_dialer() {
  return {{Carrier::kWebSocket},
          [names = std::make_shared<Names>()](const std::string& url, Carrier /*carrier*/) {
            return std::make_unique<WebSocket>(GatewayUrl(url), *names);
          }};
}

}  // namespace tw::client
