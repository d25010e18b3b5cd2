// `tidewater relay`: joins a relay to its API, its mesh file, its log and its signals.
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <future>

#include "api/server.h"
#include "cli/commands.h"
#include "cli/exposure.h"
#include "cli/games.h"
#include "config/resolver.h"
#include "gateway/gateway.h"
#include "net/clock.h"
#include "relay/relay.h"
#include "relay/watcher.h"

namespace tw::cli {
namespace {

constexpr std::size_t kLogLinesQueuedMax = 4096;
/// How soon the process notices that a drain has ended.
constexpr Duration kSignalPatience = 50ms;
/// How long a start or a reload may hold up a stop.
constexpr Duration kDiskPatience = 1s;
/// How long a start waits for DNS. Later answers are taken up as they come.
constexpr Duration kNamesPatience = 2s;

/// How long an exit waits for whoever reads standard error.
constexpr Duration kReaderPatience = 1s;
/// A relay whose status is being watched keeps its API this long after a drain, to say how that ended.
constexpr Duration kLastWord = 1s;

/// Exits at once with `status` if `write` does not end soon, as when a pipe is full.
void write_or_exit(int status, auto write) {
  const auto writing = std::async(std::launch::async, std::move(write));
  if (writing.wait_for(kReaderPatience) != std::future_status::ready) std::_Exit(status);
}

/// While it lives, the log goes to standard error from a thread of its own. If nobody reads it, lines
/// are dropped and nothing waits.
class Log {
 public:
  explicit Log(const std::string& relay) {
    spdlog::init_thread_pool(kLogLinesQueuedMax, 1);
    logger_ = spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(relay);
    logger_->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %n %v", spdlog::pattern_time_type::utc);
    spdlog::set_default_logger(logger_);
  }
  Log(const Log&) = delete;
  ~Log() { write_or_exit(std::uncaught_exceptions() > 0 ? EXIT_FAILURE : EXIT_SUCCESS, spdlog::shutdown); }

 private:
  std::shared_ptr<spdlog::logger> logger_;  ///< Outlives the thread that writes for it.
};

/// Call it before any thread starts, so that all inherit the mask and only sigtimedwait sees these.
sigset_t take_over_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // A log's reader that went away, or a file at its size limit, is an error to handle where it happens.
  for (const int signal : {SIGPIPE, SIGXFSZ}) static_cast<void>(std::signal(signal, SIG_IGN));
  return signals;
}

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
void allow_many_connections() {
  rlimit descriptors{};
  if (getrlimit(RLIMIT_NOFILE, &descriptors) != 0) return;
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
}

/// Lets `systemctl start` return. Outside systemd it does nothing.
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
          .xdp_interface = relay.xdp_interface,
          .cpus = relay.cpus,
          .recordings_bytes = std::uint64_t{relay.recordings_mib} << 20,
          .watcher = &watcher};
}

api::Network network_of(const RelayProcess::Io& io) {
  api::Network network{.back_end = io.back_end, .refusal = io.refusal};
  for (const net::PortCounters& port : io.shards) network.counters += port;
  return network;
}

class RunningRelay {
 public:
  RunningRelay(std::filesystem::path path, std::string name, MeshFile file, Watcher& watcher)
      : path_(std::move(path)),
        name_(std::move(name)),
        file_(std::move(file)),
        context_(context_of(file_, first_mesh())),
        hosted_(context_.games),
        relay_(settings_of(*file_.find(name_), watcher), std::make_shared<const Mesh>(context_.mesh),
               hosted_),
        gateway_(open_gateway()),
        server_(file_.find(name_)->api, std::make_shared<const api::Context>(context_),
                [this](Request request, auto done) {
                  if (std::holds_alternative<request::Status>(request)) status_asked_at_ = net::now();
                  relay_.ask(std::move(request), std::move(done));
                }) {
    spdlog::info("serving api={} version={} run={}", file_.find(name_)->api_url(), TIDEWATER_VERSION, run_);
  }

