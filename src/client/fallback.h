// The standard transport: UDP, or a tunnel while UDP does not get through.
//
// While the client has lost its match, this greets the relays that it writes to. If none answers, or nothing
// larger gets through, the fault is UDP's, and a tunnel is opened. The greetings go on, and the tunnel is
// closed once UDP works again.
#pragma once

#include "client/network.h"
#include "client/tunnel.h"
#include "client/udp_check.h"

namespace tw::client {

class Fallback {
 public:
  Fallback(const Ticket& ticket, const tw_transport& udp, const Secret& seed, Dialer dialer);

  /// Before each update of the client.
  void update(Instant now, bool is_lost);
  /// Before that, for a spectator, which tests only the path that it is on. So it keeps to a tunnel that this
  /// has led to, for as long as that works.
  void take_starving(bool is_starved) { is_starved_ = is_starved || (is_starved_ && tunnelling_); }
  /// In place of update, once the client has closed.
  void close();

  /// A player has one for each lane of the tunnel, and so turns at once from a gateway that is cut off.
  [[nodiscard]] std::uint32_t interface_count() const { return tunnelling_ ? tunnel_.interface_count() : 1; }
  void send(std::uint32_t via, const Address& to, ByteView datagram);
  std::optional<Socket::Arrival> receive(ByteSpan buffer);

  /// Gives a TW_EVENT_NO_WAY_IN, once for each time that there is none.
  bool poll(tw_event& event);

 private:
  [[nodiscard]] bool is_blocked() const;
  [[nodiscard]] bool is_too_narrow() const;
  void greet();
  void take_answer();

  Network udp_;
  bool is_spectator_;
  Tunnel tunnel_;
  UdpCheck check_;
  std::vector<Address> relays_;  ///< Those last written to, the latest last.
  Instant updated_at_;
  Instant greeted_at_ = kLongAgo;
  Instant blocked_at_ = kNever;
  unsigned unanswered_ = 0;  ///< Rounds of greetings since the last answer.
  unsigned answered_ = 0;    ///< Rounds that were answered with no long gap, while tunnelling.
  bool tunnelling_ = false;
  bool is_starved_ = false;
  std::string trouble_;
  bool told_ = false;
};

}  // namespace tw::client
