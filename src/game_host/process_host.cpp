#include "game_host/process_host.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include "base/check.h"
#include "game/calls.h"
#include "game_host/core_hold.h"

namespace tw {
namespace {

using mailbox::Kind;
using spawning::Tenancy;

/// It bounds how many matches one fault makes a thread restore.
constexpr std::size_t kTenantsMax = 128;
/// A build whose jobs are this short is quick to restore, and pays more for a cold child than for its steps.
/// So its children serve several beats each.
constexpr Duration kLightJob = 50us;
constexpr int kBeatsPerLightChild = 4;
constexpr std::size_t kJobsInMeanPerSlot = 16;
/// How long one run() waits for one build's children. Those that are not done then go on in the background.
constexpr Duration kHoldMax = kGameCallTimeMax / 5;
/// How long a suspect stays alone the first time. It doubles after that.
constexpr Duration kProbation = 10s;
/// A build may lose so many shared children in kProbation, with no conviction to explain it, before
/// everything that they lose goes on alone. So does a slot that is lost so many times in a row.
constexpr int kLossesTolerated = 2;
/// Of one build. Nobody books their memory.
constexpr int kRetiredMax = 4;

std::string describe_death(int status) {
  return WIFEXITED(status) ? fmt::format("a call called exit({})", WEXITSTATUS(status))
                           : fmt::format("a call died of signal {}", WTERMSIG(status));
}

}  // namespace

struct ProcessHost::Child {
  struct Job {
    std::uint32_t slot;
    std::uint32_t answer_bytes_max;
    Tenant* tenant;  ///< Null if it has left, or for a rehearsal.
    bool is_rehearsal = false;
  };

  Child(Family& its_family, Spawner& spawner, Tenancy its_tenancy, Group its_group, std::uint64_t its_number,
        Duration now)
      : family(its_family),
        tenancy(its_tenancy),
        group(its_group),
        number(its_number),
        idle_since(now),
        process(spawner, its_tenancy) {}

  [[nodiscard]] bool is_ready() const { return process.has_started() && rehearsals == 0; }

  Job finish_job() {
    const Job job = jobs.front();
    jobs.pop_front();
    rehearsals -= job.is_rehearsal ? 1 : 0;
    return job;
  }

  [[nodiscard]] Tenant* running() const {
    if (tenancy != Tenancy::kShared) return jobs.empty() ? nullptr : jobs.front().tenant;
    const auto found = std::ranges::find(jobs, process.running_slot(), &Job::slot);
    return found != jobs.end() ? found->tenant : nullptr;
  }

  Family& family;
  const Tenancy tenancy;
  const Group group;
  const std::uint64_t number;
  int rehearsals = 0;    ///< Among its jobs.
  bool is_late = false;  ///< It has jobs from an earlier run().
  bool is_dismissed = false;
  Duration idle_since;  ///< When it was asked for, or last had a tenant.
  Duration charged_when_interrupted{};
  std::vector<Tenant*> tenants;
  std::deque<Job> jobs;
  ChildProcess process;
};

/// The children of one build.
struct ProcessHost::Family {
  /// Two loads, on a core that may be shared.
  [[nodiscard]] Duration start_time_max() const { return kProbation + 4 * spawner.loading_time(); }
  [[nodiscard]] bool is_failing(Duration now) const {
    return forgiven_at > now + kLossesTolerated * kProbation;
  }

  /// A mean over about a second, however many matches there are. One that followed the long first jobs of a
  /// takeover would have the next inherited matches wait for children that they do not need.
  void note_job(Duration took) {
    jobs_in_mean = std::min(jobs_in_mean + 1, kJobsInMeanPerSlot * (1 + joined.size()));
    job_time += (std::min(took, 4 * kLightJob) - job_time) / static_cast<double>(jobs_in_mean);
  }

