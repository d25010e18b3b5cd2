#include "relay/kernel_receivers.h"

#include <sched.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <string>
#include <utility>

#include "relay/precedence.h"

namespace tw {
namespace {

/// Receivers come and go only when the network is set up anew.
constexpr unsigned kCallsPerListing = 10;

std::string name_in(const std::filesystem::path& proc, pid_t thread) {
  std::string name;
  std::ifstream(proc / std::to_string(thread) / "comm") >> name;
  return name;
}

bool is_receiver(const std::string& name) {
  return name.starts_with("ksoftirqd/") || name.starts_with("napi/") || name.starts_with("backlog_napi/");
}

std::optional<Duration> cpu_time_of(pid_t process) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool can_be_starved(pid_t thread, std::span<const int> cpus) {
  if (sched_param given{};
      sched_getparam(thread, &given) == 0 && given.sched_priority > Precedence::kPriority)
    return false;
  cpu_set_t allowed;
  return cpus.empty() || sched_getaffinity(thread, sizeof allowed, &allowed) != 0 ||
         std::ranges::any_of(cpus, [&](int cpu) { return CPU_ISSET(cpu, &allowed); });
}

}  // namespace

void KernelReceivers::list_threads() {
  std::map<pid_t, Thread> before = std::exchange(threads_, {});
  if (name_in(proc_, 2) != "kthreadd") return;
  std::ifstream children(proc_ / "2/task/2/children");
  for (pid_t id = 0; children >> id;) {
    // A new thread bears its parent's name for a moment.
    if (auto known = before.extract(id)) {
      threads_.insert(std::move(known));
    } else if (const std::string name = name_in(proc_, id); !name.empty() && name != "kthreadd") {
      threads_[id].receives = is_receiver(name);
    }
  }
}

bool KernelReceivers::are_hidden() {
  list_threads();
  return threads_.empty();
}

std::optional<double> KernelReceivers::take_work(std::span<const int> cpus, Instant now) {
  if (calls_++ % kCallsPerListing == 0) list_threads();
  Duration work{};
  bool any = false;
  bool all_known = true;
  for (auto& [id, thread] : threads_) {
    if (!thread.receives) continue;
    any = true;
    const std::optional<Duration> before = std::exchange(thread.ran, cpu_time_of(id));
    if (!before || !thread.ran) {
      all_known = false;
    } else if (*thread.ran > *before && can_be_starved(id, cpus)) {
      work += *thread.ran - *before;
    }
  }
  const Duration elapsed = now - std::exchange(taken_, now);
  return any && all_known ? std::optional(to_seconds(work) / to_seconds(elapsed)) : std::nullopt;
}

}  // namespace tw
