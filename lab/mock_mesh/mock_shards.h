// Stands in for the shards of every relay. A match is a list of seats that moves as the real placement
// says, and costs its threads a fixed share of their time. Nobody plays.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "exchange/exchange.h"
#include "mesh/recruits.h"

namespace tw::lab {

class MockMesh;

class MockShards {
 public:
  struct Match {
    MatchSpec spec;
    Whereabouts whereabouts;
    Instant led_at;  ///< When its authority last had a majority.
    Instant placed_at;
    Instant reported_at;
    Instant joined_at;
    int handoffs = 0;
    int takeovers = 0;
    std::optional<MatchDate> ended{};
    bool far = false;              ///< It is led from beyond the region of its best site.
    Instant moved_at = joined_at;  ///< Until it first does, about when it was born.
    bool was_sent_here = false;

    [[nodiscard]] RelayId authority() const { return whereabouts.seats.front(); }
  };

  explicit MockShards(MockMesh& world) : world_(world) {}

  void obey(RelayId relay, PortIndex port, const Order& order);
  void crash(RelayId relay);
  /// Returns when to call again.
  Instant run();

  /// A match leaves when it is saved, or when it has lost its majority for good.
  [[nodiscard]] const std::map<MatchId, Match>& matches() const { return matches_; }
  [[nodiscard]] const std::set<MatchId>& saved() const { return saved_; }
  [[nodiscard]] const std::vector<order::Sighting>& sightings() const { return sightings_; }
  /// As last reported. What the mean of its threads is asked to do, which may be over 1.
  [[nodiscard]] double demand(RelayId relay) const { return relays_.at(relay).demand; }
  /// As last reported, by its last thread.
  [[nodiscard]] const report::Load& load(RelayId relay) const { return relays_.at(relay).load; }
  [[nodiscard]] static MatchResult result_of(const MatchId& match, MatchDate ended = {});
  /// The date that a match would get if it ended there now.
  [[nodiscard]] MatchDate date_at(RelayId relay) const;

  double match_cost = 0.002;
  double standby_cost = 0.0005;
  std::map<GameVersion, double> game_factors;  ///< For games that cost more than that.
  double match_link_share = 0;                 ///< Of one thread's part of its relay's link.
  double far_factor = 1;                       ///< For matches that are far from their players.
  /// Changes a thread's report before it is made.
  std::function<void(RelayId, report::Load&)> meddle;
  /// How long a new match waits for its players. Until then it costs far less.
  Duration loading_time{};
  bool dates_results = true;  ///< Releases up to 0.5 did not.

 private:
  struct Host {
    std::shared_ptr<const MeshView> view;
    WallClock wall_clock;
    bool draining = false;
    double demand = 0;
    report::Load load;
    std::map<PortIndex, Recruits> recruits;
  };

  void found(RelayId relay, PortIndex port, const order::Found& order);
  /// Returns whether the match lives on.
  bool tend(Match& match);
  void place(Match& match);
  void lead(Match& match, RelayId successor);
  void tell(const Match& match, Report report);
  /// Returns what the seat costs.
  double count_seat(const Match& match, std::size_t rank, report::Load& load) const;
  void report_loads();

  MockMesh& world_;
  std::unordered_map<RelayId, Host> relays_;
  std::map<MatchId, Match> matches_;
  std::set<MatchId> saved_;
  std::vector<order::Sighting> sightings_;
};

}  // namespace tw::lab