  Spawner& spawner;
  std::list<Child> children;
  std::multimap<MatchId, Tenant*> joined;
  Duration forgiven_at{};  ///< Each loss of a shared child adds kProbation.
  Duration hand_over{};    ///< A moving mean, of what a child in a chain takes beyond its jobs.
  std::chrono::duration<double, std::nano> job_time{};  ///< Of authorities.
  std::size_t jobs_in_mean = kJobsInMeanPerSlot;        ///< Few at first, so that a heavy game shows at once.
  Duration failed_at = -kProbation;
  Duration waited_in_vain_at = -kProbation;  ///< For a child to start.
};

class ProcessHost::Tenant final : public Slot {
 public:
  Tenant(ProcessHost& its_host, Family& its_family, Group its_group)
      : host(its_host), family(its_family), group(its_group), id(++host.slots_opened_) {}
  ~Tenant() override {
    host.vacate(*this);
    if (joined) family.joined.erase(*joined);
    host.tidy();
  }

  void queue(ByteView calls, std::size_t answer_bytes_max, Receiver& to) override {
    TW_CHECK(receiver == nullptr && std::max(calls.size(), answer_bytes_max) <= kJobBytesMax);
    host.place(*this);
    receiver = &to;
    send({id, static_cast<std::uint32_t>(answer_bytes_max), this}, calls);
    if (!std::exchange(is_counted, true)) family.spawner.count_slot();
  }

  /// One that keeps failing alone is left out, or the match could neither go on nor be convicted.
  void rehearse(ByteView calls) override {
    if (losses <= 2 * kLossesTolerated) send({id, answer::kOverheadBytes, nullptr, true}, calls);
  }

  bool salvage(std::uint64_t lost, ByteView calls, std::size_t answer_bytes_max, Receiver& to) override {
    const auto found = std::ranges::find(family.children, lost >> 32, &Child::number);
    if (found == family.children.end() || found->is_dismissed || !found->process.is_retired()) return false;
    host.vacate(*this);
    (child = &*found)->tenants.push_back(this);
    receiver = &to;
    send({id, static_cast<std::uint32_t>(answer_bytes_max), this}, calls, Kind::kSalvage);
    return true;
  }

  void send(const Child::Job& job, ByteView calls, Kind kind = Kind::kJob) const {
    if (child->jobs.empty()) host.busy_.push_back(child);
    child->jobs.push_back(job);
    child->rehearsals += job.is_rehearsal ? 1 : 0;
    // Play must resume within a second, even if the heir has lost its process too.
    const Duration patience = job.is_rehearsal && host.on_wait_ ? 5 * kGameCallTimeMax : Duration{};
    child->process.send({.kind = kind,
                         .slot = id,
                         .answer_bytes = job.answer_bytes_max,
                         .took_ns = static_cast<std::uint32_t>(patience.count())},
                        calls);
  }

  std::uint64_t memory() override {
    if (receiver == nullptr) host.place(*this);
    return child->number << 32 | (child->tenancy == Tenancy::kShared ? id : 0);
  }

  void await() override { host.await(*this); }

  void join(const MatchId& its_match) override {
    joined = family.joined.emplace(its_match, this);
    keeps_memory = find_sibling([](const Tenant& other) { return other.keeps_memory; }) != nullptr;
    if (stays_alone()) host.place(*this);
  }

  bool is_ready(Patience patience) override { return host.is_ready(*this, patience); }

  bool may_hang() const override { return is_doubted() || (child != nullptr && !child->is_ready()); }

  /// One whose calls are slow, but have returned since, would get no answer in time if nobody waited.
  [[nodiscard]] bool is_doubted() const {
    return host.now_ < family.failed_at + kProbation && slow_at <= family.failed_at;
  }

  void distrust() override {
    if (child != nullptr) host.give_up(*child);
    suspect();
    host.tidy();
  }

  /// An authority stays until its child is lost, since a game that diverges might not bear the move.
  void keep_alone() override {
    note_kept_memory();
    if (child != nullptr && child->tenancy == Tenancy::kShared && group == kOffBeat) host.vacate(*this);
  }

