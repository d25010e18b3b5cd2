#include "gateway/channel.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>

namespace tw::gateway {
namespace {

using MessageSize = std::array<std::uint8_t, sizeof(std::size_t)>;

bool send_all(int socket, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t sent = TEMP_FAILURE_RETRY(send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (sent <= 0) return false;
    bytes = bytes.subspan(sent);
  }
  return true;
}

bool receive_all(int socket, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t received = TEMP_FAILURE_RETRY(recv(socket, bytes.data(), bytes.size(), 0));
    if (received <= 0) return false;
    bytes = bytes.subspan(received);
  }
  return true;
}

}  // namespace

bool send_message(int socket, ByteView message) {
  return send_all(socket, std::bit_cast<MessageSize>(message.size())) && send_all(socket, message);
}

Bytes receive_message(int socket, std::size_t size_max) {
  MessageSize size{};
  if (!receive_all(socket, size) || std::bit_cast<std::size_t>(size) > size_max) return {};
  Bytes message(std::bit_cast<std::size_t>(size));
  return receive_all(socket, message) ? message : Bytes{};
}

}  // namespace tw::gateway
