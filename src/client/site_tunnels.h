// A ping's transport without UDP. Each site is timed through its own gateway, and one that has none through
// the gateway that opened soonest, since that is how the player would reach it.
#pragma once

#include "client/tunnel.h"
#include "protocol/ticket.h"

namespace tw::client {

class SiteTunnels {
 public:
  SiteTunnels(const Ticket& ticket, const Dialer& dialer);

  void update(Instant now);
  void send(std::uint32_t via, const Address& to, ByteView datagram);
  std::optional<Socket::Arrival> receive(ByteSpan buffer);
  [[nodiscard]] static std::uint32_t interface_count() { return 1; }

  /// One is open, and every other has had its time. Timing may begin.
  [[nodiscard]] bool is_ready() const { return opening_ == 0 && quickest_ != nullptr; }
  [[nodiscard]] std::string trouble() const;

 private:
  struct Site {
    std::string name;
    Tunnel tunnel;
    Instant dialed_at = kNever;
    std::optional<Duration> opened_in{};
  };

  std::vector<TicketRelay> relays_;
  std::list<Site> sites_;
  Site* quickest_ = nullptr;
  unsigned opening_ = 0;
};

}  // namespace tw::client
