#include "lab/sim/machine.h"

#include "base/check.h"
#include "control/joining/applicant.h"
#include "game/guard.h"
#include "group/timing.h"
#include "lab/sim/witness/witness.h"
#include "shard/authority/wills.h"
#include "shard/peers/vouching.h"
#include "shard/players/input_sieve.h"
#include "shard/shard.h"

namespace tw::sim {
namespace {

/// So many bytes cost a starved shard as much as one more datagram.
constexpr std::int64_t kBytesPerDatagramOfWork = 200;
/// As in the real threads.
constexpr Duration kControlSleepMax = 50ms;
constexpr std::size_t kWillsMax = 32;
constexpr int kNoticeRounds = 4;
constexpr Duration kWakeLatencyMin = 20us;
constexpr Duration kWakeLatencyMax = 120us;

}  // namespace

struct Machine::Process {
  Instant started_at;
  Instant crashed_at = kNever;
  bool ended = false;
  bool draining = false;
  std::uint8_t threads = 0;
  unsigned reloads_due = 0;
  Instant paused_until = kLongAgo;
  Duration paused_in_all{};
  Instant any_thread_stopped_until = kLongAgo;
  std::map<PortIndex, std::uint64_t> states_held;
  std::unique_ptr<ControlThread> control;
  std::vector<std::unique_ptr<ShardThread>> shards;
};

/// A thread with one socket. Its work takes no time, unless the machine is strained or starved.
class Machine::Thread {
 public:
  Thread(Machine& machine, Process& process, PortIndex port)
      : machine_(machine), process_(process), timeline_(machine.around_.timeline), port_(port) {}
  virtual ~Thread() = default;

  bool queue(const Datagram& datagram) {
    if (inbox_.size() >= machine_.socket_datagrams) return false;
    if (sieve_.drops(datagram.bytes)) {
      ++machine_.datagrams_thinned;
      return false;
    }
    inbox_.emplace_back(datagram, machine_.now());
    return true;
  }

  void wake_after(Duration span, Duration busy = {}) {
    const Instant when = timeline_.now() + busy + machine_.clock.true_span(std::max(span, 0ns)) +
                         machine_.dice_.between(kWakeLatencyMin, kWakeLatencyMax);
    if (when < next_turn_) turn_at(when);
  }

  /// One that is still at work keeps its turn, or its datagrams would overtake those that it has yet to send.
  void resume() {
    if (held_back_) wake_after({});
  }

 protected:
  virtual void turn() = 0;

  ByteSpan hold(const Address& to, std::size_t size, Instant not_after) {
    TW_CHECK(size <= kDatagramBytesMax);
    Datagram datagram{machine_.relay().address.plus_ports(port_), to, Bytes(size)};
    return outbox_.emplace_back(std::move(datagram), not_after).first.bytes;
  }

  void send_held() {
    for (auto& held : outbox_) {
      after_work([this, letter = std::move(held)]() mutable {
        if (machine_.now() <= letter.second && port_ != machine_.muted_port)
          machine_.around_.network.send(std::move(letter.first));
      });
    }
    outbox_.clear();
  }

  /// A turn runs in one instant, so what it does after some work is put off by as much.
  void after_work(auto effect) {
    if (process_.ended) return;
    if (worked_ == 0ns) return effect();
    timeline_.after(worked_, [this, later = std::move(effect)]() mutable {
      if (!process_.ended) later();
    });
  }

  /// Takes what is there now: more may come while `read` runs, if the thread is stopped inside it.
  void read_inbox(const auto& read) {
    reading_.swap(inbox_);
    for (auto& [datagram, arrival] : reading_) read(datagram, arrival);
    reading_.clear();
  }

  Machine& machine_;
  Process& process_;
  Timeline& timeline_;
  PortIndex port_;
  Duration worked_{};  ///< In this turn.
  Sieve sieve_;

 private:
  void turn_at(Instant when) {
    next_turn_ = when;
    timeline_.at(when, [this] {
      if (process_.ended || timeline_.now() != next_turn_) return;
      // An idle thread is woken by a datagram, and may since have been stopped inside its turn.
      if (turning_) return turn_at(timeline_.now() + 1ms);
      held_back_ = timeline_.now() < process_.paused_until;
      if (held_back_) return turn_at(process_.paused_until);
      next_turn_ = kNever;
      worked_ = {};
      turning_ = true;
      turn();
      turning_ = false;
    });
  }

