// What the threads of the trunk proxy and of the bots have in common.
#pragma once

#include <cstring>
#include <optional>
#include <unordered_map>

#include "config/mesh_file.h"
#include "lab/mesh/weather.h"
#include "lab/shaping/distribution.h"

namespace tw::lab {

/// How well the lab itself kept up while the trial was timed.
struct CarrierFigures {
  Distribution late_ms;       ///< From when each slot was due until its packets had left.
  std::uint64_t dropped = 0;  ///< Datagrams lost to a full buffer of the lab's, at any time.
  std::uint64_t bytes = 0;    ///< UDP payload taken from relays.
  Duration cpu_time{};

  /// The slots from `first` up to `next` have just been done.
  void note_turn(Instant first, Instant next, const Weather& weather, bool timed);
  CarrierFigures& operator+=(const CarrierFigures& other);
};

/// The calling thread's.
Duration thread_cpu_time();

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
