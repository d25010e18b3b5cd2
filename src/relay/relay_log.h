#pragma once

#include <map>
#include <vector>

#include "exchange/exchange.h"
#include "net/port.h"

namespace tw {

/// Turns what shards report into log lines. A takeover of thousands of matches makes one line, and a
/// healthy relay none: the activity feed has the rest.
class RelayLog {
 public:
  void note(const report::Activity& activity);
  /// Writes what has gathered since the last call. `ports` are the shards' running totals.
  void write(const std::vector<net::PortCounters>& ports);

 private:
  struct Gathered {
    std::uint64_t count = 0;
    MatchId first;
    Epoch epoch;
  };

  /// By what happened, and which other relay it involved.
  std::map<std::pair<report::Activity::Kind, RelayId>, Gathered> gathered_;
  net::PortCounters written_;
};

}  // namespace tw