  Instant next_turn_ = kNever;
  bool turning_ = false;
  bool held_back_ = false;  ///< Its turn has come during a pause.
  std::vector<std::pair<Datagram, Instant>> inbox_;
  std::vector<std::pair<Datagram, Instant>> reading_;
  std::vector<std::pair<Datagram, Instant>> outbox_;
};

class Machine::ControlThread : public Thread, public ControlHost {
 public:
  ControlThread(Machine& machine, Process& process)
      : Thread(machine, process, kControlPort),
        plane_({machine.relay().id, draw_secret(machine.dice_), machine.disk.lineage, wall_clock()},
               joining::first_mesh_of(machine.relay().id, machine.file_), machine.around_.games, *this,
               machine.now()) {}

  [[nodiscard]] std::shared_ptr<const MeshView> view() const { return plane_.view(); }

  void post(std::function<void(ControlPlane&, Instant)> errand) {
    errands_.push_back(std::move(errand));
    wake_after({});
  }

  void ask(Request request, std::function<void(const Reply&)> answer) {
    const RequestId id = answers_.size();
    answers_.push_back(std::move(answer));
    post([id, asked = std::move(request)](ControlPlane& plane, Instant now) { plane.ask(id, asked, now); });
  }

  /// At a crash: some of the jobs in hand may have reached the disk.
  void cut_writes_short() {
    writing_.resize(machine_.dice_.below(writing_.size() + 1));
    execute();
  }

 private:
  void turn() override {
    const Instant now = machine_.now();
    read_inbox([&](Datagram& datagram, Instant arrival) {
      plane_.receive(datagram.bytes, arrival, now, datagram.from);
    });
    for (const auto& errand : std::exchange(errands_, {})) errand(plane_, now);
    const Instant next = plane_.run(now);
    if (!plane_.drained()) return wake_after(std::min(next - now, kControlSleepMax));
    if (!process_.draining) {
      timeline_.note("{} has been dismissed, and exits", machine_.relay().name);
      return machine_.crash();
    }
    answers_.emplace_back([&machine = machine_](const Reply& last) {
      machine.drain_debt = std::get<reply::Status>(last).drain_debt;
    });
    plane_.ask(answers_.size() - 1, request::Status{}, now);
    timeline_.note("{} has drained, and exits", machine_.relay().name);
    machine_.around_.observer.drained(machine_);
    machine_.crash();
    process_.crashed_at = kLongAgo;
  }

  ByteSpan datagram(const Address& to, std::size_t size, Instant not_after) override {
    return hold(to, size, not_after);
  }
  void flush() override { send_held(); }
  void order(PortIndex shard, Order order) override;
  void reply(RequestId id, Reply reply) override {
    TW_CHECK(answers_.at(id) != nullptr);
    timeline_.after(
        {}, [answer = std::exchange(answers_[id], nullptr), given = std::move(reply)] { answer(given); });
  }
  void remember(Lineage lineage) override { machine_.disk.lineage = std::move(lineage); }
  void log(Severity /*severity*/, std::string_view line) override {
    timeline_.note("{} logs: {}", machine_.relay().name, line);
  }

  void store(store::Job job) override {
    writing_.push_back(std::move(job));
    if (writing_.size() > 1) return;
    timeline_.after(machine_.dice_.between({}, 2 * machine_.disk_latency), [this] {
      if (process_.ended) return;
      for (store::Outcome& outcome : execute()) {
        post([done = std::move(outcome)](ControlPlane& plane, Instant now) { plane.stored(done, now); });
      }
    });
  }

  void start_task(recording::Task task) override {
    storing_.push_back(std::move(task));
    if (storing_.size() > 1) return;
    timeline_.after(machine_.disk_latency + machine_.recording_store.extra_latency, [this] {
      if (process_.ended) return;
      post([done = machine_.recording_store.execute(std::exchange(storing_, {}), machine_.now())](
               ControlPlane& plane, Instant now) { plane.task_done(done, now); });
    });
  }

