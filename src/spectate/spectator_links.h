// Spectators' links: handshakes and decryption, which wait for spare time like all else that they cause.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>

#include "base/fair_share.h"
#include "session/links.h"
#include "spectate/figures.h"
#include "spectate/host.h"

namespace tw::spectate {

class SpectatorLinks {
 public:
  static constexpr std::size_t kLinksMax = 16'384;
  /// Of Hellos, and of other datagrams, so that a flood of one cannot crowd out the other.
  static constexpr std::size_t kWaitingMax = 4096;

  SpectatorLinks(const Secret& seed, Outlet& outlet, Host& host, Figures& figures);

  void put(ByteView datagram, const Address& from, Instant arrival);

  /// Answers one Hello, unless `admitting` is false. False if none waits.
  bool greet(bool admitting);

  struct Call {
    Link& link;
    watch::Message message;
  };
  [[nodiscard]] bool has_calls() const { return !ups_.empty(); }
  /// Opens one datagram. Nothing unless it is the newest of its link, and for the service.
  std::optional<Call> take_call();

  /// Its ticket's searches get no answer here until its links have been closed. The libraries up to 0.4 would
  /// come back to the nearest relay for ever, once a few have refused them.
  void turn_away(const Link& link) { turned_away_.insert({link.hello.match, link.hello.connection}); }

  /// Closes a few links that have fallen silent.
  void sweep(Instant now);
  [[nodiscard]] bool empty() const { return tickets_.empty() && hellos_.empty() && ups_.empty(); }

  Links links;

 private:
  /// No message that a spectator may send is longer.
  static constexpr std::size_t kDatagramBytes = 96;

  struct Waiting {
    Address from;
    Instant arrival;
    std::size_t size = 0;
    std::array<std::uint8_t, kDatagramBytes> bytes{};

    ByteSpan datagram() { return {bytes.data(), size}; }
  };

  void greet(Waiting& waiting, bool admitting);

  Host& host_;
  Figures& figures_;
  FairShare senders_;
  std::deque<Waiting> hellos_;
  std::deque<Waiting> ups_;
  /// Each ticket has at most kLinksPerPlayerMax links, so that no holder can fill the table.
  std::map<std::pair<MatchId, ConnectionId>, std::vector<Link*>> tickets_;
  std::set<std::pair<MatchId, ConnectionId>> turned_away_;  ///< Among those.
  std::size_t link_count_ = 0;
};

}  // namespace tw::spectate
