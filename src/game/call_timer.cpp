#include "game/call_timer.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <utility>

#include "game/guard.h"

namespace tw {
namespace {

/// As ps shows it.
char state_of(pid_t thread) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/stat", thread)), line);
  const std::size_t name_end = line.rfind(") ");
  return name_end != std::string::npos ? line[name_end + 2] : '?';
}

bool cannot_run(char state) {
  return state == 'T' || state == 't' || state == 'Z';
}

bool has_runnable_thread(pid_t process) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), gone);
       thread != end(thread); thread.increment(gone)) {
    if (state_of(std::stoi(thread->path().filename())) == 'R') return true;
  }
  return false;
}

std::int64_t file_pages_of(pid_t thread) {
  std::int64_t skipped = 0;
  std::int64_t pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", thread)) >> skipped >> skipped >> pages;
  return pages;
}

}  // namespace

bool is_stopped(pid_t process) {
  return cannot_run(state_of(process));
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

CallTimer::CallTimer(pid_t thread, clockid_t cpu_clock, bool has_process)
    : thread_(thread), cpu_clock_(cpu_clock), has_process_(has_process), file_pages_(file_pages_of(thread)) {}

/// A fork inherits no page tables for a file, however carefully the game mapped it as it loaded.
Duration CallTimer::take_mapping_time() {
  constexpr Duration kPageFault = 2us;
  const std::int64_t before = std::exchange(file_pages_, std::max(file_pages_, file_pages_of(thread_)));
  return (file_pages_ - before) * kPageFault;
}

/// A virtual machine that is paused may charge the whole pause to whichever thread was running. So one look
/// adds only so much, and only a thread that really runs, look after look, builds up a charge.
const CallTimer::Times& CallTimer::look(std::uint32_t count) {
  const Duration now = read_clock();
  const Duration cpu = read_clock(cpu_clock_);
  const Duration passed = std::min(now - std::exchange(looked_at_, now), kGameCallTimeMax / 4);
  const Duration ran = std::clamp(cpu - std::exchange(cpu_, cpu), Duration{}, passed);
  if (std::exchange(count_, count) != count) return times_ = {};
  const char state = state_of(thread_);
  times_.seen += passed;
  times_.charged += state == 'S' && !(has_process_ && has_runnable_thread(thread_))
                        ? passed
                        : ran - std::min(ran, take_mapping_time());
  if (cannot_run(state)) times_.stopped += passed;
  return times_;
}

}  // namespace tw
