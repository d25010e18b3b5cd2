#include "gateway/websocket_connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "gateway/requests.h"

namespace tw::gateway {
namespace {

/// Only a client that asks and never reads gets this far.
constexpr std::size_t kUnsentBytesMax = 32 * 1024;
constexpr std::size_t kStreamReadBytes = 4096;

constexpr std::string_view kNotATunnel =
    "HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
    "Connection: Upgrade, close\r\nContent-Type: text/plain\r\nContent-Length: 64\r\n\r\n"
    "This is a Tidewater gateway. It takes WebSockets at /v1/tunnel.\n";
static_assert(kNotATunnel.size() - kNotATunnel.find("This") == 64);

}  // namespace

WebSocketConnection::WebSocketConnection(Connections& all, const Address& from, net::Descriptor socket)
    : Connection(all, from), socket_(std::move(socket)) {
  if (const Credentials& credentials = shared().terms.credentials) tls_.emplace(credentials, unsent_);
}

void WebSocketConnection::start() {
  watch(socket_.get(), [this] { read(); });
}

void WebSocketConnection::read() {
  std::array<std::uint8_t, kStreamReadBytes> buffer;
  const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size < 0 && errno == EAGAIN) return;
  if (size <= 0) return close();
  const ByteView bytes{buffer.data(), static_cast<std::size_t>(size)};
  if (!charge(bytes.size())) return;
  if (!tls_) {
    take_text(bytes);
  } else if (!tls_->read(bytes, [this](ByteView text) { take_text(text); })) {
    ending_ = true;
  }
  flush();
}

void WebSocketConnection::take_text(ByteView text) {
  if (ending_ || is_closed()) return;
  if (!framer_) return take_request(text);
  ending_ = !framer_->read(text);
}

/// A client must wait for the answer before it sends a frame, so nothing follows the request.
void WebSocketConnection::take_request(ByteView text) {
  Writer{request_}.raw(text);
  const Request request = read_upgrade(request_);
  if (request.kind == Request::Kind::kIncomplete) return;
  request_ = Bytes();
  ending_ = request.kind == Request::Kind::kOther;
  if (ending_) return write(bytes_of(kNotATunnel));
  write(
      bytes_of("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
               "Sec-WebSocket-Accept: " +
               websocket::accept_key(request.key) + "\r\n\r\n"));
  framer_.emplace(tunnel::kMessageBytesMax, std::nullopt, [this](ByteView message) { take(message); });
  drained_at_ = shared().now;
  greet(request.origin);
}

void WebSocketConnection::write(ByteView text) {
  if (!tls_) return Writer{unsent_}.raw(text);
  ending_ |= !tls_->write(text);
}

/// The pieces of one frame come together and are of no use apart, so they may wait for each other.
bool WebSocketConnection::put(ByteView message) {
  if (shared().now >= drained_at_ + Duration{1s} / int{TW_TICK_RATE_MAX}) {
    int waiting = 0;
    if (!unsent_.empty() || (ioctl(socket_.get(), SIOCOUTQNSD, &waiting) == 0 && waiting > 0)) return false;
    drained_at_ = shared().now;
  }
  framer_->write(message);
  return true;
}

void WebSocketConnection::send_unsent() {
  if (framer_) write(framer_->take_output());
  if (!unsent_.empty()) {
    const ssize_t sent = send(socket_.get(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
    ending_ |= sent < 0 && errno != EAGAIN;
    if (sent > 0) unsent_.erase(unsent_.begin(), unsent_.begin() + sent);
  }
}

void WebSocketConnection::flush() {
  send_unsent();
  if (ending_ || unsent_.size() > kUnsentBytesMax) close();
}

void WebSocketConnection::hang_up() {
  if (!framer_ || ending_) return;
  framer_->write_close();
  send_unsent();
}

}  // namespace tw::gateway