  void note_kept_memory() {
    if (std::exchange(keeps_memory, true)) return;
    family.spawner.count_slot_that_keeps_memory();
    while (Tenant* const other = find_sibling([](const Tenant& each) { return !each.keeps_memory; }))
      other->keeps_memory = true;
  }

  /// Another slot of its match.
  [[nodiscard]] Tenant* find_sibling(bool (*is_wanted)(const Tenant&)) const {
    if (!joined) return nullptr;
    for (auto [each, end] = family.joined.equal_range((*joined)->first); each != end; ++each) {
      if (each->second != this && is_wanted(*each->second)) return each->second;
    }
    return nullptr;
  }

  [[nodiscard]] bool stays_alone() const { return keeps_memory || family.spawner.runs_matches_alone(); }

  void suspect() {
    is_suspect = true;
    alone_until = host.now_ + kProbation * (1 << std::min(offences++, 16));
  }

  void reply(const Reply& reply) {
    if (reply.fate == Fate::kDone) {
      losses = 0;
      if (reply.took > kHoldMax / 5) slow_at = host.now_;
    }
    if (receiver != nullptr) std::exchange(receiver, nullptr)->take(reply);
  }

  ProcessHost& host;
  Family& family;
  const Group group;
  const std::uint32_t id;
  std::optional<decltype(Family::joined)::iterator> joined;
  Child* child = nullptr;
  Receiver* receiver = nullptr;  ///< While it has a job.
  bool keeps_memory = false;     ///< It then stays alone for good.
  bool is_counted = false;       ///< By its spawner.
  bool is_suspect = false;
  bool cost_a_child = false;  ///< A shared one, which counts against its build.
  int offences = 0;
  int losses = 0;  ///< In a row, by any game's fault.
  Duration alone_until{};
  Duration slow_at{};
};

/// While one lives the thread stays on its core, which it lends to its children. Otherwise the kernel would
/// wake each of the two on a core where the other is not, and whose caches are cold.
class ProcessHost::Core {
 public:
  Core() = default;
  Core(const Core&) = delete;
  ~Core() { hold_.release(); }

  const ChildProcess::Schedule& lend() {
    if (schedule_) return *schedule_;
    const bool real_time = sched_getscheduler(0) == SCHED_FIFO;
    schedule_ = {hold_.take(), real_time, real_time ? 0 : getpriority(PRIO_PROCESS, 0)};
    return *schedule_;
  }

