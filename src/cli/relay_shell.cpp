#include "cli/relay_shell.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <sys/resource.h>
#include <systemd/sd-daemon.h>

#include "api/json.h"
#include "net/clock.h"

namespace tw::cli {
namespace {

constexpr std::size_t kLogLinesQueuedMax = 4096;
/// A relay whose status is being watched keeps its API this long after a drain, to say how that ended.
constexpr Duration kLastWord = 1s;

}  // namespace

Log::Log(const std::string& relay) {
  spdlog::init_thread_pool(kLogLinesQueuedMax, 1);
  logger_ = spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(relay);
  logger_->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %n %v", spdlog::pattern_time_type::utc);
  spdlog::set_default_logger(logger_);
}

Log::~Log() {
  write_or_exit(std::uncaught_exceptions() > 0 ? EXIT_FAILURE : EXIT_SUCCESS, spdlog::shutdown);
}

sigset_t take_over_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // A log's reader that went away, or a file at its size limit, is an error to handle where it happens.
  for (const int signal : {SIGPIPE, SIGXFSZ}) static_cast<void>(std::signal(signal, SIG_IGN));
  static_cast<void>(std::signal(SIGCHLD, SIG_DFL));  // A supervisor may pass on that it is ignored.
  return signals;
}

void allow_many_connections() {
  rlimit descriptors{};
  if (getrlimit(RLIMIT_NOFILE, &descriptors) != 0) return;
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
}

void tell_systemd_ready() {
  if (const int result = sd_notify(0, "READY=1"); result < 0)
    spdlog::warn("systemd_not_told cause=\"{}\"", std::generic_category().message(-result));
}

RelayProcess::Settings settings_of(const RelayEntry& relay, Watcher& watcher) {
  constexpr double kBytesPerMbit = 125'000;
  return {.self = relay.id,
          .bind = relay.bind,
          .trunk_bind = relay.trunk_bind,
          .data = relay.data,
          .egress_bytes_per_s = static_cast<std::uint64_t>(relay.egress_mbit_s * kBytesPerMbit),
          .datagrams_per_s = relay.datagrams_s,
          .xdp_interface = relay.xdp_interface,
          .proves_xdp = relay.proves_xdp,
          .cpus = relay.cpus,
          .recordings_bytes = std::uint64_t{relay.recordings_mib} << 20,
          .watcher = &watcher};
}

void log_for_api(std::string_view line) {
  spdlog::info("{}", line);
}

api::Network network_of(const RelayProcess::Io& io) {
  api::Network network{.back_end = io.back_end, .refusal = io.refusal};
  for (const net::PortCounters& port : io.shards) network.counters += port;
  return network;
}

bool take_changes(Resolver& resolver) {
  const std::vector<Resolver::Change> changes = resolver.take_changes();
  for (const auto& [name, address, failure] : changes) {
    std::string ip = address ? address->to_string() : "none";
    ip = ip.substr(0, ip.rfind(':'));
    if (failure.empty()) {
      spdlog::info("name_resolved name={} address={}", name, ip);
    } else {
      spdlog::warn("name_unresolved name={} keeping={} cause={}", name, ip, api::to_text(failure));
    }
  }
  return !changes.empty();
}

api::Ask Supervision::asker() {
  return [this](Request request, auto done) {
    if (std::holds_alternative<request::Status>(request)) status_asked_at_ = net::now();
    relay_.ask(std::move(request), std::move(done));
  };
}

std::string Supervision::run_until_stopped(const sigset_t& signals, const std::function<void(bool)>& tend) {
  const timespec patience = net::to_timespec(kSignalPatience);
  bool asked_to_drain = false;
  while (!relay_.wait_for(0s)) {
    const int signal = sigtimedwait(&signals, nullptr, &patience);
    if (const std::string cause = watcher_.revive(); !cause.empty())
      spdlog::warn("watcher_restarts cause={}", api::to_text(cause));
    tend(signal == SIGHUP);
    if (signal != SIGTERM && signal != SIGINT) continue;
    const bool asked_before = std::exchange(asked_to_drain, true);
    if (signal == SIGINT && (asked_before || is_draining())) {
      relay_.stop();
    } else {
      spdlog::info("draining advice=\"Ctrl-C stops at once, and standbys take over\"");
      relay_.drain();
    }
  }
  const Reply last = relay_.ask(request::Status{});
  const auto* const drained = std::get_if<reply::Status>(&last);
  if (drained == nullptr) return "the drain was cut short";
  if (status_asked_at_.load() > drained->now - kLastWord) std::this_thread::sleep_for(kLastWord);
  if (!drained->dismissal.empty()) return "the mesh file has changed, and " + drained->dismissal;
  return drained->drain_debt.empty() ? "" : "the drain gave up waiting for " + drained->drain_debt;
}

bool Supervision::is_draining() {
  const Reply reply = relay_.ask(request::Status{});
  const auto* const status = std::get_if<reply::Status>(&reply);
  return status != nullptr && status->draining;
}

}  // namespace tw::cli
