#include "control/peers/drain_wait.h"

#include <fmt/format.h>

namespace tw {

std::string drain_waits_for(const reply::Status& status) {
  std::uint64_t links = 0;
  std::uint64_t seats = 0;
  std::uint64_t stranded = 0;
  std::uint64_t shows = 0;
  for (const report::Load& load : status.shards) {
    links += load.last_ways_in;
    seats += load.leading + load.standing_by;
    stranded += load.stranded;
    shows += load.counters.spectating.spools_owed;
  }
  if (links > 0) {
    return fmt::format(
        "{} players to find another entry relay, or to leave. While no other is in service, new tickets "
        "still "
        "name this one: start another, or stop creating matches that use entry relays",
        links);
  }
  if (status.draining && seats == 0 && shows > 0 && status.drain_debt.empty())
    return fmt::format("{} matches to be shown to their delayed spectators", shows);
  if (!status.draining || seats == 0) return status.drain_debt;
  if (stranded > 0) {
    return fmt::format(
        "{} silent matches, which may need its seats if their other relays are only cut off. That can take a "
        "day. If those relays are dead, run tidewater drain --relay {} --give-up-seats",
        stranded, status.self.relay);
  }
  return fmt::format("{} matches to end, or to do without its seats", seats);
}

}  // namespace tw
