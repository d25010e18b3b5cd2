// One connection to a gateway, as the player's platform provides it.
#pragma once

#include <functional>
#include <string>

#include "client/socket.h"

namespace tw::client {

enum class Carrier : std::uint8_t { kWebTransport, kWebSocket };

/// It carries whole messages, and never blocks.
class Channel {
 public:
  Channel() = default;
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  virtual ~Channel() = default;

  /// One that cannot leave now is lost.
  virtual void send(ByteView message) = 0;
  virtual std::optional<Socket::Arrival> receive(ByteSpan buffer) = 0;
  /// Why it has ended, or nothing while it has not.
  [[nodiscard]] virtual std::string failure() const = 0;
  /// It has yet to learn the gateway's address, so the gateway owes no answer. That ends by itself.
  [[nodiscard]] virtual bool is_looking_up() const { return false; }
};

struct Dialer {
  std::vector<Carrier> carriers;  ///< The preferred one first.
  std::function<std::unique_ptr<Channel>(const std::string& url, Carrier carrier)> dial;
};

/// On the operating system's sockets. socket/ has it.
Dialer standard_dialer();

}  // namespace tw::client
