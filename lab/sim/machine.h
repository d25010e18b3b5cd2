// A simulated machine that runs one relay: the production control plane and shards, in place of the
// threads, sockets and disk that src/relay gives them.
#pragma once

#include <memory>

#include "control/control_plane.h"
#include "lab/sim/fallible_host.h"
#include "lab/sim/memory_recordings.h"
#include "lab/sim/network.h"
#include "lab/sim/prices.h"
#include "store/memory_store.h"

namespace tw {
class Shard;
}

namespace tw::sim {

class Machine;

/// What the rest of the simulation may learn of a machine's doings.
class MachineObserver {
 public:
  virtual ~MachineObserver() = default;

  /// A shard's socket took the datagram, which the shard will read unless the machine crashes.
  virtual void queued(const Machine& machine, const Datagram& datagram) = 0;
  virtual void reported(const Machine& machine, const Report& report) = 0;
  /// One of its shards has finished a turn. `began` is the true time, and `finished` the machine's.
  virtual void turned(const Machine& machine, const Shard& shard, Instant began, Instant finished) = 0;
  /// The machine's control plane told a shard that a result is saved.
  virtual void called_saved(const MatchId& match) = 0;
  virtual void made_durable(const Machine& machine, const store::Copy& copy) = 0;
  /// Its process is about to exit of its own accord.
  virtual void drained(const Machine& machine) = 0;
};

/// Shards whose work takes time in proportion to their traffic, so that overload can feed on itself. Any
/// number of machines can be starved at once.
struct Starvation {
  /// What a small datagram takes to read. A long one takes more, and sending takes double.
  Duration per_datagram{};
  /// How long a shard waits for a core, on average, before each turn.
  Duration wait_for_core{};
  /// The share of its core that a shard gets amid that work. It knows that it waits for the rest.
  double core_share = 1;

  bool operator==(const Starvation&) const = default;
};

class Machine : public Host {
 public:
  static constexpr Duration kUsualDiskLatency = 3ms;

  struct Surroundings {
    Timeline& timeline;
    Network& network;
    MachineObserver& observer;
    std::shared_ptr<const Mesh> mesh;
    GameList games;
    std::uint64_t egress_bytes_per_s = 0;
    bool trunks_apart = false;
    std::uint64_t datagrams_per_s = 0;
  };

  /// It is node `node`, and relay `mesh->relays[node]`.
  Machine(Surroundings surroundings, Node node, std::uint64_t seed);
  ~Machine() override;

  /// Does nothing if the process is running, or is a joined relay's and has run.
  void start();
  /// Writes that were not yet reported durable may or may not be.
  void crash();
  /// The same, but the machine lives, and its watcher tells the standbys after `delay`.
  void crash_aloud(Duration delay);
  /// The process exits when it has drained.
  void drain();
  void pause(Duration span);
  /// Each shard is in a call into a game until the watchdog ends that, after any `reprieve`.
  void hang(Duration reprieve = {});
  /// Cuts every pause short, and sets a clock that stands still going.
  void resume();
  /// Stops a shard inside the `readings`-th reading of the clock from now, wherever in its code that is.
  /// If `whole_process`, the other threads stop with it.
  void pause_inside(PortIndex port, unsigned readings, Duration span, bool whole_process);

  /// Takes a new mesh file, now and at every later start. Its own `threads` may differ only while it is
  /// stopped. A joined relay that runs must learn of it from the others.
  void reload(std::shared_ptr<const Mesh> file);
  /// The file of a joined relay's secret now has this one.
  void take_secret(const Secret& secret);

  /// `answer` is never called if the process is not running, or ends first.
  void ask(Request request, std::function<void(const Reply&)> answer);
  void arrive(Datagram datagram) override;

  [[nodiscard]] Node node() const { return node_; }
  [[nodiscard]] const Relay& relay() const { return around_.mesh->relays[node_]; }
  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  /// Running, with no thread stopped or strained.
  [[nodiscard]] bool is_working() const;
  [[nodiscard]] bool is_draining() const;
  /// Whether every shard that runs has taken in a mesh file with as many relays.
  [[nodiscard]] bool knows(const Mesh& file) const;
  /// Whether its own mesh file has that relay.
  [[nodiscard]] bool lists(const Relay& other) const;
  [[nodiscard]] Instant started_at() const { return started_at_; }
  /// These two are of the process that runs.
  [[nodiscard]] std::shared_ptr<const MeshView> view() const;
  [[nodiscard]] Life life() const;
  /// Of the process that started then: kNever while it runs, and kLongAgo if it ended by draining.
  [[nodiscard]] Instant crashed_at(Instant started) const;
  [[nodiscard]] Instant now() const { return clock.read(around_.timeline.now()); }

  std::string drain_debt;  ///< What its last drain gave up on. Empty if it exited with 0.
  LocalClock clock;
  /// Its calendar when the timeline began. If unset, the calendar is whatever `disk` was last told.
  std::optional<Duration> calendar_offset;
  MemoryStore disk;
  MemoryRecordings recording_store;
  Duration disk_latency = kUsualDiskLatency;
  /// How long a shard works, on average, between one reading of the clock and the next.
  Duration work_per_reading{};
  Starvation starvation;
  std::optional<PortIndex> closed_port;  ///< A firewall drops what comes to it.
  std::optional<PortIndex> muted_port;   ///< Or what it sends.
  /// What a step of the game takes.
  Duration step_cost{};
  /// With these, its shards also say that they run in real time.
  std::optional<Prices> prices;
  GameProcesses game_processes;
  /// The share of a shard's spare time that other matches would fill. It counts as load, and delays nothing.
  double crowding = 0;
  /// Its process is killed if it holds more, as by the kernel. 0 is no limit.
  std::uint64_t memory_bytes = 0;
  bool ran_out_of_memory = false;
  /// What its seats cut of recordings goes no further, as if each offer and spare of it were lost.
  bool loses_cuts = false;
  std::size_t socket_datagrams = 512;   ///< What each of its sockets holds.
  std::uint64_t datagrams_thinned = 0;  ///< By its shards' sieves.

 private:
  class Thread;
  class ShardThread;
  class ControlThread;
  struct Process;

  void start_process();
  void weigh_memory(PortIndex port, const report::Load& load);

  Surroundings around_;
  std::shared_ptr<const Mesh> file_;
  Node node_;
  lab::Dice dice_;
  Instant started_at_ = kLongAgo;
  /// The timeline may still hold appointments of a process that has ended, and the stack its calls.
  std::vector<std::unique_ptr<Process>> processes_;
  Process* process_ = nullptr;
};

inline Secret draw_secret(lab::Dice& dice) {
  return derive({}, "simulated", dice.next());
}

}  // namespace tw::sim