  void run_until_stopped(const sigset_t& signals) {
    const timespec patience = net::to_timespec(kSignalPatience);
    bool asked_to_drain = false;
    bool asked_to_reload = false;
    std::future<void> reloading;  // It reads files. Until it ends, we touch nothing but `relay_`.
    while (!relay_.wait_for(0s)) {
      const int signal = sigtimedwait(&signals, nullptr, &patience);
      asked_to_reload |= signal == SIGHUP;
      if (!reloading.valid() || reloading.wait_for(0s) == std::future_status::ready) {
        take_up_addresses();
        if (std::exchange(asked_to_reload, false)) reloading = start_reload();
      }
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
    const std::string failure = drained == nullptr ? "the drain was cut short"
                                : drained->drain_debt.empty()
                                    ? ""
                                    : "the drain gave up waiting for " + drained->drain_debt;
    if (drained != nullptr && status_asked_at_.load() > drained->now - kLastWord)
      std::this_thread::sleep_for(kLastWord);
    if (reloading.valid()) finish_or_exit(reloading, failure.empty() ? EXIT_SUCCESS : EXIT_FAILURE);
    if (!failure.empty()) throw std::runtime_error(failure + ": keep this disk");
  }

 private:
  /// The API may have begun a drain, here or by way of another relay.
  bool is_draining() {
    const Reply reply = relay_.ask(request::Status{});
    const auto* const status = std::get_if<reply::Status>(&reply);
    return status != nullptr && status->draining;
  }

  [[nodiscard]] gateway::Terms gateway_terms() const {
    const std::shared_ptr<const api::Certificate>& certificate = context_.gateway_certificate;
    return {certificate ? gateway::Credentials(certificate, certificate->credentials()) : nullptr,
            file_.origins};
  }

  std::unique_ptr<gateway::Gateway> open_gateway() {
    const RelayEntry& self = *file_.find(name_);
    if (!self.gateway) return nullptr;
    return std::make_unique<gateway::Gateway>(
        gateway::Settings{self.gateway->bind, self.bind, self.threads, context_.view}, gateway_terms());
  }

  void publish() {
    context_.unresolved_names = resolver_.failing();
    server_.use(std::make_shared<const api::Context>(context_));
  }

  Mesh first_mesh() {
    resolver_.follow(file_);
    resolver_.await_first_answers(kNamesPatience);
    return resolver_.locate(file_);
  }

  void take_up_addresses() {
    const std::vector<Resolver::Change> changes = resolver_.take_changes();
    if (changes.empty()) return;
    for (const auto& [name, address, failure] : changes) {
      std::string ip = address ? address->to_string() : "none";
      ip = ip.substr(0, ip.rfind(':'));
      if (failure.empty()) {
        spdlog::info("name_resolved name={} address={}", name, ip);
      } else {
        spdlog::warn("name_unresolved name={} keeping={} cause={}", name, ip, api::to_text(failure));
      }
    }
    context_.mesh = resolver_.locate(file_, context_.mesh);
    relay_.use_addresses(std::make_shared<const Mesh>(context_.mesh), hosted_);
    publish();
  }

  /// Loads all that the file names, so that nothing can fail once the relay has taken it.
  [[nodiscard]] api::Context context_of(const MeshFile& file, Mesh mesh) const {
    for (const std::string& exposure : exposures_of(file, path_))
      spdlog::warn("mesh_file_exposed cause={}", api::to_text(exposure));
    const std::optional<TlsFiles>& tls = relay_named(file, name_, path_).tls;
    api::Context context{.keyring = api::Keyring(file),
                         .mesh = std::move(mesh),
                         .games = load_games(file),
                         .run = run_,
                         .certificate = tls ? std::make_shared<const api::Certificate>(*tls) : nullptr,
                         .network = [this] { return network_of(relay_.io()); },
                         .places = file.places,
                         .mesh_file = file.fingerprint(),
                         .view = [this] { return relay_.view(); }};
    if (const std::optional<GatewayEntry>& gateway = file.find(name_)->gateway) {
      context.gateway = [this] { return gateway_->figures(); };
      if (gateway->tls) context.gateway_certificate = std::make_shared<const api::Certificate>(*gateway->tls);
    }
    return context;
  }

  std::future<void> start_reload() {
    try {
      return std::async(std::launch::async, [this] { reload(); });
    } catch (const std::system_error& error) {
      refuse_reload(fmt::format("cannot start a thread: {}", error.what()));
      return {};
    }
  }

  void reload() {
    const std::uint64_t reloads = context_.reloads + 1;
    try {
      take_up(read_mesh_file(path_));
    } catch (const std::exception& error) {
      return refuse_reload(error.what());
    }
    spdlog::info("reloaded sites={} relays={} games={} tokens={}", file_.sites.size(), file_.relays.size(),
                 context_.games.size(), file_.tokens.size() + 1);
    context_.reloads = reloads;
    publish();
  }

  void refuse_reload(std::string cause) {
    spdlog::error("reload_refused cause={}", api::to_text(cause));
    context_.reload_refusal = std::move(cause);
    ++context_.reloads;
    publish();
  }

  /// All of the file, or else it throws and has changed nothing.
  void take_up(MeshFile file) {
    api::Context context = context_of(file, resolver_.locate(file, context_.mesh));
    if (const auto key = key_needing_restart(file_, file, name_)) {
      throw std::runtime_error(fmt::format("a change of {} needs a restart", *key));
    }
    GameList hosted = with_retired(context.games, hosted_);
    if (const auto refusal = relay_.reload(std::make_shared<const Mesh>(context.mesh), hosted)) {
      throw std::runtime_error(*refusal);
    }
    file_ = std::move(file);
    context_ = std::move(context);
    hosted_ = std::move(hosted);
    if (gateway_) gateway_->use(gateway_terms());
    resolver_.follow(file_);
  }

  std::filesystem::path path_;
  std::string name_;
  std::string run_ = to_hex(fresh_secret()).substr(0, 16);
  MeshFile file_;
  Resolver resolver_;
  api::Context context_;
  GameList hosted_;
  std::atomic<Instant> status_asked_at_ = kLongAgo;
  RelayProcess relay_;
  std::unique_ptr<gateway::Gateway> gateway_;
  api::Server server_;
};

}  // namespace

void run_relay(const std::filesystem::path& mesh, const std::string& name) {
  const sigset_t signals = take_over_signals();
  allow_many_connections();
  MeshFile file = unless_stopped([&] { return read_mesh_file(mesh); });
  const RelayEntry& self = relay_named(file, name, mesh);
  Watcher watcher(self.trunk_bind.value_or(self.bind), self.threads);
  const Log log(name);
  const auto relay =
      unless_stopped([&] { return std::make_unique<RunningRelay>(mesh, name, std::move(file), watcher); });
  tell_systemd_ready();
  relay->run_until_stopped(signals);
}

}  // namespace tw::cli
