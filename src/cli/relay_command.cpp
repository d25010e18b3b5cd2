// `tidewater relay`: joins a relay to its API, its mesh file, its log and its signals.
#include "cli/commands.h"
#include "cli/exposure.h"
#include "cli/games.h"
#include "cli/relay_shell.h"
#include "gateway/process.h"
#include "relay/site_ids.h"

namespace tw::cli {
namespace {

std::shared_ptr<const Mesh> mesh_of(const api::Context& context) {
  const auto mesh = std::make_shared<Mesh>(context.mesh);
  for (const auto& game : context.games) mesh->games.push_back(game->version());
  mesh->api_settings = context.shared_settings();
  return mesh;
}

/// A flawed one is served all the same: matches and native clients do not depend on it.
std::shared_ptr<const api::Certificate> certificate_of(const GatewayEntry& gateway) {
  auto certificate = std::make_shared<const api::Certificate>(gateway.tls.value());
  if (const std::optional<std::string> flaw = certificate->flaw_for(gateway.address, std::time(nullptr))) {
    spdlog::error("browsers_will_refuse_gateway certificate={} cause={}",
                  api::to_text(gateway.tls->certificate.string()), api::to_text(*flaw));
  }
  return certificate;
}

class RunningRelay {
 public:
  RunningRelay(std::filesystem::path path, std::string name, MeshFile file, Watcher& watcher)
      : path_(std::move(path)),
        name_(std::move(name)),
        file_(std::move(file)),
        context_(context_of(file_, first_mesh(), {})),
        hosted_(context_.games),
        relay_(settings_of(*file_.find(name_), watcher), mesh_of(context_), hosted_),
        supervision_(relay_, watcher),
        gateway_(open_gateway()),
        server_(file_.find(name_)->api, std::make_shared<const api::Context>(context_),
                supervision_.asker()) {
    spdlog::info("serving api={} version={} run={}", file_.find(name_)->api_url(), TIDEWATER_VERSION, run_);
  }

  void run_until_stopped(const sigset_t& signals) {
    bool asked_to_reload = false;
    std::future<void> reloading;  // It reads files. Until it ends, we touch nothing but `relay_`.
    const std::string failure = supervision_.run_until_stopped(signals, [&](bool hung_up) {
      asked_to_reload |= hung_up;
      if (reloading.valid() && reloading.wait_for(0s) != std::future_status::ready) return;
      take_up_addresses();
      if (relay_.view()->mesh != published_) publish();
      if (std::exchange(asked_to_reload, false)) reloading = start_reload();
    });
    if (reloading.valid()) finish_or_exit(reloading, failure.empty() ? EXIT_SUCCESS : EXIT_FAILURE);
    if (!failure.empty()) throw std::runtime_error(failure + ": keep this disk");
  }

 private:
  [[nodiscard]] gateway::Terms gateway_terms() const {
    const std::shared_ptr<const api::Certificate>& certificate = context_.gateway_certificate;
    return {certificate ? gateway::Credentials(certificate, certificate->credentials()) : nullptr,
            file_.origins};
  }

  std::unique_ptr<gateway::Process> open_gateway() {
    const RelayEntry& self = *file_.find(name_);
    if (!self.gateway) return nullptr;
    return std::make_unique<gateway::Process>(
        gateway::Settings{self.gateway->bind, self.threads}, gateway_terms(),
        gateway::Process::Owner{self.bind, context_.view, [](const std::string& cause) {
                                  spdlog::error("gateway_restarts cause={}", api::to_text(cause));
                                }});
  }

  void publish() {
    context_.unresolved_names = resolver_.failing();
    published_ = relay_.view()->mesh;
    const auto context = std::make_shared<api::Context>(context_);
    context->mesh = *published_;
    server_.use(context);
  }

  Mesh first_mesh() {
    resolver_.follow(file_);
    resolver_.await_first_answers(kNamesPatience);
    return resolver_.locate(file_);
  }

  void take_up_addresses() {
    if (!take_changes(resolver_)) return;
    context_.mesh = resolver_.locate(file_, context_.mesh);
    relay_.use_addresses(mesh_of(context_), hosted_);
    publish();
  }

  /// Loads all that the file names, so that nothing can fail once the relay has taken it.
  [[nodiscard]] api::Context context_of(const MeshFile& file, Mesh mesh, const GameList& hosted) const {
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
                         .view = [this] { return relay_.view(); },
                         .log = log_for_api};
    context.fetched = [this, own = with_retired(context.games, hosted)] {
      GameList games = relay_.games();
      std::erase_if(games, [&](const auto& game) { return std::ranges::count(own, game) != 0; });
      return games;
    };
    if (const std::optional<GatewayEntry>& gateway = file.find(name_)->gateway) {
      context.gateway = [this] { return gateway_->figures(); };
      if (gateway->tls) context.gateway_certificate = certificate_of(*gateway);
    }
    spdlog::info("signing public_key={}", to_hex(context.mesh.public_key()));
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
    api::Context context = context_of(file, resolver_.locate(file, context_.mesh), hosted_);
    if (const auto objection = objection_to_site_ids(context.mesh, Roster::of(context_.mesh)))
      throw std::runtime_error(*objection);
    if (const auto key = key_needing_restart(file_, file, name_)) {
      throw std::runtime_error(fmt::format("a change of {} needs a restart", *key));
    }
    // A relay that started with such a certificate must still be able to reload.
    if (context.gateway_certificate && !context_.gateway_certificate->why_unusable()) {
      if (const auto why = context.gateway_certificate->why_unusable())
        throw std::runtime_error("the new `gateway_certificate` would shut players out: " + *why);
    }
    GameList hosted = with_retired(context.games, hosted_);
    if (const auto refusal = relay_.reload(mesh_of(context), hosted)) {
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
  std::shared_ptr<const Mesh> published_;  ///< What the API goes by, which has the joined relays too.
  RelayProcess relay_;
  Supervision supervision_;
  std::unique_ptr<gateway::Process> gateway_;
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
