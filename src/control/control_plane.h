// The part of a relay that is on no match's path: it watches the mesh, places matches, remembers where
// they are, and keeps their results. It does no I/O, and all its calls come from one thread.
#pragma once

#include <memory>
#include <string_view>

#include "control/admission/memory.h"
#include "control/builds/messages.h"
#include "control/custody/lineage.h"
#include "control/requests.h"
#include "control/results/store.h"
#include "exchange/exchange.h"
#include "recording/messages.h"

namespace tw {

namespace control {
class Parts;
}

/// What the control plane needs from the thread that runs it. No call may block, or call back into it.
class ControlHost : public Outlet {
 public:
  enum class Severity : std::uint8_t { kInfo, kWarning };

  /// Sends what the outlet holds.
  virtual void flush() = 0;
  /// `shard` is a port: from 1 to the relay's threads.
  virtual void order(PortIndex shard, Order order) = 0;
  /// Queue it for Store::execute(), and pass each outcome, in order, to ControlPlane::stored().
  virtual void store(store::Job job) = 0;
  /// Likewise for RecordingStore::execute() and ControlPlane::task_done(). A host with no store may ignore
  /// it.
  virtual void start_task(recording::Task /*task*/) {}  // NOLINT(performance-unnecessary-value-param)
  /// Each beat, for the TaskTime of those tasks.
  virtual void set_calendar_offset(std::optional<std::int64_t> /*offset_us*/) {}
  /// Load it elsewhere, and pass the outcome to ControlPlane::loaded(). A host that cannot may ignore it.
  virtual void load(control::FetchedBuild /*build*/) {}  // NOLINT(performance-unnecessary-value-param)
  /// To be kept with the results, in place of the last, for the next run's Settings.
  virtual void remember(Lineage lineage) = 0;
  /// May come before ask() has returned.
  virtual void reply(RequestId id, Reply reply) = 0;
  /// For the operator's log: a peer came or went, the disk failed.
  virtual void log(Severity severity, std::string_view line) = 0;
};

/// Of a mesh file.
struct Refusal {
  std::string why;
  bool for_results = false;  ///< It would be taken if the operator gave some results up.
  bool for_expiry = false;   ///< It would be if the operator disowned what this relay has found due.
};

/// The host's loop is:
///
///   receive() each datagram; hear() each report; stored() each outcome; ask() each request;
///   next = run(now); sleep until next, or until there is more of any of those.
///
/// Polling every few milliseconds will do as well: round trips are measured by arrival times.
class ControlPlane {
 public:
  struct Settings {
    RelayId self{};   ///< In the mesh.
    Secret seed{};    ///< Fresh for each run of the process.
    Lineage lineage;  ///< As last remembered. Check it with objection_to() first.
    /// The machine's calendar at the start. It dates matches until the store has answered with a newer one.
    WallClock wall_clock{};
  };

  /// Makes no call to the host.
  ControlPlane(const Settings& settings, const std::shared_ptr<const Mesh>& mesh, GameList games,
               ControlHost& host, Instant now);
  ~ControlPlane();

  /// To construct the shards with. Later views reach them as orders.
  [[nodiscard]] std::shared_ptr<const MeshView> view() const;

  /// Takes any bytes from anyone, and may overwrite them. `from` is only to refuse a relay that cannot join.
  void receive(ByteSpan datagram, Instant arrival, Instant now, const Address& from = {});
  void hear(PortIndex shard, Report report, Instant now);
  void stored(store::Outcome outcome, Instant now);
  void task_done(recording::TaskDone task_done, Instant now);
  void loaded(const LoadedGame& outcome, Instant now);
  void ask(RequestId id, Request request, Instant now);

  /// Does what is due, flushes, and says when to come back.
  Instant run(Instant now);

  /// Takes a new mesh file, and passes it on to the shards. Changes nothing, and returns why, if the
  /// file drops this relay, changes its threads, cuts joined relays off, or could lose results that the
  /// operator has not `given_up`. So it does if expired results could come back, but then the longer
  /// retention applies until a file is taken.
  [[nodiscard]] std::optional<Refusal> reload(std::shared_ptr<const Mesh> mesh, GameList games, Instant now,
                                              bool given_up = false);
  /// Why reload() would refuse it. It takes nothing but that longer retention.
  [[nodiscard]] std::optional<Refusal> objection_to(const Mesh& mesh, Instant now, bool given_up = false);
  /// What the host must make durable before it calls reload(), if anything. Until then it must not replace
  /// that by what it is told to remember().
  [[nodiscard]] std::optional<Lineage> record_for(const Mesh& mesh) const;
  /// The file that it has, whose names now resolve otherwise.
  void use_addresses(std::shared_ptr<const Mesh> mesh, GameList games, Instant now);

  /// For a joined relay: where to look for listed relays while none that it knows of answers.
  void set_join_addresses(std::vector<Address> addresses);
  /// For a joined relay: its file now has this secret, which it uses once the listed relays name it.
  void take_secret(const Secret& secret);

  /// How many cores the process can use. Until it is told, it assumes one for each thread.
  void set_cores(double cores);
  /// Likewise its memory, which until then has no limit. Call it every few seconds.
  void set_memory(const Memory& memory);

  /// Hands every match over and takes no more, for good. The same as request::Drain.
  void drain(Instant now);
  /// It is draining, and holds no seat and no unanswered request: the process may exit.
  [[nodiscard]] bool drained() const;
  /// It has heard from every relay, or from some and waited long enough for the rest. Requests that come
  /// sooner are held, not refused.
  [[nodiscard]] bool ready() const;

 private:
  control::Parts& at(Instant now);
  [[nodiscard]] std::optional<std::string> loss_under(const Mesh& mesh) const;

  std::unique_ptr<control::Parts> parts_;
};

}  // namespace tw
