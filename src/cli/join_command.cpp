// `tidewater relay --join`: a relay with no mesh file and no disk.
#include "cli/commands.h"
#include "cli/relay_shell.h"
#include "control/joining/applicant.h"
#include "net/clock.h"
#include "net/doorbell.h"
#include "net/socket_port.h"

namespace tw::cli {
namespace {

/// Then it exits, and whatever started it decides whether to try again.
constexpr Duration kApplyingTimeMax = 8s;
constexpr int kApplications = 40;
constexpr Duration kSecretReadingPeriod = 200ms;

/// The addresses of the options, some of which may be DNS names.
class JoinAddresses {
 public:
  explicit JoinAddresses(const JoinOptions& options)
      : names_{.sites = {options.relay.site}, .relays = {options.relay}} {
    for (const auto& [address, name] : options.listed) {
      names_.relays.push_back({.id = RelayId{names_.relays.size()},
                               .site = options.relay.site,
                               .trunk_address = address,
                               .trunk_name = name});
    }
    resolver.follow(names_);
    resolver.await_first_answers(kNamesPatience);
  }

  /// Throws if it has a name that has not resolved.
  [[nodiscard]] Relay own() const {
    Relay relay = resolver.locate(names_).relays.front();
    if (relay.address.is_wildcard() || relay.trunk_address.is_wildcard())
      throw std::runtime_error("the DNS name of this relay's own address does not resolve");
    relay.by_name = false;
    relay.started_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    return relay;
  }

  [[nodiscard]] std::vector<Address> listed() const {
    std::vector<Address> addresses;
    for (const Relay& relay : resolver.locate(names_).relays) {
      if (relay.id != kNoRelay) addresses.push_back(relay.trunk_address);
    }
    return addresses;
  }

  Resolver resolver;

