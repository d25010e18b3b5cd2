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

inline Instant instant(std::int64_t ns) {
  return Instant{Duration{ns}};
}

inline std::int64_t call_ns(Instant next) {
  return next == kNever ? INT64_MAX : next.time_since_epoch().count();
}

/// A datagram is decrypted in place, and the game's is not ours to change.
inline ByteSpan copy_into(Datagram& copy, const std::uint8_t* data, std::size_t size) {
  return {copy.begin(), std::copy_n(data, std::min(size, copy.size()), copy.begin())};
}

inline int give(const std::optional<tw_screen>& shown, tw_screen* screen) {
  if (shown) *screen = *shown;
  return shown ? 1 : 0;
}

}  // namespace tw::client
