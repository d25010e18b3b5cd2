// One simulated run: a mesh, its matches, and the faults that are in force.
#pragma once

#include <deque>

#include "lab/sim/failures.h"
#include "lab/sim/layout.h"
#include "lab/sim/roll.h"
#include "lab/sim/true_clocks.h"
#include "lab/sim/wiretap.h"

namespace tw::sim {

class Fixture;

/// The span of a fault that only World::heal() ends.
inline constexpr Duration kForGood = 1000h;

/// What a run did and how much of it was checked. All are counts, so that runs can be summed.
struct Tally {
  std::uint64_t simulated_ms = 0;
  std::uint64_t faults = 0;
  std::uint64_t takeovers = 0;
  std::uint64_t handoffs = 0;
  std::uint64_t matches = 0;
  std::uint64_t saved = 0;
  std::uint64_t beyond_saving = 0;  ///< They lost a majority of their seats.
  std::uint64_t recordings = 0;     ///< Downloaded and replayed.
  std::uint64_t frames = 0;
  std::uint64_t inputs = 0;
  std::uint64_t arrivals = 0;     ///< Inputs held to the window by their exact time of arrival.
  std::uint64_t lone_faults = 0;  ///< After which play had to go on within a second.

  Tally& operator+=(const Tally& other);
};

class World : MachineObserver, Wiretap::Listener {
 public:
  /// Starts every listed relay.
  World(Layout mesh_layout, std::uint64_t seed, std::ostream* trace = nullptr);
  ~World() override;

  /// The backend asks for a match, again and again until it gets one, and its players join.
  Fixture& host(MatchPlan plan);

  void run_for(Duration span) { timeline.run_until(timeline.now() + span); }
  /// Returns whether `done` came true in time.
  bool run_until(const std::function<bool()>& done, Duration limit);

  /// Notes a fault that has just begun, and calls `undo` after `span`, or at heal() if that is sooner.
  void begin_fault(const std::string& what, Duration span, std::function<void()> undo);
  /// The newest fault is not the clean failure of a relay or of links, so promise 5 sets no time for
  /// getting over it.
  void excuse_fault() { lone_fault_since_.reset(); }
  void heal();
  /// Whether any fault is in force that will end by itself.
  [[nodiscard]] bool has_passing_faults() const;
  /// Heals everything, ends every match, waits for its result and for every drain, and checks its history.
  void conclude();

  /// When the only fault in force began, if none was in force before it.
  [[nodiscard]] std::optional<Instant> lone_fault_since() const { return lone_fault_since_; }
  [[nodiscard]] const Roll& roll(const MatchId& match) { return rolls_.of(match); }
  /// On how many sites the result has been durable.
  [[nodiscard]] std::size_t sites_that_stored(const MatchId& match) const;
  [[nodiscard]] Place place_of(Node relay) const { return layout.sites[mesh->relays[relay].site].place; }
  /// From a place to each relay that is attached so far.
  [[nodiscard]] std::vector<lab::Link> links_from(const Place& place, const lab::Link& added) const;
  /// A clock will be wrong for `span`, in a way that lets this relay overstay the lease that it holds. Until
  /// that has run out it may publish stale provisional states. Everything else must still hold.
  void distrust_lease(Node relay, Duration span);
  /// Relays are about to read this file, and then refuse what comes from those that it lacks.
  void expect_refusals(const std::shared_ptr<const Mesh>& smaller);
  /// Tells a new auditor what happened before the backend had the match.
  void brief(Auditor& auditor, const MatchId& match);

  const Layout layout;
  Timeline timeline;
  lab::Dice dice;
  Failures failures{timeline};
  Network network;
  const std::shared_ptr<const Game> game;
  const std::shared_ptr<const Mesh> mesh;
  Machines machines;
  std::vector<std::unique_ptr<Fixture>> fixtures;
  Tally tally;
  KnownLinks known_links;
  /// By relay: the datagrams that it has sent to players, if there is a budget for them.
  std::map<Node, std::uint64_t> down_bytes;
  /// Of confirmed views that differ from the earlier head on which they lean.
  std::map<Node, std::uint64_t> amending_bytes;
  /// Times that a disk lost what it had synced. A saved result must outlive one.
  unsigned disk_losses = 0;
  /// By an empty or an older one, whatever they held. A recording must outlive one.
  unsigned disks_replaced = 0;
  /// How many disks have lost their note that a match was born.
  std::map<MatchId, unsigned> births_erased;
  bool game_trusted = true;
  bool site_retired = false;
  /// Relays that another's mesh file may lack, so that what they send it may be refused.
  NodeSet dropped = 0;
  /// Lets faults strike at the moments that matter.
  std::function<void(Node, const Report&)> on_report;

 private:
  struct Fault {
    std::string what;
    bool lasting = false;
    std::function<void()> undo;
  };
  struct Stored {
    Bytes result;
    NodeSet sites = 0;
  };

  void queued(const Machine& machine, const Datagram& datagram) override;
  void reported(const Machine& machine, const Report& report) override;
  void turned(const Machine& machine, const Shard& shard, Instant began, Instant finished) override;
  void called_saved(const MatchId& match) override;
  void made_durable(const Machine& machine, const store::Copy& copy) override;
  void drained(const Machine& machine) override;
  void welcomed(Node relay, const Hello& link) override;
  void sent_down(Node relay, const Hello& link, const down::Message& message) override;
  void came_up(Node relay, const Hello& link, const up::Message& message) override;
  void came_unlinked(Node relay, const Hello& sender, const up::Inputs& inputs) override;
  void passed_up(Node from, Node relay, const between::Up& up) override;
  void dismissal_came(SeatToken seat) override { rolls_.dismissal_came(seat); }
  void sent_between(Node from, Node to, const between::Message& message) override;
  void misbehaved(const std::string& what) override { failures.add("protocol", "{}", what); }

  void end_fault(Fault& fault);
  Fixture* fixture_of(const MatchId& match);
  [[nodiscard]] Auditor::Post post_of(Node relay) const;
  /// Restarts those that are down, and says whether no drain is left.
  bool restart_relays();
  /// A repeated creation makes a match that nobody joins, and a drain may rightly wait for that too.
  void end_unplayed_matches(Machine& via);

  Wiretap wiretap_;
  Rolls rolls_;
  std::set<MatchId> led_;
  std::map<MatchId, Stored> stored_;
  std::map<MatchId, std::vector<Bytes>> early_appends_;  ///< From before the backend had the match.
  std::map<MatchId, TrueClocks> early_clocks_;           ///< Likewise.
  std::map<Node, Instant> lease_trusted_from_;
  std::deque<Fault> faults_;
  std::size_t faults_in_force_ = 0;
  std::optional<Instant> lone_fault_since_;
};

}  // namespace tw::sim