 private:
  MeshFile names_;  ///< This relay, and then one for each --join.
};

std::string why_not_admitted(const JoinOptions& options, const std::vector<Address>& listed,
                             const joining::Applicant& applicant) {
  const std::string silence = fmt::format(
      "no answer came to {}; it is down or older than this release, UDP is blocked, or an address is wrong",
      applicant.relay().trunk_address.to_string());
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < listed.size(); ++index) {
    const Endpoint& given = options.listed[index];
    lines.push_back(fmt::format("cannot join {}: {}", address_text(given.address, given.name),
                                listed[index].is_wildcard()
                                    ? "its name does not resolve"
                                    : applicant.refusal_by(listed[index]).value_or(silence)));
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

/// The mesh, with this relay last. Throws if no listed relay admits it.
Mesh apply_to_join(const JoinOptions& options, const JoinAddresses& addresses) {
  const auto port = net::open_socket_port(options.relay.trunk_bind.value_or(options.relay.bind));
  joining::Applicant applicant({addresses.own(), options.relay.site}, options.secrets, fresh_secret(),
                               options.public_key);
  const auto has_refused = [&](const Address& address) { return applicant.refusal_by(address).has_value(); };
  std::vector<Address> listed = addresses.listed();
  net::Doorbell doorbell;
  for (int round = 0; round < kApplications && !std::ranges::all_of(listed, has_refused); ++round) {
    listed = addresses.listed();
    for (const Address& address : listed) applicant.ask(address, *port);
    port->flush();
    for (const Instant until = net::now() + kApplyingTimeMax / kApplications; net::now() < until;) {
      doorbell.wait(until, port->descriptor());
      port->receive_turn([&](const net::Datagram& datagram) { applicant.receive(datagram.bytes); });
      if (applicant.mesh()) return *applicant.mesh();
    }
  }
  throw std::runtime_error(why_not_admitted(options, listed, applicant));
}

class JoinedRelay {
 public:
  JoinedRelay(const JoinOptions& options, RelayEntry self, const Mesh& mesh, JoinAddresses& addresses,
              Watcher& watcher)
      : options_(options),
        self_(std::move(self)),
        addresses_(addresses),
        context_{.run = to_hex(fresh_secret()).substr(0, 16),
                 .certificate = read_certificate(),
                 .network = [this] { return network_of(relay_.io()); },
                 .view = [this] { return relay_.view(); },
                 .log = log_for_api,
                 .fetched = [this] { return relay_.games(); }},
        relay_(settings_of(self_, watcher), std::make_shared<const Mesh>(mesh), {}),
        supervision_(relay_, watcher) {
    relay_.set_join_addresses(addresses_.listed());
  }

  void run_until_stopped(const sigset_t& signals) {
    const std::string failure = supervision_.run_until_stopped(signals, [&](bool hung_up) {
      if (take_changes(addresses_.resolver)) relay_.set_join_addresses(addresses_.listed());
      watch_secret();
      if (hung_up) renew_certificate();
      if (hung_up || relay_.view()->mesh != published_) publish();
    });
    if (!failure.empty()) throw std::runtime_error(failure);
  }

 private:
  [[nodiscard]] std::shared_ptr<const api::Certificate> read_certificate() const {
    return self_.tls ? std::make_shared<const api::Certificate>(*self_.tls) : nullptr;
  }

  void watch_secret() {
    if (net::now() < secret_read_at_ + kSecretReadingPeriod) return;
    secret_read_at_ = net::now();
    try {
      // It has no need of one that it holds already.
      const Secret secret = std::ranges::min(options_.read_secrets(), {}, [&](const Secret& each) {
        return relay_.view()->mesh->accepts(each);
      });
      if (std::exchange(secret_, secret) != secret) relay_.take_secret(secret);
    } catch (const ConfigError& error) {
      if (std::exchange(secret_, std::nullopt))
        spdlog::warn("secret_file_unreadable cause={}", api::to_text(error.what()));
    }
  }

  void renew_certificate() {
    ++context_.reloads;
    try {
      context_.certificate = read_certificate();
      context_.reload_refusal.clear();
    } catch (const std::exception& error) {
      context_.reload_refusal = error.what();
      spdlog::error("reload_refused cause={}", api::to_text(context_.reload_refusal));
    }
  }

  /// The API offers the mesh's games once they have all been fetched, and only then begins to listen.
  void publish() {
    const std::shared_ptr<const Mesh> mesh = relay_.view()->mesh;
    const GameList hosted = relay_.games();
    GameList offered;
    for (const GameVersion& version : mesh->games) {
      if (const auto game = std::ranges::find(hosted, version, &Game::version); game != hosted.end())
        offered.push_back(*game);
    }
    if (offered.size() == mesh->games.size()) {
      context_.games = std::move(offered);
      published_ = mesh;
    }
    if (!published_) return;
    context_.mesh = *mesh;
    context_.take_shared_settings(mesh->api_settings);
    const auto context = std::make_shared<const api::Context>(context_);
    if (server_) server_->use(context);
    if (std::exchange(serving_, true)) return;
    if (self_.api.port != 0) server_.emplace(self_.api, context, supervision_.asker());
    spdlog::info("serving api={} version={} run={}", server_ ? self_.api_url() : "none", TIDEWATER_VERSION,
                 context_.run);
    tell_systemd_ready();
  }

  const JoinOptions& options_;
  std::optional<Secret> secret_ = Secret{};  ///< As last taken, if the file can be read.
  Instant secret_read_at_ = kLongAgo;
  RelayEntry self_;
  JoinAddresses& addresses_;
  api::Context context_;
  std::shared_ptr<const Mesh> published_;
  bool serving_ = false;
  RelayProcess relay_;
  Supervision supervision_;
  std::optional<api::Server> server_;
};

}  // namespace

void run_joined_relay(const JoinOptions& options) {
  const sigset_t signals = take_over_signals();
  allow_many_connections();
  RelayEntry self = options.relay;
  Watcher watcher(self.trunk_bind.value_or(self.bind), self.threads);
  JoinAddresses addresses(options);
  const Mesh mesh = unless_stopped([&] { return apply_to_join(options, addresses); });
  self.id = mesh.relays.back().id;
  const Log log(mesh.relays.back().name);
  JoinedRelay(options, std::move(self), mesh, addresses, watcher).run_until_stopped(signals);
}

}  // namespace tw::cli
