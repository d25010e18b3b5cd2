// Which threads may share a match. Each busy peer costs a thread hundreds of datagrams a second, whatever the
// load, so a match stays in a cell: a few threads of near sites.
//
// Cells follow from the mesh file and the cell map alone. So all relays plan the same ones, and no load or
// fault changes them. Only the number of peers depends on that agreement, and no promise does.
#pragma once

#include <span>

#include "mesh/cell_map.h"
#include "mesh/thread_table.h"

namespace tw {

/// The threads of other sites that share a cell with one thread. It gets more than the first only beside a
/// very large site or if cells would otherwise lack near sites, and more than the second only if they would
/// lack sites altogether.
inline constexpr std::size_t kPartnersMax = 8;
inline constexpr std::size_t kPartnersBesideLargeSiteMax = 12;

inline constexpr std::size_t kLanes = 256;

struct Cell {
  std::uint32_t number = 0;  ///< Among those of its region.
  /// It selects the cell's thread at each of the relays, and so does every `lane_step`th after it. A match
  /// that is born in the cell gets one of those.
  std::uint8_t lane = 0;
  std::size_t lane_step = kLanes;
  /// Those whose thread has this as its own cell, and then those that lend a thread of another's.
  std::vector<const Relay*> relays{};
  std::size_t borrowed = 0;  ///< How many of the latter.
  /// At another site, if the cell has no site more than a group needs.
  const Relay* spare = nullptr;
  /// Who else may carry messages or players when its own trunks fail: the nearest sites first, and as many as
  /// bring it to kPartnersMax threads.
  std::vector<const Relay*> outsiders{};

  [[nodiscard]] bool has(RelayId id) const { return std::ranges::count(relays, id, &Relay::id) != 0; }
  [[nodiscard]] bool has_site(SiteIndex site) const {
    return std::ranges::count(relays, site, &Relay::site) != 0;
  }
  [[nodiscard]] bool has_lane(std::size_t other) const { return other % lane_step == lane; }
  [[nodiscard]] std::uint8_t draw_lane(std::uint64_t random) const {
    return static_cast<std::uint8_t>(lane + lane_step * (random % ((kLanes - 1 - lane) / lane_step + 1)));
  }
  [[nodiscard]] Peer thread_at(const Relay& relay) const { return {relay.id, relay.port_for_lane(lane)}; }
};

class Cells {
 public:
  Cells(std::shared_ptr<const Mesh> mesh, const CellMap& map);
  Cells(const Cells&) = delete;
  Cells& operator=(const Cells&) = delete;

  /// The cells that a thread is in, its own first. None for a thread that holds no seats.
  [[nodiscard]] std::span<const Cell* const> of(Peer thread) const;
  /// Null if the relay holds no seats.
  [[nodiscard]] const Cell* cell_of(const MatchId& match, RelayId seat) const;
  /// In rising order.
  [[nodiscard]] std::vector<Peer> partners(Peer thread) const;
  /// A site's relays, in the order in which they stand in for a cell's members.
  [[nodiscard]] std::vector<const Relay*> spares(const Cell& cell, SiteIndex site) const;

  struct WayIn {
    const Relay* relay = nullptr;
    Address address;
  };
  /// A thread of each of a site's entry relays, in the order in which the players of a match with a seat at
  /// `seat` should use them. The matches of one cell share as few as will keep the whole site in use.
  [[nodiscard]] std::vector<WayIn> entries(SiteIndex site, const MatchId& match, RelayId seat) const;
  /// Those of every site.
  [[nodiscard]] std::vector<WayIn> entries(const MatchId& match, RelayId seat) const;
  /// Likewise a site's relays with seats, for players who are quicker by way of that site.
  [[nodiscard]] std::vector<const Relay*> detours(SiteIndex site, const MatchId& match, RelayId seat) const;

  /// Both hold seats.
  [[nodiscard]] bool share_a_region(SiteIndex a, SiteIndex b) const {
    return sites_[a].region == sites_[b].region;
  }
  [[nodiscard]] const SiteDistances& distances() const { return distances_; }
  /// For the next CellMap.
  [[nodiscard]] const std::vector<CellRun>& runs() const { return runs_; }

 private:
  struct SiteRelays {
    std::vector<const Relay*> seats;
    std::vector<const Relay*> entries;
    std::size_t cells = 1;  ///< Of the nearest region.
    std::size_t region = 0;
  };

  void name_outsiders(Cell& cell) const;

  std::shared_ptr<const Mesh> mesh_;
  SiteDistances distances_;
  std::vector<SiteRelays> sites_;
  std::vector<Cell> cells_;
  std::vector<CellRun> runs_;
  ThreadTable<std::vector<const Cell*>> of_thread_;
};

}  // namespace tw
