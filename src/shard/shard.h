// One thread's share of a relay: its matches, their players' links, and its trunks. It does no I/O.
#pragma once

#include <memory>

#include "base/received.h"
#include "exchange/exchange.h"
#include "group/log.h"
#include "match/clock.h"

namespace tw {

/// The host's loop is:
///
///   obey() each order; receive() each waiting datagram; next = run(heard_until); sleep until next.
///
/// The host does not wake for datagrams: they wait, with their arrival times, for the next turn.
class Shard {
 public:
  struct Settings {
    PortIndex port = 1;
    Secret seed{};                         ///< Fresh for each run of the process.
    std::uint64_t egress_bytes_per_s = 0;  ///< This shard's budget toward players; 0 for none.
    bool trunks_apart = false;             ///< Trunks and players use different network interfaces.
    std::uint64_t datagrams_per_s = 0;     ///< Its part of the relay's allowance; 0 if that is not known.
  };

  Shard(const Settings& settings, const std::shared_ptr<const MeshView>& view, GameList games,
        ShardHost& host);
  ~Shard();

  void obey(Order order);

  /// Takes any bytes from anyone, and may overwrite them.
  void receive(std::span<const Received> batch);
  void receive(ByteSpan datagram, const Address& from, Instant arrival) {
    receive({{{datagram, from, arrival}}});
  }

  /// Does what is due, flushes, and says when to come back: within about 2 ms if it holds any match.
  /// Every datagram that arrived before `heard_until` has been received; no window closes past it.
  /// `slept` is how long the host was idle since the last call, and `receiving` how long it took over reading
  /// datagrams and handing them in.
  Instant run(Instant heard_until, Duration slept, Duration receiving = {});
  /// As of the last run(), it has had nothing to do for a while. The host must then come back at once for a
  /// datagram, or for any order but a view.
  [[nodiscard]] bool is_idle() const;

  struct Timekeeping {
    MatchClock clock;
    Position last_record;
  };
  /// Nothing unless it leads the match.
  [[nodiscard]] std::optional<Timekeeping> timekeeping(const MatchId& match) const;
  /// One of its players, if hardly any have heard it `since`, though it has been answering them.
  [[nodiscard]] std::optional<Address> unreached_player(Instant since) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tw