 private:
  CoreHold hold_;
  std::optional<ChildProcess::Schedule> schedule_;
};

ProcessHost::ProcessHost(std::function<void()> on_wait, std::size_t children_max)
    : on_wait_(std::move(on_wait)), children_max_(children_max), now_(read_clock()) {}

ProcessHost::~ProcessHost() = default;

std::unique_ptr<GameHost::Slot> ProcessHost::open(const Game& game, Group group) {
  TW_CHECK(game.build() != nullptr);
  auto& spawner = static_cast<Spawner&>(*game.build());
  std::unique_ptr<Family>& family = families_[&spawner];
  if (!family) family = std::make_unique<Family>(Family{spawner});
  now_ = read_clock();
  return std::make_unique<Tenant>(*this, *family, group);
}

ProcessHost::Child& ProcessHost::start_child(Family& family, Tenancy tenancy, Group group) {
  ++children_;
  return family.children.emplace_back(family, family.spawner, tenancy, group, ++counters_.started,
                                      now_ = read_clock());
}

void ProcessHost::place(Tenant& tenant) {
  if (tenant.child != nullptr && tenant.child->process.is_retired()) vacate(tenant);
  if (tenant.child != nullptr && tenant.child->tenancy == Tenancy::kShared) return;
  Family& family = tenant.family;
  const bool is_usual = family.spawner.runs_matches_alone();
  const bool can_afford = tenant.child != nullptr || tenant.is_suspect || children_ < children_max_;
  const bool alone =
      tenant.stays_alone() || (can_afford && (now_ < tenant.alone_until || family.is_failing(now_)));
  if (tenant.child != nullptr) {
    // Each return costs a restoration, so they are spread out.
    if (alone || now_ < next_return_) return;
    next_return_ = now_ + 2 * kProbation / kTenantsMax;
    if (tenant.child->tenants.size() == 1) retire(*tenant.child);
    vacate(tenant);
  }
  if (tenant.stays_alone()) {
    const Tenant* const housed = tenant.find_sibling([](const Tenant& other) {
      return other.child != nullptr && other.child->tenancy != Tenancy::kShared &&
             !other.child->process.is_retired();
    });
    if (housed != nullptr) return (tenant.child = housed->child)->tenants.push_back(&tenant);
  }
  tenant.is_suspect &= alone && !family.spawner.starts_slowly;  // Or the spare will do.
  const Tenancy tenancy = tenant.is_suspect ? Tenancy::kSuspect : alone ? Tenancy::kAlone : Tenancy::kShared;
  const int beats = family.job_time < kLightJob ? kBeatsPerLightChild : 1;
  // A restoration steps a window of ticks again, so that of a full child takes about two holds.
  const auto room = std::min(kTenantsMax, static_cast<std::size_t>(kHoldMax / 5 / (family.job_time + 1ns)));
  const auto has_room = [&](const Child& child) {
    return !child.is_dismissed && !child.process.is_retired() && child.tenancy == tenancy &&
           (alone ? child.tenants.empty()
                  : child.group / beats == tenant.group / beats && child.tenants.size() < room);
  };
  const auto found = std::ranges::find_if(family.children, has_room);
  tenant.child = found != family.children.end() ? &*found : &start_child(family, tenancy, tenant.group);
  tenant.child->tenants.push_back(&tenant);
  // So that the next need not wait for a fork, and perhaps for the module to load.
  if (is_usual && tenancy == Tenancy::kAlone) start_child(family, tenancy, tenant.group);
}

void ProcessHost::vacate(Tenant& tenant) {
  Child* const child = std::exchange(tenant.child, nullptr);
  if (child == nullptr) return;
  std::erase(child->tenants, &tenant);
  if (child->tenancy != Tenancy::kShared && child->tenants.empty() && !child->process.is_retired()) {
    Tenant* const heir = tenant.find_sibling([](const Tenant& other) { return other.child == nullptr; });
    if (heir == nullptr || !tenant.stays_alone()) return dismiss(*child);
    (heir->child = child)->tenants.push_back(heir);
  }
  for (Child::Job& job : child->jobs) {
    if (job.tenant == &tenant) job.tenant = nullptr;
  }
  if (child->process.is_retired()) return;
  child->process.send({.kind = Kind::kClose, .slot = tenant.id}, {});
  child->idle_since = now_;
}

/// One that is late already has the core no more, and one that delays only itself has less of it.
Duration ProcessHost::share_of(const Child& child) {
  if (child.is_late || (child.rehearsals > 0 && child.tenancy != Tenancy::kShared)) return {};
  const bool is_doubted = !child.tenants.empty() &&
                          (child.tenants.size() == 1 || child.tenancy != Tenancy::kShared) &&
                          child.tenants.front()->is_doubted();
  return is_doubted ? kHoldMax / 5 : kHoldMax;
}

void ProcessHost::run() {
  now_ = read_clock();
  Core core;
  for (std::span<Child*> left = busy_; !left.empty();) {
    Family& family = left.front()->family;
    const auto is_kin = [&](const Child* child) { return &child->family == &family; };
    const std::span kin(left.begin(), std::ranges::all_of(left, is_kin)
                                          ? left.end()
                                          : std::stable_partition(left.begin(), left.end(), is_kin));
    left = left.subspan(kin.size());
    const Duration deadline = now_ + kHoldMax;
    chain_.clear();
    std::ranges::copy_if(kin, std::back_inserter(chain_), [](const Child* child) {
      return !child->jobs.empty() && !child->process.is_running() && share_of(*child) == kHoldMax;
    });
    if (chain_.size() > 1) run_chain(chain_, core);
    // Those of the chain that are not done still have the core, so they come first.
    for (Child* const child : chain_) attend(*child, deadline, core);
    for (Child* const child : kin) {
      if (std::ranges::count(chain_, child) == 0)
        attend(*child, std::min(now_ + share_of(*child), deadline), core);
    }
  }
  tidy();
}

/// A switch to another process costs more than a light game's step. This takes one for each child, where
/// waiting for each takes three: there, back, and there again to fall asleep.
void ProcessHost::run_chain(std::span<Child* const> chain, Core& core) {
  const Duration began = now_;
  const Duration took_before = jobs_took_;
  for (Child* const child : chain.first(chain.size() - 1)) child->process.start(core.lend());
  const bool last_spoke = chain.back()->process.exchange(kHoldMax / 2, core.lend());
  now_ = read_clock();
  Duration& hand_over = chain.front()->family.hand_over;
  bool all_spoke = true;
  for (Child* const child : chain) {
    if (child->is_dismissed) continue;  // It was retired, and has made way for another.
    if (child == chain.back() ? last_spoke : child->process.collect()) {
      take_answers(*child, {}, hand_over);
    } else {
      all_spoke = false;
      if (!last_spoke) examine(*child);
    }
  }
  const Duration spent = (now_ - began - (jobs_took_ - took_before)) / std::ssize(chain);
  if (all_spoke) hand_over += (std::clamp(spent, Duration{}, 4 * kLightJob) - hand_over) / 16;
}

bool ProcessHost::is_ready(Tenant& tenant, Patience patience) {
  now_ = read_clock();
  Family& family = tenant.family;
  const bool is_brief = on_wait_ && patience == Patience::kBrief;
  const bool may_wait =
      is_brief ? now_ >= family.waited_in_vain_at + kProbation : patience != Patience::kNone;
  const Duration began = now_;
  const Duration deadline = began + (!may_wait  ? Duration{}
                                     : is_brief ? kGameCallTimeMax
                                                : family.start_time_max());
  for (int losses = 0;; tidy()) {
    if (tenant.receiver == nullptr) place(tenant);
    Child& child = *tenant.child;
    ChildProcess& process = child.process;
    // A job would find that out too, but could then only wait for the module to load again.
    if (family.spawner.starts_slowly && process.has_started() && is_stopped(process.id())) {
      lose(child, false);
      continue;
    }
    if (child.is_ready() && (!child.jobs.empty() || !process.has_news())) return true;
    process.exchange(std::clamp(deadline - now_, Duration{}, kHoldMax), {}) ? take_answers(child, {})
                                                                            : examine(child);
    now_ = read_clock();
    if (tenant.child != nullptr && child.is_ready()) return true;
    if (now_ >= deadline || (tenant.child == nullptr && ++losses == kLossesMax)) break;
    tell_of_wait(began);
  }
  if (may_wait) family.waited_in_vain_at = now_;
  tidy();
  return false;
}

void ProcessHost::await(Tenant& tenant) {
  run();
  if (tenant.receiver == nullptr) return;
  const Duration began = now_;
  if (!is_ready(tenant, Patience::kBrief) && tenant.receiver != nullptr) {
    std::ranges::find(tenant.child->jobs, &tenant, &Child::Job::tenant)->tenant = nullptr;
    tenant.reply({Fate::kLost});
  }
  for (Core core; tenant.receiver != nullptr;) {
    attend(*tenant.child, now_ + kHoldMax, core);
    if (tenant.receiver != nullptr) tell_of_wait(began);
  }
  tidy();
}

void ProcessHost::tell_of_wait(Duration began) {
  if (!on_wait_ || now_ >= began + 3 * kGameCallTimeMax || now_ < told_of_wait_at_ + kHoldMax) return;
  told_of_wait_at_ = now_;
  on_wait_();
}

void ProcessHost::attend(Child& child, Duration deadline, Core& core) {
  ChildProcess& process = child.process;
  // The matches that a suspect has cost their child are being restored, and come first. But its own
  // players wait until it has run for kGameCallTimeMax, so it keeps half an ordinary share of a busy core.
  const ChildProcess::Schedule in_background{.nice = child.tenancy == Tenancy::kSuspect ? 3 : 0};
  while (!child.jobs.empty()) {
    const Duration began = now_;
    const Duration patience = std::clamp(deadline - began, Duration{}, kHoldMax / 2);
    const bool spoke = process.exchange(patience, patience > Duration{} ? core.lend() : in_background);
    now_ = read_clock();
    if (spoke) {
      take_answers(child, now_ - began);
    } else {
      examine(child);
      if (patience == Duration{}) break;
    }
  }
  child.is_late = !child.jobs.empty();
}

void ProcessHost::take_answers(Child& child, Duration waited, Duration hand_over) {
  ChildProcess& process = child.process;
  while (const std::optional<mailbox::Parcel> parcel = process.take()) {
    const mailbox::Label& label = parcel->label;
    if (child.jobs.empty() || label.slot != child.jobs.front().slot ||
        label.answer_bytes > std::min(label.size, child.jobs.front().answer_bytes_max))
      return blame(child);
    Tenant* const tenant = child.jobs.front().tenant;
    if (tenant != nullptr && label.keeps_memory != 0) tenant->note_kept_memory();
    if (tenant != nullptr && tenant->keeps_memory && child.tenancy != Tenancy::kShared &&
        label.kind == Kind::kDone)
      child.family.spawner.weigh(process.id(), now_);
    waited -= Duration{label.took_ns};
    jobs_took_ += Duration{label.took_ns};
    Reply reply{.answers = parcel->content.first(label.answer_bytes),
                .took = Duration{label.took_ns},
                .alone = child.tenancy != Tenancy::kShared};
    const bool is_last = label.kind != Kind::kDone && label.kind != Kind::kEmpty;
    if (is_last && !reply.alone) {
      child.finish_job();
      return give_up(child, label.kind == Kind::kFailed ? tenant : nullptr);
    }
    if (label.kind == Kind::kFailed) {
      reply.fate = Fate::kConvicted;
      reply.cause = text_of(parcel->content.subspan(label.answer_bytes));
      return lose(child, true, tenant, reply);
    }
    if (is_last) return blame(child);
    if (child.finish_job().is_rehearsal) continue;
    if (child.group != kOffBeat && !process.is_retired()) child.family.note_job(reply.took);
    // A shared child's hand-over costs no more for one more match.
    if (reply.alone) reply.took += std::max(waited, Duration{}) + std::exchange(hand_over, {});
    if (tenant == nullptr) continue;
    reply.memory = tenant->memory();
    tenant->reply(label.kind == Kind::kDone ? reply : Reply{Fate::kLost});
  }
  if (child.tenancy != Tenancy::kShared && std::ranges::any_of(child.tenants, &Tenant::keeps_memory))
    process.watch_for_leaks();
  if (process.end() == ChildProcess::End::kDied) {
    blame(child, describe_death(process.wait_status()));
  } else if (process.end() == ChildProcess::End::kKilled) {
    lose(child, false);
  } else if (process.end() || (process.is_idle() && !child.jobs.empty())) {
    blame(child);
  }
}

void ProcessHost::examine(Child& child) {
  ChildProcess& process = child.process;
  const CallTimer::Times times = process.look();
  if (times.stopped > kGameCallTimeMax / 2 ||
      (!process.has_started() && now_ > child.idle_since + child.family.start_time_max()))
    return lose(child, false);
  if (!process.has_started() && now_ > child.idle_since + kGameCallTimeMax)
    child.family.spawner.end_if_stopped();
  if (!process.is_in_call()) {
    // Copying large states takes a while, but not so long.
    if (times.charged > (child.tenancy == Tenancy::kShared ? 1 : 20) * kGameCallTimeMax) blame(child);
  } else if (child.tenancy == Tenancy::kShared) {
    // The others do not wait for the verdict. A call that is merely not being run has no charge.
    const bool delays_others =
        child.tenants.size() > 1 && times.seen > kHoldMax && times.charged > kHoldMax / 5;
    if (!delays_others && times.charged <= kGameCallTimeMax) return;
    if (process.interrupt()) child.charged_when_interrupted = times.charged;
    if (times.charged > child.charged_when_interrupted + kHoldMax) blame(child);
  } else if (times.charged >= kGameCallTimeMax) {
    if (process.interrupt()) child.charged_when_interrupted = times.charged;
    if (times.charged > child.charged_when_interrupted + kGameCallTimeMax)  // It has blocked the signal.
      blame(child, fmt::format("a call did not return within {} ms", to_ms(kGameCallTimeMax)));
  }
}

void ProcessHost::blame(Child& child, std::string_view cause) {
  lose(child, true, child.running(), {.fate = Fate::kConvicted, .cause = cause, .alone = true});
}

void ProcessHost::lose(Child& child, bool is_games_fault, Tenant* culprit, const Reply& conviction) {
  child.process.is_retired() ? evict(child, false) : evict(child, is_games_fault, culprit, conviction);
  dismiss(child);
}

void ProcessHost::give_up(Child& child, Tenant* culprit) {
  if (child.process.is_retired()) return lose(child, false);
  evict(child, true, culprit);
  retire(child);
}

void ProcessHost::evict(Child& child, bool is_games_fault, Tenant* culprit, const Reply& conviction) {
  counters_.lost += child.process.is_retired() ? 0 : 1;
  const bool was_shared = child.tenancy == Tenancy::kShared;
  if (is_games_fault) child.family.failed_at = now_;
  Duration& forgiven_at = child.family.forgiven_at;
  if (was_shared && is_games_fault)
    forgiven_at = std::clamp(forgiven_at, now_, now_ + kLossesTolerated * kProbation) + kProbation;
  if (culprit != nullptr) {
    culprit->suspect();
    if (std::exchange(culprit->cost_a_child, was_shared) && !was_shared) forgiven_at -= kProbation;
  }
  for (Tenant* const tenant : std::exchange(child.tenants, {})) {
    tenant->child = nullptr;
    if (is_games_fault && ++tenant->losses >= kLossesTolerated)
      tenant->alone_until = std::max(tenant->alone_until, now_ + kProbation);
    tenant->reply(tenant == culprit && !was_shared ? conviction : Reply{Fate::kLost});
  }
  for (Child::Job& job : child.jobs) job.tenant = nullptr;
}

void ProcessHost::retire(Child& child) {
  std::list<Child>& children = child.family.children;
  const auto is_retired = [](const Child& each) { return each.process.is_retired() && !each.is_dismissed; };
  if (std::ranges::count_if(children, is_retired) >= kRetiredMax)
    lose(*std::ranges::find_if(children, is_retired), false);
  child.process.retire();
  child.idle_since = now_;
}

void ProcessHost::dismiss(Child& child) {
  child.process.add_cpu_time(counters_.cpu, counters_.user);
  child.jobs.clear();
  child.is_dismissed = has_dismissed_ = true;
}

void ProcessHost::tidy() {
  std::erase_if(busy_, [](const Child* child) { return child->jobs.empty(); });
  if (!has_dismissed_ && now_ < next_tidying_) return;
  for (auto& [spawner, family] : families_) {
    for (Child& child : family->children) {
      if (child.tenants.empty() && child.jobs.empty() &&
          (child.tenancy == Tenancy::kShared || child.process.is_retired()) &&
          now_ > child.idle_since + kProbation)
        dismiss(child);
    }
    children_ -= family->children.remove_if([](const Child& child) { return child.is_dismissed; });
  }
  has_dismissed_ = false;
  next_tidying_ = now_ + kProbation;
}

const ProcessHost::Counters& ProcessHost::counters() {
  for (auto& [spawner, family] : families_) {
    for (Child& child : family->children) child.process.add_cpu_time(counters_.cpu, counters_.user);
  }
  return counters_;
}

}  // namespace tw
