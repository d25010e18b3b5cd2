#include "lab/mesh/child.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "net/clock.h"
#include "net/descriptor.h"
#include "net/process_tree.h"

namespace tw::lab {
namespace {

/// Runs in the parent's memory, so it makes system calls and nothing else.
[[noreturn]] void become(char* const* argv, pid_t parent, int log_fd, int netns_fd) {
  constexpr int kCannotRun = 127;
  sigset_t none;
  sigemptyset(&none);
  // The parent may have died before the request was made. A process group of its own keeps Ctrl-C away.
  const bool ready = prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && setpgid(0, 0) == 0 &&
                     (netns_fd < 0 || setns(netns_fd, CLONE_NEWNET) == 0) &&
                     dup2(log_fd, STDOUT_FILENO) >= 0 && dup2(log_fd, STDERR_FILENO) >= 0 &&
                     pthread_sigmask(SIG_SETMASK, &none, nullptr) == 0;
  if (ready) execv(argv[0], argv);
  _exit(kCannotRun);
}

/// fork would copy the page tables of gigabytes of history, and stall every bot meanwhile.
pid_t spawn(char* const* argv, int log_fd, int netns_fd) {
  const pid_t parent = getpid();
  const pid_t pid = vfork();                             // NOLINT(*vfork)
  if (pid == 0) become(argv, parent, log_fd, netns_fd);  // NOLINT(*Vfork)
  // Under the thread sanitizer vfork is fork, and the group could be signalled before the child has made it.
  if (pid > 0) setpgid(pid, pid);
  return pid;
}

Duration to_duration(const timeval& time) {
  return std::chrono::seconds{time.tv_sec} + std::chrono::microseconds{time.tv_usec};
}

}  // namespace

Child::Child(std::vector<std::string> command, const std::filesystem::path& log, int netns_fd) {
  net::checked(access(command.at(0).c_str(), X_OK), "cannot run " + command[0]);
  const net::Descriptor output(net::checked(
      open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), "cannot write " + log.string()));
  std::vector<char*> argv(command.size() + 1);
  std::ranges::transform(command, argv.begin(), [](std::string& word) { return word.data(); });
  pid_ = net::checked(spawn(argv.data(), output.get(), netns_fd), "cannot start " + command[0]);
}

void Child::signal(int number) const {
  std::ignore = cpu_use();  // Its descendants' cannot be read once it has ended.
  if (!ending_) ::kill(pid_, number);
}

void Child::signal_all(int number) const {
  if (ending_) return;
  std::ignore = cpu_use();
  if (number == SIGKILL) ::kill(-pid_, SIGSTOP);
  ::kill(-pid_, number);
}

void Child::kill() {
  signal_all(SIGKILL);
  while (!ending_) reap(0);
}

const std::optional<std::string>& Child::ending() {
  if (!ending_) reap(WNOHANG);
  return ending_;
}

void Child::reap(int options) {
  int status = 0;
  rusage usage{};
  const pid_t reaped = wait4(pid_, &status, options, &usage);
  if (reaped == 0 || (reaped < 0 && errno == EINTR)) return;
  final_cpu_time_ = to_duration(usage.ru_utime) + to_duration(usage.ru_stime);
  ending_ = WIFSIGNALED(status) ? fmt::format("was killed by signal {}", WTERMSIG(status))
                                : fmt::format("exited with status {}", WEXITSTATUS(status));
}

CpuUse Child::cpu_use() const {
  clockid_t clock{};
  timespec time{};
  Duration own = final_cpu_time_;
  if (!ending_ && clock_getcpuclockid(pid_, &clock) == 0 && clock_gettime(clock, &time) == 0) {
    own = net::to_duration(time);
    descendants_cpu_time_ = std::max(descendants_cpu_time_, net::cpu_time_of_descendants(pid_));
    shards_ = std::ranges::max(shards_, use_of_shards(pid_), {}, &CpuUse::shards);
  }
  CpuUse use = shards_;
  use.add({.total = own + descendants_cpu_time_, .children = descendants_cpu_time_});
  return use;
}

double Child::peak_rss_mib() {
  if (ending_) return peak_rss_mib_;
  const auto bytes = static_cast<double>(net::peak_memory_of(pid_) + net::memory_of_descendants(pid_));
  return peak_rss_mib_ = std::max(peak_rss_mib_, bytes / (1 << 20));
}

}  // namespace tw::lab
