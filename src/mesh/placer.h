// The reasoning behind placement.h, for one match at one moment. Only src/mesh includes this.
#pragma once

#include <limits>

#include "mesh/cells.h"
#include "mesh/placement.h"
#include "mesh/scatter.h"

namespace tw::placer {

inline constexpr double kMovedShareMax = 0.5;
/// For moves that relieve a relay, which need only outpace the growth of its load.
inline constexpr double kShedShare = 0.05;
/// Players are missing frames until enough have gone.
inline constexpr double kLinkShedShare = 0.12;
inline constexpr double kUnfit = std::numeric_limits<double>::infinity();

/// The sites of a group's standbys, with no allocation.
class SiteSet {
 public:
  static constexpr std::size_t kSitesMax = 8;

  [[nodiscard]] SiteSet with(SiteIndex site) const {
    SiteSet more = *this;
    if (count_ < kSitesMax) more.sites_[more.count_++] = site;
    return more;
  }
  [[nodiscard]] std::span<const SiteIndex> all() const { return {sites_.data(), count_}; }
  [[nodiscard]] bool contains(SiteIndex site) const { return std::ranges::count(all(), site) != 0; }

 private:
  std::array<SiteIndex, kSitesMax> sites_{};
  std::size_t count_ = 0;
};

SiteSet sites_of(const Mesh& mesh, std::span<const RelayId> relays, RelayId but = kNoRelay);
/// The longest round trip among the sites.
int diameter_ms(const MeshView& view, const SiteSet& sites);

class Placer {
 public:
  /// Only a group that could have no other seat takes one on a relay that is ailing.
  enum class Ailing : std::uint8_t { kShunned, kTaken };

  explicit Placer(const Placing& placing, Ailing ailing = Ailing::kShunned)
      : placing_(placing),
        ailing_(ailing),
        view_(placing.view),
        mesh_(*view_.mesh),
        me_(view_.me()),
        hash_(std::hash<MatchId>{}(placing.match)),
        group_size_(group_size(mesh_, placing.spec)),
        cell_(find_cell()) {}

  [[nodiscard]] const Relay* new_standby() const { return standby_beside(kNoRelay, Need::kSeat); }
  [[nodiscard]] const Relay* site_mate() const;
  [[nodiscard]] std::vector<RelayId> ranking() const;
  [[nodiscard]] const Relay* better_authority() const;
  [[nodiscard]] const Relay* better_standby() const;
  [[nodiscard]] bool is_overbooked(RelayId heir) const;

 private:
  /// Why a group looks for a standby.
  enum class Need : std::uint8_t { kSeat, kHeir, kBetterSeat, kCell };

  /// To join the standbys but for `leaving`.
  [[nodiscard]] const Relay* standby_beside(RelayId leaving, Need need) const;
  [[nodiscard]] const Relay* draw(std::vector<const Relay*> relays) const;
  [[nodiscard]] double spread(const SiteSet& standbys) const;
  /// What speaks against a relay as a standby, the worst first.
  struct Drawbacks {
    bool leaves_no_heir = false;
    bool full = false;
    bool over_quota = false;
    bool uses_reserve = false;

    auto operator<=>(const Drawbacks&) const = default;
    [[nodiscard]] bool is_crowded() const { return full || over_quota || uses_reserve; }
  };
  [[nodiscard]] double standbys_coming(const Relay& relay) const;
  [[nodiscard]] double standbys_on(const Relay& relay) const;
  /// The most standbys that a thread should hold.
  [[nodiscard]] double quota_among(std::span<const Relay* const> candidates, bool commits_wait) const;
  [[nodiscard]] Drawbacks drawbacks(const Relay& relay, double quota) const;

  [[nodiscard]] const Cell& find_cell() const;
  [[nodiscard]] bool has_able_member(SiteIndex site) const;
  [[nodiscard]] const Relay* spare_at(SiteIndex site) const;
  /// At a site that neither we nor `others` use: any, or only those whose members are all out.
  [[nodiscard]] const Relay* nearest_spare(const SiteSet& others, bool for_a_member) const;
  /// Who may be asked to join standbys at these sites.
  [[nodiscard]] std::vector<const Relay*> candidates_beside(const SiteSet& others) const;

  /// In millicores: what a relay would have left after the loss of our site, and what a match of ours takes.
  [[nodiscard]] double heir_room(const Relay& relay) const;
  [[nodiscard]] double match_millicores() const { return view_.of(me_).load.costs.leading / 1000.0; }
  [[nodiscard]] bool could_inherit(const Relay& relay) const {
    return heir_room(relay) >= match_millicores();
  }
  /// It could inherit the match, or would at least be less overbooked with it than `heir` is.
  [[nodiscard]] bool could_relieve(const Relay& relay, const Relay& heir) const {
    return heir_room(relay) - match_millicores() >= std::min(heir_room(heir), 0.0);
  }
  /// The standby with the most room to inherit. Null if there is none.
  [[nodiscard]] const Relay* roomiest_heir(RelayId but = kNoRelay) const;
  [[nodiscard]] bool has_heir(RelayId but) const;
  [[nodiscard]] bool our_turn_to_relieve(const Relay& heir, const Relay& other) const;
  [[nodiscard]] const Relay* standby_to_inherit(RelayId leaving) const;
  [[nodiscard]] double heir_time(RelayId id) const;
  /// It has no reserve left, or far more standbys than the other members.
  [[nodiscard]] bool is_overburdened(const Relay& standby) const;
  /// It is outside the cell, and would not be asked now.
  [[nodiscard]] bool is_misplaced(const Relay& standby) const;
  [[nodiscard]] RelayId least_useful_standby() const;

  enum class Move : std::uint8_t { kPinned, kBetterSite, kWithinSite, kRelief, kLinkRelief };
  [[nodiscard]] bool uses_reserve(Move move) const {
    return move >= Move::kRelief || view_.of(me_).load.pressed;
  }
  [[nodiscard]] bool welcomes(const Relay& relay, Move move) const;
  [[nodiscard]] std::vector<const Relay*> leaders_at(SiteIndex site, Move move) const;
  [[nodiscard]] const Relay* leader_at(SiteIndex site, Move move) const;
  [[nodiscard]] const Relay* relief() const;
  [[nodiscard]] std::optional<SiteIndex> home() const;
  [[nodiscard]] const Relay* preferred_at(SiteIndex site) const;
  [[nodiscard]] bool keeps_preference(SiteIndex site) const;

  [[nodiscard]] int lag_ms(SiteIndex site) const;
  [[nodiscard]] bool clearly_better(SiteIndex site) const;
  /// It could hold a seat of this match. It is usable unless it has also just failed to.
  [[nodiscard]] bool able(const Relay& relay) const;
  [[nodiscard]] bool usable(const Relay& relay) const;
  [[nodiscard]] bool steady(const Relay& relay) const;
  [[nodiscard]] double share_for(const Relay& target, Move move) const;
  [[nodiscard]] bool our_turn(double share) const;
  [[nodiscard]] double race(const Relay& relay, double weight) const {
    return race_time(scatter(hash_, static_cast<std::uint64_t>(relay.id)), weight);
  }

  const Placing& placing_;
  Ailing ailing_;
  const MeshView& view_;
  const Mesh& mesh_;
  const Relay& me_;
  std::uint64_t hash_;
  std::size_t group_size_;
  const Cell& cell_;
};

}  // namespace tw::placer
