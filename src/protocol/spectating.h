// What a spectator's ticket grants, and what a spectator sends inside its link. What comes down is in down.h.
#pragma once

#include <bit>
#include <variant>

#include "protocol/link.h"
#include "protocol/up.h"

namespace tw::watch {

inline constexpr std::uint16_t kDelaySecondsMax = 600;
inline constexpr std::size_t kSourcesMax = 16;

/// Appends those that are not among the sources yet, as far as there is room.
void add_sources(std::vector<RelayId>& sources, const auto& more) {
  for (const RelayId relay : more) {
    if (sources.size() < kSourcesMax && std::ranges::count(sources, relay) == 0) sources.push_back(relay);
  }
}

/// A spectator's Hello carries this as its `connection`. The key depends on it, so it cannot be altered.
struct Grant {
  std::uint16_t delay_s = 0;
  tw_audience audience{};
  std::uint32_t serial = 0;  ///< Tells one ticket from another.

  static Grant of(ConnectionId pass) { return std::bit_cast<Grant>(pass); }
  [[nodiscard]] ConnectionId pass() const { return std::bit_cast<ConnectionId>(*this); }
};

inline Secret spectator_key(const Secret& mesh_secret, const MatchId& match, ConnectionId pass) {
  return derive(mesh_secret, "spectator", match, pass);
}

/// Spectators get at most 30 states a second: those of the ticks that this divides, and the final one.
constexpr std::uint32_t scene_stride(std::uint32_t tick_rate) {
  return (tick_rate + 29) / 30;
}

/// Confirmed states are the same everywhere, so a scene has the same number at every relay.
constexpr FrameNumber scene_number(Tick tick, std::uint32_t stride) {
  return {tick.value / stride + (tick.value % stride != 0 ? 2 : 1)};
}

inline constexpr Duration kWatchPeriod = 200ms;

/// Sent every kWatchPeriod. Scenes come for as long as it is.
struct Watch {
  FrameNumber scene;       ///< The newest that the client holds, which may become a baseline; or 0.
  EventNumber next_event;  ///< It has every event before this.
  bool has_final = false;
  /// Until a relay says that it is live: those that held the match's log, as far as the client knows.
  std::vector<RelayId> sources;

  void fields(auto& io) {
    io(scene, next_event, has_final, sources);
    io.require(sources.size() <= kSourcesMax);
  }
};

/// Answered by two down::Fillers: one in a datagram of `bytes`, and then an empty one. Where only the second
/// arrives, again and again, the path is too narrow for any size that a relay falls back to.
struct SizeTest {
  static constexpr std::uint16_t kBytes = up::Shrink::kBytesMin;

  std::uint16_t bytes = kBytes;

  void fields(auto& io) {
    io(bytes);
    io.require(bytes == kBytes);
  }
};

/// None of these is passed on to a seat.
using Message = std::variant<Watch, up::Response, up::Receipt, SizeTest>;

}  // namespace tw::watch