  void set_calendar_offset(std::optional<std::int64_t> offset_us) override {
    machine_.recording_store.time.calendar_offset_us = offset_us;
  }

  [[nodiscard]] WallClock wall_clock() const {
    const std::optional<Duration> offset = machine_.calendar_offset;
    return offset ? WallClock{to_ms(*offset + (timeline_.now() - machine_.now()))} : WallClock{};
  }

  std::vector<store::Outcome> execute() {
    const std::vector<store::Job> jobs = std::exchange(writing_, {});
    if (const std::optional<Duration> offset = machine_.calendar_offset)
      machine_.disk.set_time((timeline_.now().time_since_epoch() + *offset) / 1s);
    std::vector<store::Outcome> outcomes = machine_.disk.execute(jobs);
    const auto note = [&](const store::Copy& copy) {
      if (machine_.disk.copies().contains(copy.match)) machine_.around_.observer.made_durable(machine_, copy);
    };
    for (const store::Job& job : jobs) {
      if (const auto* const put = std::get_if<store::Put>(&job.task)) note(put->copy);
      if (const auto* const put = std::get_if<store::PutAll>(&job.task))
        std::ranges::for_each(put->copies, note);
    }
    return outcomes;
  }

  ControlPlane plane_;
  std::vector<std::function<void(ControlPlane&, Instant)>> errands_;
  std::vector<std::function<void(const Reply&)>> answers_;  ///< By RequestId.
  std::vector<store::Job> writing_;
  std::vector<recording::Task> storing_;
};

class Machine::ShardThread : public Thread, public ShardHost {
 public:
  struct Trap {
    unsigned readings = 0;
    Duration span{};
    bool whole_process = false;
  };

  ShardThread(Machine& machine, Process& process, PortIndex port)
      : Thread(machine, process, port),
        shard_({port, draw_secret(machine.dice_), machine.around_.egress_bytes_per_s,
                machine.around_.trunks_apart, machine.around_.datagrams_per_s},
               process.control->view(), machine.around_.games, *this),
        relays_known_(process.control->view()->mesh->listed().size()) {}

  /// By the view that it goes by, and by every one that waits for its next turn.
  [[nodiscard]] bool knows(const Mesh& file) const {
    return relays_known_ == file.listed().size() && std::ranges::all_of(orders_, [&](const Order& order) {
             const auto* const use = std::get_if<order::UseView>(&order);
             return use == nullptr || use->view->mesh->listed().size() == relays_known_;
           });
  }
  void post(Order order) {
    if (!std::holds_alternative<order::UseView>(order)) rouse();
    orders_.push_back(std::move(order));
  }
  void rouse() {
    if (shard_.is_idle()) wake_after({}, std::max(free_at_ - timeline_.now(), 0ns));
  }
  void set_trap(const Trap& trap) { trap_ = trap; }

  /// As the watcher does, once the process has ended.
  void announce_death() {
    send_aside([&](Outlet& wire) {
      Wills::announce(will_memory_, draw_secret(machine_.dice_), wire, machine_.now());
    });
  }

  /// As its stand-in does.
  void vouch() {
    send_aside([&](Outlet& wire) { vouch_for(company_, draw_secret(machine_.dice_), wire, machine_.now()); });
  }

 private:
  /// Sends what somebody else writes for this shard.
  void send_aside(const auto& write) {
    struct Wire : Outlet {
      ByteSpan datagram(const Address& to, std::size_t size, Instant /*not_after*/) override {
        return datagrams.emplace_back(Datagram{.to = to, .bytes = Bytes(size)}).bytes;
      }
      std::vector<Datagram> datagrams;
    } wire;
    write(wire);
    for (Datagram& datagram : wire.datagrams) {
      datagram.from = machine_.relay().address.plus_ports(port_);
      machine_.around_.network.send(std::move(datagram));
    }
  }

