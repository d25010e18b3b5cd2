// What a listed and a joined relay's processes share: the log, the signals, and the way that they stop.
#pragma once

#include <spdlog/spdlog.h>

#include <csignal>
#include <future>

#include "api/server.h"
#include "config/resolver.h"
#include "relay/relay.h"
#include "relay/watcher.h"

namespace tw::cli {

/// How soon the process notices that a drain has ended.
inline constexpr Duration kSignalPatience = 50ms;
/// How long a start or a reload may hold up a stop.
inline constexpr Duration kDiskPatience = 1s;
/// How long a start waits for DNS. Later answers are taken up as they come.
inline constexpr Duration kNamesPatience = 2s;

/// How long an exit waits for whoever reads standard error.
inline constexpr Duration kReaderPatience = 1s;

/// Exits at once with `status` if `write` does not end soon, as when a pipe is full.
void write_or_exit(int status, auto write) {
  const auto writing = std::async(std::launch::async, std::move(write));
  if (writing.wait_for(kReaderPatience) != std::future_status::ready) std::_Exit(status);
}

/// While it lives, the log goes to standard error from a thread of its own. If nobody reads it, lines
/// are dropped and nothing waits.
class Log {
 public:
  explicit Log(const std::string& relay);
  Log(const Log&) = delete;
  ~Log();

 private:
  std::shared_ptr<spdlog::logger> logger_;  ///< Outlives the thread that writes for it.
};

/// Call it before any thread starts, so that all inherit the mask and only sigtimedwait sees these.
sigset_t take_over_signals();

/// Leaves `work` behind, with what it was writing as after a crash, if it does not end soon.
void finish_or_exit(const auto& work, int status = EXIT_SUCCESS) {
  if (work.wait_for(kDiskPatience) == std::future_status::ready) return;
  write_or_exit(status, [] {
    fmt::print(stderr, "tidewater: stopping while a file is still being read or written\n");
  });
  std::_Exit(status);
}

/// Runs a step of the start on another thread, since a disk may hang. Signals stay pending for the relay.
auto unless_stopped(auto step) {
  auto work = std::async(std::launch::async, std::move(step));
  while (work.wait_for(kSignalPatience) != std::future_status::ready) {
    sigset_t pending;
    sigpending(&pending);
    if (sigismember(&pending, SIGTERM) == 1 || sigismember(&pending, SIGINT) == 1) finish_or_exit(work);
  }
  return work.get();
}

/// The usual soft limit of 1,024 is for programs that use select().
void allow_many_connections();
/// Lets `systemctl start` return. Outside systemd it does nothing.
void tell_systemd_ready();

RelayProcess::Settings settings_of(const RelayEntry& relay, Watcher& watcher);
void log_for_api(std::string_view line);
api::Network network_of(const RelayProcess::Io& io);
/// Logs them, and says whether there were any.
bool take_changes(Resolver& resolver);

/// Sees a relay through to the end of its drain.
class Supervision {
 public:
  Supervision(RelayProcess& relay, Watcher& watcher) : relay_(relay), watcher_(watcher) {}

  /// For the API.
  [[nodiscard]] api::Ask asker();
  /// Calls `tend` every kSignalPatience, with whether SIGHUP has come. Returns what went wrong, or nothing.
  [[nodiscard]] std::string run_until_stopped(const sigset_t& signals, const std::function<void(bool)>& tend);

 private:
  /// The API may have begun a drain, here or by way of another relay.
  bool is_draining();

  RelayProcess& relay_;
  Watcher& watcher_;
  std::atomic<Instant> status_asked_at_ = kLongAgo;
};

}  // namespace tw::cli
