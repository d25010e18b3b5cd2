#include "mesh/cell_plan.h"

#include <map>
#include <numeric>

#include "mesh/cell_layout.h"
#include "mesh/regions.h"
#include "mesh/scatter.h"

namespace tw {
namespace {

/// A cell borrows from this much further than it must, to keep every thread to kPartnersMax.
constexpr int kLendersReachMs = 30;
/// Times the mean of the other sites of its region.
constexpr double kLargeSite = 3.5;

Region sites_in(const Cell& cell) {
  Region sites;
  for (const Relay* const relay : cell.relays) {
    if (std::ranges::count(sites, relay->site) == 0) sites.push_back(relay->site);
  }
  return sites;
}

/// Further lanes spread its matches over relays with more threads than its own have, such as spectators use.
std::size_t lane_step_of(const Cell& cell, std::size_t cells) {
  if (cell.number >= cells) return kLanes;
  std::size_t step = std::lcm(cells, cell.spare != nullptr ? cell.spare->threads : 1);
  for (const Relay* const relay : cell.relays) step = std::min(std::lcm(step, relay->threads), kLanes);
  return step;
}

/// A joined relay that restarts has a new id, and its last is remembered for a while. Only one of those can
/// be running, so only the first is planned for. This maps the others to it.
std::map<const Relay*, const Relay*> find_twins(const Mesh& mesh) {
  std::map<std::pair<RelayId, SiteIndex>, const Relay*> planned;
  std::map<const Relay*, const Relay*> twins;
  for (const Relay& relay : mesh.joined()) {
    if (relay.entry) continue;
    const auto [first, is_first] = planned.try_emplace({lasting_id(relay), relay.site}, &relay);
    if (!is_first) twins[&relay] = first->second;
  }
  return twins;
}

struct Thread {
  struct Partner {
    const Thread* thread = nullptr;
    SiteIndex site = 0;
  };

  std::size_t cells = 0;  ///< That it is in, or is the spare of.
  std::vector<Partner> partners;
  /// What the loss of a site would add to their number, through spares.
  std::map<SiteIndex, std::ptrdiff_t> gains;

  [[nodiscard]] bool knows(const Thread& other) const {
    return std::ranges::count(partners, &other, &Partner::thread) != 0;
  }
  [[nodiscard]] std::ptrdiff_t partners_after(SiteIndex lost) const {
    const auto gain = gains.find(lost);
    return std::ssize(partners) - std::ranges::count(partners, lost, &Partner::site) +
           (gain != gains.end() ? gain->second : 0);
  }
};

class Planner {
 public:
  Planner(const Mesh& mesh, const SiteDistances& distances);

  CellPlan plan(std::span<const CellRun> previous);

 private:
  /// What a cell wants another site for.
  enum class Need : std::uint8_t {
    kGroup,   ///< To seat a whole group.
    kSpare,   ///< To do so after the loss of a site.
    kChoice,  ///< To have every site of its region.
  };
  /// Of taking a thread in.
  struct Effect {
    std::size_t most_partners = 0;  ///< That any thread which gained one would have.
    std::size_t new_pairs = 0;
  };

  [[nodiscard]] bool has_large_site(const Region& region) const;
  [[nodiscard]] CellShape shape_for(std::size_t region) const;
  /// The other sites with seats, by their longest round trip to these, since a takeover waits for that one.
  /// Those at no known distance are left out.
  [[nodiscard]] std::vector<std::pair<int, SiteIndex>> sites_near(const Region& sites) const;
  [[nodiscard]] const Relay* find_lender(const Cell& cell, Need need) const;
  [[nodiscard]] Effect as_member(const Cell& cell, const Relay& lender) const;
  [[nodiscard]] Effect as_spare(const Cell& cell, const Relay& lender) const;
  void borrow(std::span<Cell> cells, std::size_t sites, Need need);
  void add_member(Cell& cell, const Relay& relay);
  void name_spare(Cell& cell);
  void add_twins(CellPlan& plan) const;

