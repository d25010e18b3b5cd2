// Finds out, on links of its own, whether UDP gets to the relays and back.
#pragma once

#include <list>

#include "client/link.h"
#include "protocol/ticket.h"

namespace tw::client {

/// A firewall may pass greetings and nothing much larger. So each Welcome is followed by a test of the least
/// size that play needs, in both directions.
class UdpCheck {
 public:
  UdpCheck(const Ticket& ticket, const tw_transport& udp, const Secret& seed);
  UdpCheck(const UdpCheck&) = delete;
  UdpCheck& operator=(const UdpCheck&) = delete;

  void greet(const Address& relay, Instant now);
  /// One whose answer counts for nothing, to be sent by another way.
  [[nodiscard]] Bytes idle_greeting() const { return write_hello(context_.hello, context_.key); }

  /// False if it is for the client.
  bool take(ByteView datagram, Instant now);
  /// Since one last passed.
  [[nodiscard]] unsigned tests_sent() const { return tests_sent_; }

 private:
  void test(Link& link, Instant now);

  LinkContext context_;
  std::list<Link> links_;  ///< One for each relay, since a relay keeps only a few for a player.
  std::uint8_t next_tag_ = 0;
  bool may_test_ = false;  ///< A round of greetings has had no test yet.
  unsigned tests_sent_ = 0;
};

}  // namespace tw::client