  void turn() override {
    const Instant began = timeline_.now();
    const auto slept = std::chrono::duration_cast<Duration>(
        std::min(machine_.now() - finished_, meant_to_sleep_) * (1 - machine_.crowding));
    awake_since_ += slept;
    take_step_count();
    for (Order& order : std::exchange(orders_, {})) {
      if (const auto* const use = std::get_if<order::UseView>(&order))
        relays_known_ = use->view->mesh->listed().size();
      shard_.obey(std::move(order));
    }
    const Instant heard_until = machine_.now();
    read_inbox([&](Datagram& datagram, Instant at) {
      work_on(datagram.bytes.size(), 1);
      if (machine_.prices) worked_ += machine_.prices->of_reading(datagram.bytes);
      // An empty one stands for a datagram of some match that the story leaves out.
      if (!datagram.bytes.empty()) shard_.receive(datagram.bytes, datagram.from, at);
    });
    const Instant next = shard_.run(heard_until, slept, clock_after_work() - heard_until);
    finished_ = clock_after_work();
    if (!process_.ended) machine_.around_.observer.turned(machine_, shard_, began, finished_);
    meant_to_sleep_ = std::max(next - finished_, 0ns);
    const Duration wait = machine_.starvation.wait_for_core;
    const Duration busy = worked_ + (wait > 0ns ? machine_.dice_.exponential(wait) : 0ns);
    process_.any_thread_stopped_until = std::max(process_.any_thread_stopped_until, timeline_.now() + busy);
    free_at_ = timeline_.now() + busy;
    wake_after(meant_to_sleep_, busy);
  }

  double take_waiting_share() override {
    const Duration paused = process_.paused_in_all - std::exchange(paused_before_, process_.paused_in_all);
    const Duration awake = timeline_.now() - std::exchange(awake_since_, timeline_.now());
    return paused > 0ns ? to_seconds(paused) / to_seconds(std::max(paused, awake))
                        : 1 - machine_.starvation.core_share;
  }

  void work_on(std::size_t bytes, std::int64_t weight) {
    const Starvation& starved = machine_.starvation;
    const auto each = std::chrono::duration_cast<Duration>(starved.per_datagram / starved.core_share);
    worked_ += each * weight + each * static_cast<std::int64_t>(bytes) / kBytesPerDatagramOfWork;
  }

  [[nodiscard]] Instant clock_after_work() const { return machine_.clock.read(timeline_.now() + worked_); }

  Instant clock_after_steps() {
    worked_ += machine_.step_cost * take_step_count() + game_host_.take_hand_over_time();
    return clock_after_work();
  }

  /// The thread stops after it has read the clock, so what it gets is stale.
  Instant now() override {
    clock_after_steps();
    const bool constructed = process_.shards.size() == process_.threads;
    if (machine_.work_per_reading > 0ns && constructed && timeline_.may_suspend()) {
      timeline_.suspend_action_until(timeline_.now() + machine_.dice_.exponential(machine_.work_per_reading));
    }
    const Instant reading = clock_after_work();
    if (trap_.readings > 0 && timeline_.may_suspend() && --trap_.readings == 0) {
      timeline_.note("{} stops inside shard {}", machine_.relay().name, port_);
      const Instant until = timeline_.now() + trap_.span;
      if (trap_.whole_process) machine_.pause(trap_.span);
      process_.any_thread_stopped_until = std::max(process_.any_thread_stopped_until, until);
      timeline_.suspend_action_until(until);
    }
    return reading;
  }

  ByteSpan datagram(const Address& to, std::size_t size, Instant not_after) override {
    work_on(size, 2);
    if (const std::optional<Prices>& list = machine_.prices)
      worked_ += node_of(to) < machine_.around_.mesh->relays.size() ? list->of_trunks(size) : list->down;
    return hold(to, size, not_after);
  }
  void flush() override { send_held(); }
  GameHost& game_host() override { return game_host_; }
  std::span<std::byte> will_memory() override { return will_memory_; }
  void keep_company(const Company& company) override { company_ = company; }
  void thin_inputs(double share) override { sieve_ = input_sieve(share); }
  void report(Report report) override {
    if (process_.ended) return;
    if (auto* const load = std::get_if<report::Load>(&report)) load->real_time = machine_.prices.has_value();
    machine_.around_.observer.reported(machine_, report);
    if (const auto* const load = std::get_if<report::Load>(&report)) machine_.weigh_memory(port_, *load);
    if (machine_.loses_cuts && std::holds_alternative<recording::Cut>(report))
      return stuck_cuts_.push_back(std::move(report));
    after_work([this, news = std::move(report)] {
      process_.control->post(
          [this, news](ControlPlane& plane, Instant now) { plane.hear(port_, news, now); });
    });
  }

