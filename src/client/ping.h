// Times handshakes with the relays of a ping ticket.
#pragma once

#include <vector>

#include "client/network.h"
#include "protocol/link.h"
#include "protocol/ticket.h"

namespace tw::client {

class Ping {
 public:
  Ping(Ticket ticket, const tw_transport& transport, const Secret& seed);
  Ping(const Ping&) = delete;
  Ping& operator=(const Ping&) = delete;

  /// False once it is done.
  bool update(Instant now);
  [[nodiscard]] bool is_unanswered() const { return std::ranges::max(answers_) == 0; }
  void start_over(const tw_transport& transport);
  void receive(ByteView datagram, Instant arrived);
  [[nodiscard]] const std::vector<tw_site_rtt>& sites() const { return sites_; }

 private:
  struct Try {
    Hello hello;
    std::size_t site = 0;
    Instant sent;
  };

  void send_round(Instant now);

  Ticket ticket_;
  Network network_;
  Random random_;
  ConnectionId connection_;
  std::vector<tw_site_rtt> sites_;
  std::vector<std::vector<Address>> addresses_;  ///< By site.
  std::vector<unsigned> answers_;                ///< By site.
  std::vector<Try> unanswered_;                  ///< At most one for each site and round.
  unsigned rounds_ = 0;
  std::uint8_t next_tag_ = 0;
  Instant started_at_ = kNever;
  Instant round_at_ = kLongAgo;
};

}  // namespace tw::client
