#include "control/results/homes.h"

namespace tw {

Homes::Homes(const Roster& roster)
    : copies_(roster.copies), layout_(roster.layout()), key_(roster.key()), table_(kSlotCount) {
  for (const Roster::Site& site : roster.sites) {
    if (roster.sites.size() > 1) sites_.push_back({scatter_text(site.name)});
    for (const Roster::Member& relay : site.relays) {
      // The relays of a lone site stand in for sites, and rank as they would within it.
      if (roster.sites.size() == 1) sites_.push_back({static_cast<std::uint64_t>(relay.id)});
      sites_.back().relays.push_back(relay.id);
      site_of_.emplace_back(relay.id, sites_.size() - 1);
    }
  }
  std::ranges::sort(site_of_);
  count_ = std::min(kHomesMax, sites_.size());
}

std::span<const RelayId> Homes::of(Slot slot) const {
  auto& row = table_[slot];
  if (row[0] == kNoRelay) {
    std::vector<std::pair<std::uint64_t, const Candidate*>> ranks;
    ranks.reserve(sites_.size());
    for (const Candidate& site : sites_) ranks.emplace_back(scatter(site.key, slot), &site);
    std::ranges::partial_sort(ranks, ranks.begin() + static_cast<std::ptrdiff_t>(count_));
    for (std::size_t i = 0; i < count_; ++i) {
      row[i] = std::ranges::min(ranks[i].second->relays, {},
                                [&](RelayId id) { return scatter(static_cast<std::uint64_t>(id), slot); });
    }
  }
  return {row.data(), count_};
}

bool Homes::includes(Slot slot, RelayId relay) const {
  return std::ranges::count(of(slot), relay) != 0;
}

std::vector<RelayId> Homes::others_of(Slot slot) const {
  std::vector<RelayId> others;
  for (const auto& [relay, site] : site_of_) {
    if (!includes(slot, relay)) others.push_back(relay);
  }
  std::ranges::sort(others, {}, [&](RelayId id) { return scatter(static_cast<std::uint64_t>(id), slot); });
  return others;
}

bool Homes::are_apart(RelayId a, RelayId b) const {
  const auto site_of = [&](RelayId relay) {
    const auto found = std::ranges::lower_bound(site_of_, std::pair(relay, std::size_t{0}));
    return found != site_of_.end() && found->first == relay ? std::optional(found->second) : std::nullopt;
  };
  return site_of(a) && site_of(b) && site_of(a) != site_of(b);
}

}  // namespace tw
