// How a home that may have forgotten anything regains its vote on keys, while a fellow home is down.
//
// A row that counts is on a majority of its homes. So it is enough to copy from one other member of every
// majority, if none of those may have forgotten it too. A *sponsor* is a fellow home that had its own vote
// all through our pass, and knew our stint by then. Whatever it takes later, it takes with word of that
// stint, which voids the answers that we gave before.
#pragma once

#include <map>
#include <set>

#include "control/peers/watch.h"

namespace tw::control {

class Sponsors {
 public:
  /// A pass has just ended, on each page of which the peer had offered to be one.
  void offered(RelayId peer, Custody::Stint its_stint, Instant now) { offers_[peer] = {its_stint, now}; }

  /// Its disk may have found damage after the last page, which only a later beacon would show.
  void confirm(const Custody& custody, const Watch& watch) {
    std::erase_if(offers_, [&](const auto& entry) {
      const auto& [peer, offer] = entry;
      if (watch.alive_at(peer) <= offer.at) return false;
      if (custody.stint_of(peer) == offer.stint) confirmed_.insert(peer);
      return true;
    });
  }

  [[nodiscard]] bool includes(RelayId peer) const { return confirmed_.contains(peer); }
  [[nodiscard]] bool meet_every_majority_of(std::span<const RelayId> homes) const {
    return 2 * std::ranges::count_if(homes, [&](RelayId home) { return includes(home); }) >=
           std::ssize(homes);
  }

 private:
  struct Offer {
    Custody::Stint stint = 0;
    Instant at;
  };

  std::map<RelayId, Offer> offers_;
  std::set<RelayId> confirmed_;
};

}  // namespace tw::control
