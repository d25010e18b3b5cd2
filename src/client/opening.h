// What the C API's clients, pings and spectators have in common.
#pragma once

#include <optional>

#include "client/network.h"
#include "protocol/ticket.h"

namespace tw::client {

struct Opening {
  Ticket ticket;
  tw_transport transport{};
  bool owns_transport = false;
  Secret seed{};
};

/// Closes the standard transport, if the library opened it.
class TransportOwner {
 public:
  explicit TransportOwner(const Opening& opening)
      : transport_(opening.owns_transport ? opening.transport : tw_transport{}) {}
  TransportOwner(const TransportOwner&) = delete;
  TransportOwner& operator=(const TransportOwner&) = delete;
  ~TransportOwner() { tw_udp_close(&transport_); }

 private:
  tw_transport transport_;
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
