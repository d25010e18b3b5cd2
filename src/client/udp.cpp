// The transport over UDP: a socket for each of the device's ways out.
#include <string>

#include <memory>
#include <vector>

#include "client/error.h"
#include "client/transport_of.h"

namespace tw::client {
namespace {

class Udp {
 public:
  explicit Udp(std::vector<std::unique_ptr<Socket>> sockets) : sockets_(std::move(sockets)) {}

  [[nodiscard]] std::uint32_t interface_count() const { return static_cast<std::uint32_t>(sockets_.size()); }

  void send(std::uint32_t via, const Address& to, ByteView datagram) {
    if (via < sockets_.size()) sockets_[via]->send(to, datagram);
  }

  std::optional<Socket::Arrival> receive(ByteSpan buffer) {
    // The sockets take turns, so that a flood on one does not starve the other.
    for (std::size_t tries = 0; tries < sockets_.size(); ++tries) {
      turn_ = (turn_ + 1) % sockets_.size();
      if (const std::optional<Socket::Arrival> arrival = sockets_[turn_]->receive(buffer)) return arrival;
    }
    return std::nullopt;
  }

 private:
  std::vector<std::unique_ptr<Socket>> sockets_;
  std::size_t turn_ = 0;
};

}  // namespace
}  // namespace tw::client

using tw::client::report;
using tw::client::Socket;
using tw::client::Udp;

int tw_udp_open(const char* const* devices, uint32_t device_count, tw_transport* transport, tw_error* error) {
  if (device_count > TW_INTERFACES_MAX) {
    report(error, std::to_string(device_count) + " devices were named, and the most is " +
                      std::to_string(TW_INTERFACES_MAX));
    return 0;
  }
  std::vector<std::unique_ptr<Socket>> sockets;
  for (uint32_t via = 0; via == 0 || via < device_count; ++via) {
    const char* const device = device_count > 0 ? devices[via] : nullptr;
    std::error_code cause;
    if (sockets.emplace_back(Socket::open(device, cause))) continue;
    const std::string where = device == nullptr ? "" : std::string(" on '") + device + "'";
    report(error, "cannot open a UDP socket" + where + ": " + cause.message());
    return 0;
  }
  *transport = tw::client::transport_of(*new Udp(std::move(sockets)));
  return 1;
}

void tw_udp_close(tw_transport* transport) {
  delete static_cast<Udp*>(transport->context);
  *transport = {};
}
