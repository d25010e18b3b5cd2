// What one relay tells another of itself, so that an operator who can reach any can look into all.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "exchange/exchange.h"

namespace tw {

/// A page of a report::Divergence.
struct StatesPage {
  static constexpr std::size_t kBytesMax = 8 << 10;

  report::Divergence::Facts facts;
  std::uint32_t state_bytes = 0;
  Bytes authority;
  Bytes standby;

  void fields(auto& io) { io(facts, state_bytes, authority, standby); }
};

/// Its size does not grow with the relay's load.
struct Inspection {
  static constexpr std::size_t kMatchesMax = 25;
  static constexpr std::size_t kEventsMax = 25;

  /// Which of the relay's matches and events to list.
  struct Filter {
    std::optional<MatchId> after;                ///< Only matches with greater ids.
    std::optional<MatchId> about;                ///< Only the events of this match, and no matches or trunks.
    std::optional<std::uint32_t> states_from{};  ///< With `about`: also its States, from this offset.

    void fields(auto& io) { io(after, about, states_from); }
  };

  struct Trunk {
    std::string site;
    std::uint32_t relays = 0;
    std::uint32_t heard = 0;
    std::optional<std::uint64_t> rtt_us;  ///< To the nearest of those heard.

    void fields(auto& io) { io(site, relays, heard, rtt_us); }
  };

  struct Event {
    std::uint8_t kind = 0;  ///< A report::Activity::Kind.
    std::uint64_t age_ms = 0;
    MatchId match;
    Epoch epoch;
    RelayId other{};

    void fields(auto& io) {
      io(kind, age_ms, match, epoch, other);
      io.require(kind < static_cast<std::uint8_t>(report::Activity::Kind::kTally));
    }
  };

  std::uint64_t run = 0;  ///< Differs for each run of the process.
  std::uint64_t uptime_us = 0;
  bool draining = false;
  std::string drain_waits_for{};
  RelayLoad load;
  std::uint64_t results_stored = 0;
  std::string store_trouble;
  std::uint64_t disk_free_bytes = 0;
  bool disk_low = false;
  std::uint64_t link_use_bytes_per_s = 0;
  std::uint64_t link_limit_bytes_per_s = 0;  ///< 0 while none is known.
  std::uint64_t link_queueing_us = 0;
  std::uint64_t ticks = 0;
  std::uint64_t late_ticks = 0;
  std::uint64_t gated_ticks = 0;
  decltype(ShardCounters::ticks_by_steps) ticks_by_steps{};
  std::uint64_t player_bytes_out = 0;
  std::uint64_t trunk_bytes_out = 0;
  std::vector<Trunk> trunks;
  std::vector<Whereabouts> matches;  ///< That it leads, in order of id.
  bool more_matches = false;
  std::vector<Event> events;  ///< The newest first.
  std::optional<StatesPage> states{};

  void fields(auto& io) {
    io(run, uptime_us, draining, load, results_stored, store_trouble, ticks, late_ticks, gated_ticks,
       ticks_by_steps, player_bytes_out, trunk_bytes_out, trunks, matches, more_matches, events);
    io(disk_free_bytes, disk_low, link_use_bytes_per_s, link_limit_bytes_per_s, link_queueing_us);
    io(drain_waits_for, states);
  }
};

}  // namespace tw