  Trap trap_;
  Company company_;
  std::vector<Order> orders_;
  std::vector<Report> stuck_cuts_;
  Instant finished_ = kLongAgo;
  Duration paused_before_{};
  Instant awake_since_ = timeline_.now();  ///< As if all its sleep since the last reading had come first.
  Duration meant_to_sleep_{};
  std::vector<std::byte> will_memory_ = std::vector<std::byte>(Wills::bytes_for(kWillsMax));
  FallibleHost game_host_{machine_.game_processes, [this] { return clock_after_steps(); },
                          make_witness_globals};
  Shard shard_;
  std::size_t relays_known_;
  Instant free_at_ = timeline_.now();
};

void Machine::ControlThread::order(PortIndex shard, Order order) {
  if (const auto* saved = std::get_if<order::Saved>(&order))
    machine_.around_.observer.called_saved(saved->match);
  process_.shards.at(shard - 1)->post(std::move(order));
}

Machine::Machine(Surroundings surroundings, Node node, std::uint64_t seed)
    : around_(std::move(surroundings)), file_(around_.mesh), node_(node), dice_(seed) {}

Machine::~Machine() = default;

void Machine::start() {
  if (is_running() || (is_joined(relay().id) && !processes_.empty())) return;
  start_process();
}

void Machine::start_process() {
  around_.timeline.note("{} starts", relay().name);
  started_at_ = around_.timeline.now();
  process_ = processes_.emplace_back(std::make_unique<Process>()).get();
  process_->started_at = started_at_;
  process_->threads = file_->find(relay().id)->threads;
  process_->control = std::make_unique<ControlThread>(*this, *process_);
  process_->control->wake_after({});
  for (PortIndex port = 1; port <= process_->threads; ++port) {
    process_->shards.emplace_back(std::make_unique<ShardThread>(*this, *process_, port))->wake_after({});
  }
}

/// By what real relays were seen to hold, and not by their own books.
void Machine::weigh_memory(PortIndex port, const report::Load& load) {
  constexpr std::uint64_t kIdleBytes = 30 << 20;
  constexpr std::uint64_t kStandbyStates = 2;
  if (memory_bytes == 0) return;
  const Game& game = *around_.games.front();
  const std::uint64_t authority_states = 5 + (game.marks_writes() ? 0 : window_ticks(game.table().tick_rate));
  process_->states_held[port] = authority_states * load.leading + kStandbyStates * load.standing_by;
  Memory memory{memory_bytes, kIdleBytes};
  for (const auto& [shard, states] : process_->states_held) memory.used += states * game.table().state_bytes;
  process_->control->post([memory](ControlPlane& plane, Instant /*now*/) { plane.set_memory(memory); });
  if (memory.used <= memory.limit) return;
  around_.timeline.note("{} runs out of memory", relay().name);
  ran_out_of_memory = true;
  around_.timeline.after({}, [this] { crash(); });
}

void Machine::crash() {
  if (!is_running()) return;
  process_->control->cut_writes_short();
  process_->crashed_at = around_.timeline.now();
  std::exchange(process_, nullptr)->ended = true;
}

void Machine::crash_aloud(Duration delay) {
  if (!is_running()) return;
  const Process& dying = *process_;
  crash();
  for (int round = 0; round < kNoticeRounds; ++round) {
    around_.timeline.after(delay + round * timing::kRepeatMin, [&dying] {
      for (const auto& shard : dying.shards) shard->announce_death();
    });
  }
}

void Machine::drain() {
  if (!is_running()) return;
  process_->draining = true;
  process_->control->post([](ControlPlane& plane, Instant now) { plane.drain(now); });
}

void Machine::pause(Duration span) {
  if (!is_running()) return;
  const Instant from = std::max(process_->paused_until, around_.timeline.now());
  process_->paused_until = std::max(process_->paused_until, around_.timeline.now() + span);
  process_->paused_in_all += process_->paused_until - from;
  process_->any_thread_stopped_until = std::max(process_->any_thread_stopped_until, process_->paused_until);
}

void Machine::hang(Duration reprieve) {
  if (!is_running()) return;
  constexpr Duration kWatchPeriod =
      kGameCallTimeMax / 5;  // How often a waiting shard has its stand-in speak.
  const Duration unseen = dice_.between({}, kWatchPeriod);
  pause(unseen + kWatchPeriod + kGameCallTimeMax + reprieve);
  for (Duration seen = kWatchPeriod; seen <= kGameCallTimeMax + reprieve; seen += kWatchPeriod) {
    around_.timeline.after(unseen + seen, [&process = *process_] {
      if (process.ended) return;
      for (const auto& shard : process.shards) shard->vouch();
    });
  }
}

void Machine::resume() {
  const Instant now = around_.timeline.now();
  clock.resume(now);
  if (!is_running() || process_->paused_until <= now) return;
  process_->paused_until = process_->any_thread_stopped_until = now;
  process_->control->resume();
  for (const auto& shard : process_->shards) shard->resume();
}

void Machine::pause_inside(PortIndex port, unsigned readings, Duration span, bool whole_process) {
  if (is_running()) process_->shards.at(port - 1)->set_trap({readings, span, whole_process});
}

void Machine::reload(std::shared_ptr<const Mesh> file) {
  file_ = std::move(file);
  if (!is_running() || is_joined(relay().id)) return;
  ++process_->reloads_due;
  process_->control->post([this, mesh = file_, games = around_.games](ControlPlane& plane, Instant now) {
    --process_->reloads_due;
    // The operator does not wait for repair between two edits, and so overrides the guard.
    TW_CHECK(!plane.reload(mesh, games, now, true));
  });
}

void Machine::take_secret(const Secret& secret) {
  if (is_running())
    process_->control->post([secret](ControlPlane& plane, Instant /*now*/) { plane.take_secret(secret); });
}

void Machine::ask(Request request, std::function<void(const Reply&)> answer) {
  if (is_running()) process_->control->ask(std::move(request), std::move(answer));
}

void Machine::arrive(Datagram datagram) {
  if (!is_running()) return;
  const auto port = static_cast<PortIndex>(datagram.to.port - relay().address.port);
  if (port == closed_port) return;
  if (port == kControlPort) {
    process_->control->queue(datagram);
    process_->control->wake_after({});
  } else if (port > process_->threads) {
    // Only a shard that an edit of `threads` has taken away may still be written to.
    TW_CHECK(std::ranges::any_of(processes_, [&](const auto& earlier) { return port <= earlier->threads; }));
  } else if (ShardThread& shard = *process_->shards[port - 1]; shard.queue(datagram)) {
    shard.rouse();
    if (!datagram.bytes.empty()) around_.observer.queued(*this, datagram);
  }
}

bool Machine::is_working() const {
  return is_running() && work_per_reading == 0ns && starvation == Starvation{} &&
         around_.timeline.now() >= std::max(process_->any_thread_stopped_until, clock.still_until);
}

Instant Machine::crashed_at(Instant started) const {
  return (*std::ranges::find(processes_.rbegin(), processes_.rend(), started, &Process::started_at))
      ->crashed_at;
}

std::shared_ptr<const MeshView> Machine::view() const {
  return process_->control->view();
}

Life Machine::life() const {
  return view()->of(view()->me()).life;
}

bool Machine::knows(const Mesh& file) const {
  const auto shard_knows = [&](const auto& shard) { return shard->knows(file); };
  return !is_running() || (process_->reloads_due == 0 && std::ranges::all_of(process_->shards, shard_knows));
}

bool Machine::lists(const Relay& other) const {
  if (!is_joined(relay().id)) return file_->find(other.id) != nullptr;
  return std::ranges::count(view()->mesh->sites, around_.mesh->sites[other.site].name, &Site::name) != 0;
}

bool Machine::is_draining() const {
  return is_running() && process_->draining;
}

}  // namespace tw::sim
