// A relay's counters by name, once for both /v1/status and /metrics.
#pragma once

#include <string_view>
#include <vector>

#include "control/requests.h"
#include "net/port.h"

namespace tw::api {

struct Counter {
  std::string_view name;
  std::string_view meaning;
  std::uint64_t value = 0;
  std::uint64_t BuildCounters::*by_build = nullptr;  ///< If it is kept for each.
};

/// Each is summed over the relay's shards and its control plane.
std::vector<Counter> counters_of(const reply::Status& status, const net::PortCounters& ports);
PlayerCounters player_counters(const reply::Status& status);
decltype(ShardCounters::ticks_by_steps) ticks_by_steps(const reply::Status& status);

/// Sums one field over the shards.
std::uint64_t total(const reply::Status& status, std::uint32_t report::Load::*field);
std::uint64_t total(const reply::Status& status, std::uint64_t spectate::Figures::*field);
std::uint64_t memory_booked(const reply::Status& status);

}  // namespace tw::api
