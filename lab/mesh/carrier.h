// What the threads of the trunk proxy and of the bots have in common.
#pragma once

#include <cstring>
#include <optional>
#include <unordered_map>

#include "config/mesh_file.h"
#include "lab/mesh/peer_count.h"
#include "lab/mesh/weather.h"
#include "lab/shaping/delay_line.h"
#include "lab/shaping/distribution.h"
#include "net/clock.h"

namespace tw::lab {

/// A thread that is this late has lapsed. It is what a lease has to spare.
inline constexpr Duration kLapseMin = 100ms;

/// How well the lab itself kept up while the trial was timed.
struct CarrierFigures {
  Distribution late_ms;         ///< From when each slot was due until its packets had left.
  std::uint64_t dropped = 0;    ///< Datagrams lost to a full buffer of the lab's, at any time.
  std::uint64_t bytes = 0;      ///< UDP payload taken from relays.
  std::uint64_t datagrams = 0;  ///< Likewise.
  Duration cpu_time{};
  PeerCount peers;  ///< Of match threads, on the trunks.

  /// The slots from `first` up to `next` have just been done.
  void note_turn(Instant first, Instant next, const Weather& weather, bool timed);
  CarrierFigures& operator+=(const CarrierFigures& other);
};

/// When a datagram that reached a relay's line at `at` comes out of it, if it does.
inline std::optional<Instant> cross(RelayLine& line, Instant at, std::size_t payload_bytes) {
  return line.limits() ? line.pass(net::now(), payload_bytes) : at;
}

/// For a datagram that has come as far as its receiver's line. False if the line drops it, or if it has been
/// put back among the `waiting` for its turn. `Label::queued` marks one that has had that.
template <class Label>
bool clears_line(RelayLine& line, DelayLine<Label>& waiting, Label label, ByteView bytes,
                 CarrierFigures& figures) {
  if (std::exchange(label.queued, true) || !line.limits()) return true;
  const std::optional<Instant> left = line.pass(net::now(), bytes.size());
  if (left && !waiting.push(*left, label, bytes)) ++figures.dropped;
  return false;
}

/// The cores that this process may run on.
std::size_t core_count();

/// Finds the relay that listens at an address.
class RelayFinder {
 public:
  explicit RelayFinder(const MeshFile& file);

  [[nodiscard]] std::optional<RelayNumber> at(const Address& address) const {
    const auto found = relays_.find(key_of(address));
    return found == relays_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  static std::uint64_t key_of(const Address& ipv4) {
    std::uint32_t ip = 0;
    std::memcpy(&ip, &ipv4.ip[12], sizeof ip);
    return std::uint64_t{ip} << 16 | ipv4.port;
  }

  std::unordered_map<std::uint64_t, RelayNumber> relays_;
};

}  // namespace tw::lab
