// What stood in the way of a match that was refused for want of room.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tw {

enum class Shortage : std::uint8_t {
  kCores,
  kMemory,
  kBytes,
  kDatagrams,
  kHeirs,      ///< The relay has room, but its neighbours could not take over a lost site's matches.
  kProof,      ///< It may have room, but the request could not wait for the last matches to show their cost.
  kEntries,    ///< Entry relays' cores.
  kProcesses,  ///< Or the open files that they take.
  kLast = kProcesses
};

inline constexpr std::array<std::string_view, static_cast<std::size_t>(Shortage::kLast) + 1> kShortageNames{
    "cores", "memory", "bytes", "datagrams", "heirs", "proof", "entries", "processes"};

constexpr std::string_view name_of(Shortage shortage) {
  return kShortageNames.at(static_cast<std::size_t>(shortage));
}

}  // namespace tw
