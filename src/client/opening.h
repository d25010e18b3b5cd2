// What the C API's clients, pings and spectators have in common.
#pragma once

#include <optional>

#include "client/fallback.h"
#include "client/ping.h"
#include "client/site_tunnels.h"
#include "protocol/ticket.h"

namespace tw::client {

/// The standard transport. It is empty, and does nothing, if the game brought its own.
class TransportOwner {
 public:
  /// Nothing on failure, and `error` then says why.
  std::optional<tw_transport> open(const Ticket& ticket, const Secret& seed, tw_error* error);

  /// Updates a player or a spectator, and the transport around it.
  void update(auto& client, Instant now) {
    if (!fallback_ || client.is_closed()) return client.update(now);
    if constexpr (requires { client.is_starved(); }) fallback_->take_starving(client.is_starved());
    fallback_->update(now, client.is_lost());
    if constexpr (requires { client.set_interface_count(1); })
      client.set_interface_count(fallback_->interface_count());
    client.update(now);
    if (client.is_closed()) fallback_->close();
  }

  /// False once it is done. If no site answers by UDP, it is repeated through the gateways.
  bool update_ping(Ping& ping, Instant now);

  bool poll(tw_event& event) { return fallback_ && fallback_->poll(event); }

 private:
  struct Sockets {
    ~Sockets() { tw_udp_close(&udp); }

    tw_transport udp{};
  };

  std::unique_ptr<Sockets> sockets_;
  std::unique_ptr<Fallback> fallback_;
  std::unique_ptr<SiteTunnels> site_tunnels_;
  enum class PingPhase : std::uint8_t { kByUdp, kDialing, kByTunnels } ping_phase_ = PingPhase::kByUdp;
};

struct Opening {
  Ticket ticket;
  tw_transport transport{};
  TransportOwner owner{};
  Secret seed{};
};

enum class Purpose : std::uint8_t { kPlay, kPing, kSpectate };

/// Nothing if the options are at fault, and `error` then says how.
std::optional<Opening> prepare(const tw_client_options* options, Purpose purpose, tw_error* error);

/// The game's clock may count from anywhere, but an Instant must lie well between kLongAgo and kNever. So
/// the whole decades of its first reading are taken off every reading.
class GameClock {
 public:
  Instant instant(std::int64_t ns) {
    if (!origin_ns_) origin_ns_ = ns - ns % kDecade.count();
    return Instant{Duration{ns - *origin_ns_}};
  }

  [[nodiscard]] std::int64_t call_ns(Instant next) const {
    return next == kNever ? INT64_MAX : reading(next);
  }

  /// Puts the event that a poll found, if any, on the game's clock.
  int give(bool found, tw_event& event) const {
    if (found) event.arrived_ns = reading(Instant{Duration{event.arrived_ns}});
    return found ? 1 : 0;
  }

 private:
  static constexpr Duration kDecade = 24h * 3650;

  [[nodiscard]] std::int64_t reading(Instant time) const {
    return time.time_since_epoch().count() + origin_ns_.value_or(0);
  }

  std::optional<std::int64_t> origin_ns_;
};

/// A datagram is decrypted in place, and the game's is not ours to change.
inline ByteSpan copy_into(Datagram& copy, const std::uint8_t* data, std::size_t size) {
  return {copy.begin(), std::copy_n(data, std::min(size, copy.size()), copy.begin())};
}

inline int give(const std::optional<tw_screen>& shown, tw_screen* screen) {
  if (shown) *screen = *shown;
  return shown ? 1 : 0;
}

}  // namespace tw::client
