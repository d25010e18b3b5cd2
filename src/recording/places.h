// Where a recording belongs. Its homes are chosen with no regard to budgets or free disk, so where too many
// of them store no recordings, other relays take their places.
#pragma once

#include <set>

#include "recording/host.h"

namespace tw::recording {

class Places {
 public:
  explicit Places(const Host& host) : host_(host) {}

  /// As its last answer showed. A relay is presumed to.
  void note(RelayId relay, bool stores);

  [[nodiscard]] bool needs_substitutes(const MatchId& match) const;
  /// `relays` has the match's homes. Each that is added is on a site where none of them stores any.
  void add_substitutes(const MatchId& match, std::vector<RelayId>& relays) const;

 private:
  [[nodiscard]] bool stores(RelayId relay) const { return !without_room_.contains(relay); }
  [[nodiscard]] bool are_enough(const MatchId& match, std::span<const RelayId> relays) const;

  const Host& host_;
  std::set<RelayId> without_room_;
};

}  // namespace tw::recording