  const Mesh& mesh_;
  const SiteDistances& distances_;
  std::map<const Relay*, const Relay*> twins_;
  std::size_t group_size_;
  std::vector<Region> regions_;
  std::vector<CellShape> shapes_;
  std::vector<std::size_t> region_of_;  ///< By site, like the next.
  std::vector<std::vector<const Relay*>> site_relays_;
  ThreadTable<Thread> threads_;
};

Planner::Planner(const Mesh& mesh, const SiteDistances& distances)
    : mesh_(mesh),
      distances_(distances),
      twins_(find_twins(mesh)),
      group_size_(mesh.group_size()),
      regions_(divide_into_regions(mesh, distances)),
      region_of_(mesh.sites.size()),
      site_relays_(mesh.sites.size()),
      threads_(mesh) {
  for (std::size_t region = 0; region < regions_.size(); ++region) {
    for (const SiteIndex site : regions_[region]) region_of_[site] = region;
  }
  for (const Relay& relay : mesh.relays) {
    if (!relay.entry && !twins_.contains(&relay)) site_relays_[relay.site].push_back(&relay);
  }
}

CellPlan Planner::plan(std::span<const CellRun> previous) {
  CellPlan plan;
  plan.regions = region_of_;
  plan.cells_near.assign(mesh_.sites.size(), 1);
  for (std::size_t region = 0; region < regions_.size(); ++region) {
    std::vector<const Relay*> relays;
    for (const Relay& relay : mesh_.relays) {
      if (!relay.entry && !twins_.contains(&relay) && region_of_[relay.site] == region)
        relays.push_back(&relay);
    }
    const CellLayout layout = lay_out_cells(relays, shapes_.emplace_back(shape_for(region)), previous);
    plan.runs.insert(plan.runs.end(), layout.runs.begin(), layout.runs.end());
    for (const Cell& laid : layout.cells) {
      Cell& cell = plan.cells.emplace_back(Cell{laid.number, laid.lane});
      for (const Relay* const relay : laid.relays) add_member(cell, *relay);
    }
    for (const SiteIndex site : regions_[region]) plan.cells_near[site] = layout.cells.size();
  }
  std::ranges::sort(plan.runs, {}, &CellRun::relay);
  for (std::size_t site = 0; site < plan.cells_near.size(); ++site) {
    if (!site_relays_[site].empty()) continue;
    const auto near = sites_near({static_cast<SiteIndex>(site)});
    if (!near.empty()) plan.cells_near[site] = plan.cells_near[near.front().second];
  }

  borrow(plan.cells, group_size_, Need::kGroup);
  borrow(plan.cells, kRegionSitesMax, Need::kChoice);
  for (Cell& cell : plan.cells) {
    if (sites_in(cell).size() == group_size_) name_spare(cell);
    cell.lane_step = lane_step_of(cell, plan.cells_near[cell.relays.front()->site]);
  }
  add_twins(plan);
  return plan;
}

void Planner::add_twins(CellPlan& plan) const {
  for (const auto& [twin, planned] : twins_) {
    for (Cell& cell : plan.cells) {
      const auto place = std::ranges::find(cell.relays, planned);
      if (place == cell.relays.end()) continue;
      if (static_cast<std::size_t>(cell.relays.end() - place) <= cell.borrowed) ++cell.borrowed;
      cell.relays.insert(place + 1, twin);
    }
  }
}

bool Planner::has_large_site(const Region& region) const {
  double all = 0;
  double most = 0;
  for (const SiteIndex site : region) {
    const auto threads = static_cast<double>(threads_of(site_relays_[site]));
    all += threads;
    most = std::max(most, threads);
  }
  return region.size() > 1 && most >= kLargeSite * (all - most) / static_cast<double>(region.size() - 1);
}

/// A spare gains most of a cell as partners. So a region with no site to spare has small cells, and its
/// nearest neighbour leaves room in its own.
CellShape Planner::shape_for(std::size_t region) const {
  if (regions_[region].size() <= group_size_) return {group_size_, regions_[region].size() + 1};
  // Smaller cells would seldom have a sixth site, and a spare stands by for all the matches of two.
  if (group_size_ > kSeatsForFailover) return {group_size_ + 1, kPartnersMax + 1};
  // Its threads would leave small cells too few others to hold their standbys, and to inherit from them.
  if (has_large_site(regions_[region])) return {group_size_ + 1, kPartnersBesideLargeSiteMax - 1};
  const bool lends = std::ranges::any_of(regions_, [&](const Region& other) {
    if (other.size() > group_size_) return false;
    const auto near = sites_near(other);
    return !near.empty() && region_of_[near.front().second] == region;
  });
  return {group_size_ + 1, kPartnersMax - (lends ? 1 : 0)};
}

std::vector<std::pair<int, SiteIndex>> Planner::sites_near(const Region& sites) const {
  std::vector<std::pair<int, SiteIndex>> near;
  for (const Region& region : regions_) {
    for (const SiteIndex other : region) {
      if (std::ranges::count(sites, other) != 0) continue;
      int longest_ms = 0;
      for (const SiteIndex site : sites) longest_ms = std::max(longest_ms, distances_.between(site, other));
      if (longest_ms < SiteDistances::kUnknown) near.emplace_back(longest_ms, other);
    }
  }
  std::ranges::stable_sort(near, {}, &std::pair<int, SiteIndex>::first);
  return near;
}

/// In rounds, so that no cell takes for its fifth site what another needs for its fourth.
void Planner::borrow(std::span<Cell> cells, std::size_t sites, Need need) {
  for (std::size_t has = 1; has < sites; ++has) {
    for (Cell& cell : cells) {
      const Relay* const lender = sites_in(cell).size() == has ? find_lender(cell, need) : nullptr;
      if (lender == nullptr) continue;
      add_member(cell, *lender);
      ++cell.borrowed;
    }
  }
}

const Relay* Planner::find_lender(const Cell& cell, Need need) const {
  const auto near = sites_near(sites_in(cell));
  const Relay* best = nullptr;
  std::tuple<std::size_t, bool, std::size_t, int, std::size_t, std::size_t, std::uint64_t> least;
  for (const auto& [rtt_ms, site] : near) {
    if (need == Need::kChoice && region_of_[site] != region_of_[cell.relays.front()->site]) continue;
    const bool far = rtt_ms > near.front().first + kLendersReachMs;
    if (far && best != nullptr && std::get<0>(least) == kPartnersBesideLargeSiteMax) break;
    const std::size_t usual =
        has_large_site(regions_[region_of_[site]]) ? kPartnersBesideLargeSiteMax : kPartnersMax;
    for (const Relay* const relay : site_relays_[site]) {
      const auto [most, new_pairs] = need == Need::kSpare ? as_spare(cell, *relay) : as_member(cell, *relay);
      if (need == Need::kChoice && most >= shapes_[region_of_[site]].threads_max) continue;
      const std::tuple drawbacks(
          std::max(most, kPartnersBesideLargeSiteMax), far, most > usual ? most : 0, rtt_ms,
          threads_.in_lane(*relay, cell.lane).cells, new_pairs,
          scatter(static_cast<std::uint64_t>(relay->id), cell.number / relay->threads));
      if (best == nullptr || drawbacks < least) std::tie(best, least) = std::pair(relay, drawbacks);
    }
  }
  return best;
}

Planner::Effect Planner::as_member(const Cell& cell, const Relay& lender) const {
  const Thread& joining = threads_.in_lane(lender, cell.lane);
  Effect effect;
  for (const Relay* const relay : cell.relays) {
    const Thread& member = threads_.in_lane(*relay, cell.lane);
    if (joining.knows(member)) continue;
    ++effect.new_pairs;
    effect.most_partners = std::max(
        {effect.most_partners, member.partners.size() + 1, joining.partners.size() + effect.new_pairs});
  }
  return effect;
}

/// The members only exchange one partner for another.
Planner::Effect Planner::as_spare(const Cell& cell, const Relay& lender) const {
  const Thread& spare = threads_.in_lane(lender, cell.lane);
  Effect effect;
  for (const Relay* const lost : cell.relays) {
    const auto gained = std::ranges::count_if(cell.relays, [&](const Relay* relay) {
      return relay->site != lost->site && !spare.knows(threads_.in_lane(*relay, cell.lane));
    });
    effect.new_pairs = std::max<std::size_t>(effect.new_pairs, gained);
    effect.most_partners =
        std::max<std::size_t>(effect.most_partners, spare.partners_after(lost->site) + gained);
  }
  return effect;
}

void Planner::add_member(Cell& cell, const Relay& relay) {
  Thread& joining = threads_.in_lane(relay, cell.lane);
  for (const Relay* const other : cell.relays) {
    Thread& member = threads_.in_lane(*other, cell.lane);
    if (other->site == relay.site || joining.knows(member)) continue;
    joining.partners.push_back({&member, other->site});
    member.partners.push_back({&joining, relay.site});
  }
  cell.relays.push_back(&relay);
  ++joining.cells;
}

void Planner::name_spare(Cell& cell) {
  cell.spare = find_lender(cell, Need::kSpare);
  if (cell.spare == nullptr) return;
  Thread& spare = threads_.in_lane(*cell.spare, cell.lane);
  ++spare.cells;
  for (const SiteIndex lost : sites_in(cell)) {
    for (const Relay* const relay : cell.relays) {
      Thread& member = threads_.in_lane(*relay, cell.lane);
      if (relay->site == lost || spare.knows(member)) continue;
      ++spare.gains[lost];
      ++member.gains[lost];
    }
  }
}

}  // namespace

CellPlan plan_cells(const Mesh& mesh, const SiteDistances& distances, std::span<const CellRun> previous) {
  return Planner(mesh, distances).plan(previous);
}

}  // namespace tw
