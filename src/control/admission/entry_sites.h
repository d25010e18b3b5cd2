// Each site's entry relays, and the sites that its players would come in by if it were lost.
#pragma once

#include <map>

#include "exchange/exchange.h"
#include "mesh/mesh.h"

namespace tw::control {

/// RelayLoad::linked, from the reports of the viewer's threads.
[[nodiscard]] std::vector<LinkedPlayers> linked_by_site(std::span<const report::Load> threads,
                                                        const MeshView& view);

class EntrySites {
 public:
  /// Of a site's entry relays that are well. One that is ailing gets no tickets, and counts as lost already.
  struct Load {
    double cores_used = 0;
    double cores_awaited = 0;  ///< Beside those.
    std::size_t threads = 0;
    std::map<SiteIndex, double> linked;  ///< See RelayLoad.
  };
  /// Of one site's players, by the site that they would turn to.
  using Shares = std::map<SiteIndex, double>;

  /// The view must outlive it.
  explicit EntrySites(const MeshView& view);

  [[nodiscard]] const std::map<SiteIndex, Load>& well() const { return well_; }
  /// How second ways are dealt, where we have the choice: to the nearest other site, and then the next within
  /// a region's reach, until they have as many threads as this one. Load plays no part, since a ticket cannot
  /// follow it.
  [[nodiscard]] Shares dealt(SiteIndex site) const;
  /// The one that this match is dealt, if the site needs several.
  [[nodiscard]] std::optional<SiteIndex> dealt_to(SiteIndex site, const MatchId& match) const;
  /// Where a well site's players keep their other links. One with several counts at each, and one with none
  /// is taken to have been dealt, so the shares add up to 1 or more.
  [[nodiscard]] Shares fallbacks(SiteIndex site) const;

 private:
  const MeshView& view_;
  std::map<SiteIndex, Load> well_;
};

}  // namespace tw::control
