// Who would take on a site's work if it were lost, and whether they could.
#pragma once

#include <optional>
#include <vector>

#include "mesh/mesh.h"
#include "spec/match_spec.h"

namespace tw {

/// What a thread's work may come to with a lost site's.
inline constexpr double kBusyLimit = 0.72;
/// The most that it can be: for light matches, on a thread that runs in real time.
inline constexpr double kBusyLimitInRealTime = 0.76;
/// That limit, for matches that take `leading` cores to lead at no more than 60 ticks a second, and whose
/// standbys could each give up `replay`. `played` goes from 0 to 1 as a thread's matches grow older.
[[nodiscard]] double busy_limit_in_real_time(double leading, double replay, double played);
/// What polling costs a thread, however few matches it has.
inline constexpr double kIdleBusy = 0.02;
/// Below this a relay gives its reserve up for its own players' matches, if other relays can be heirs
/// instead.
inline constexpr double kBusyOpen = 0.5;

/// A site's *cover* is the threads near enough to hold its standbys. All of this is within the viewer's
/// cells.
class Cover {
 public:
  /// The others are taken to keep to the viewer's own `limit`.
  explicit Cover(std::shared_ptr<const MeshView> view, double limit = kBusyLimit);

  /// With under three sites up, no group keeps a majority through the loss of one, and nobody inherits.
  [[nodiscard]] bool is_possible() const { return sites_up_ >= 3; }
  [[nodiscard]] bool is_up(SiteIndex site) const { return sites_[site].up; }

  struct Room {
    double cores = 0;    ///< What would be left of them all together. Negative if they would be short.
    double threads = 0;  ///< Theirs and the site's own: all that may be using that room up.
  };
  /// After the loss of a site. With a `spec`, only among the relays that could seat that match.
  ///
  /// A site of several relays may be so large that its cover would be past the limit with all of them just
  /// kBusyOpen busy. Players would be turned away from idle relays for fear of losing several machines at
  /// once. So then the cover may be booked further, as far as it could play every match with some frames
  /// late.
  [[nodiscard]] Room room_after(SiteIndex lost, const MatchSpec* spec = nullptr) const;

  /// A match that is limited to sites replaces a lost seat at one of its few others, whatever room the rest
  /// have. If that `share` of all matches is like it, this is the least that a thread at one of its sites
  /// would have left after the loss of another, in cores. Infinite where the usual reserves cover it.
  [[nodiscard]] double room_within(const MatchSpec& spec, double share) const;

  /// What each thread of the viewer would take on, in cores, as its share of the standbys that replace the
  /// seats at a lost site.
  [[nodiscard]] double new_seats_after(SiteIndex lost) const { return sites_[lost].new_seats_here; }

  [[nodiscard]] const std::shared_ptr<const MeshView>& view() const { return view_; }

 private:
  struct Share {
    const Relay* relay = nullptr;
    double part = 0;  ///< Of its threads.
  };
  struct SiteState {
    bool up = false;
    bool in_cells = false;  ///< Otherwise it is only a spare, and counts as large as our own site is in them.
    std::vector<Share> shares;  ///< Of relays that are well.
    double threads = 0;
    double seats = 0;
    double new_seats_here = 0;
    mutable std::optional<Room> room_for_any;  ///< Asked on every beat, and costs a pass over the cover.
  };

  void find_shares();
  /// For each thread of the viewer.
  [[nodiscard]] double share_of_new_seats(double seats, std::vector<SiteIndex> cover) const;
  [[nodiscard]] Room add_up_room(SiteIndex lost, const MatchSpec* spec) const;
  [[nodiscard]] std::vector<SiteIndex> covering(SiteIndex lost, const MatchSpec* spec) const;

  std::shared_ptr<const MeshView> view_;
  std::vector<SiteState> sites_;
  double limit_;
  std::size_t group_size_;
  std::size_t sites_up_ = 0;
  double matches_ = 0;
};

}  // namespace tw
