// A channel to a gateway, over WebSocket and Mbed TLS.
#include "client/socket/tcp.h"

#include <mbedtls/error.h>
#include <mbedtls/ssl.h>

#include <deque>

#include "client/channel.h"
#include "protocol/tunnel.h"
#include "websocket/fields.h"
#include "websocket/framer.h"

namespace tw::client {
namespace {

constexpr std::size_t kAnswerBytesMax = 8192;

/// It is here only because firewalls pass nothing else, and it takes any certificate. What it carries is
/// sealed with the ticket's key, so an impostor could do no more than any router does to UDP.
class Tls {
 public:
  Tls(Tcp& tcp, const std::string& host) : tcp_(tcp) {
    mbedtls_ssl_config_init(&config_);
    mbedtls_ssl_init(&session_);
    moved(mbedtls_ssl_config_defaults(&config_, MBEDTLS_SSL_IS_CLIENT, MBEDTLS_SSL_TRANSPORT_STREAM,
                                      MBEDTLS_SSL_PRESET_DEFAULT));
    mbedtls_ssl_conf_authmode(&config_, MBEDTLS_SSL_VERIFY_NONE);
    // Its own first choice would hold up the game for several frames.
    static constexpr std::array kCurves{MBEDTLS_ECP_DP_SECP256R1, MBEDTLS_ECP_DP_SECP384R1,
                                        MBEDTLS_ECP_DP_NONE};
    mbedtls_ssl_conf_curves(&config_, kCurves.data());
    mbedtls_ssl_conf_rng(&config_, draw, this);
    moved(mbedtls_ssl_setup(&session_, &config_));
    const bool is_name =
        host.find(':') == std::string::npos && host.find_first_not_of("0123456789.") != std::string::npos;
    moved(mbedtls_ssl_set_hostname(&session_, is_name ? host.c_str() : nullptr));
    mbedtls_ssl_set_bio(&session_, this, push, pull, nullptr);
  }
  Tls(const Tls&) = delete;
  ~Tls() {
    mbedtls_ssl_free(&session_);
    mbedtls_ssl_config_free(&config_);
  }

  /// As Tcp's. Both also advance the handshake. After a write that moves nothing, the next must be the same.
  std::size_t write(ByteView bytes) {
    return moved(mbedtls_ssl_write(&session_, bytes.data(), bytes.size()));
  }
  std::size_t read(ByteSpan buffer) {
    return moved(mbedtls_ssl_read(&session_, buffer.data(), buffer.size()));
  }

  [[nodiscard]] std::string failure() const {
    if (error_ == 0) return "";
    std::array<char, 120> text{};
    mbedtls_strerror(error_, text.data(), text.size());
    return text.data();
  }

 private:
  static int draw(void* tls, unsigned char* to, std::size_t size) {
    static_cast<Tls*>(tls)->random_.fill({to, size});
    return 0;
  }
  static int push(void* tls, const unsigned char* from, std::size_t size) {
    const std::size_t count = static_cast<Tls*>(tls)->tcp_.write({from, size});
    return count > 0 ? static_cast<int>(count) : MBEDTLS_ERR_SSL_WANT_WRITE;
  }
  static int pull(void* tls, unsigned char* to, std::size_t size) {
    const std::size_t count = static_cast<Tls*>(tls)->tcp_.read({to, size});
    return count > 0 ? static_cast<int>(count) : MBEDTLS_ERR_SSL_WANT_READ;
  }

  std::size_t moved(int result) {
    if (result < 0 && result != MBEDTLS_ERR_SSL_WANT_READ && result != MBEDTLS_ERR_SSL_WANT_WRITE)
      error_ = result;
    return static_cast<std::size_t>(std::max(result, 0));
  }

  Tcp& tcp_;
  Random random_{fresh_secret()};
  mbedtls_ssl_config config_;
  mbedtls_ssl_context session_;
  int error_ = 0;
};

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
  explicit WebSocket(const GatewayUrl& url) : tcp_(url.host, url.port) {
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
  return {{Carrier::kWebSocket}, [](const std::string& url, Carrier /*carrier*/) {
            return std::make_unique<WebSocket>(GatewayUrl(url));
          }};
}

}  // namespace tw::client
