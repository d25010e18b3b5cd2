#pragma once

#include <map>

#include "lab/mesh/venue.h"

namespace tw::lab {

/// Follows the kernel's count of the packets that a venue's veth pairs have dropped, as from a full ring.
/// All calls come from the players' network namespace.
class LinkDrops {
 public:
  struct Drops {
    std::uint64_t up = 0;
    std::uint64_t down = 0;
  };

  explicit LinkDrops(const Venue& venue);

  /// By host, since the last call. One that is lost on the way into the card counts for every host.
  std::vector<Drops> take();

 private:
  std::vector<std::string> ends_;
  std::optional<Venue::Card> card_;
  std::map<std::string, Drops> totals_;  ///< By interface: of what it sent, and of what it received.
};

}  // namespace tw::lab
