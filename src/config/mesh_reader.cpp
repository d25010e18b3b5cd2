// From a mesh file's text to a MeshFile, with every check that needs no network.
#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/loopback.h"
#include "config/address_reader.h"
#include "config/discretion.h"
#include "config/join_options.h"
#include "config/mesh_file.h"
#include "config/secret_reader.h"
#include "config/toml_reader.h"
#include "mesh/names.h"

namespace tw {
namespace {

constexpr std::size_t kTokensMax = 64;
constexpr std::size_t kGamesMax = 32;
constexpr std::size_t kSitesMax = 255;
constexpr std::int64_t kRecordingsMibMax = 4 << 20;
constexpr double kRetentionDaysMax = 36'500;

/// Remembers which line first had each value.
template <class Value>
class Unique {
 public:
  void claim(const Value& value, const TomlTable& table, std::string_view key) {
    const auto [first, fresh] = lines_.emplace(value, table.line(key));
    if (!fresh) table.fail(key, fmt::format("is the same as on line {}", first->second));
  }

 private:
  std::map<Value, unsigned> lines_;
};

/// Refuses ranges of ports that meet on one IP address or DNS name.
class PortRanges {
 public:
  void claim(const Endpoint& first, unsigned count, const TomlTable& table, std::string_view key) {
    for (unsigned offset = 0; offset < count; ++offset) {
      const auto [holder, fresh] =
          lines_.emplace(address_text(first.address.plus_ports(offset), first.name), table.line(key));
      if (fresh) continue;
      table.fail(key, fmt::format("overlaps line {} at {}; a relay uses threads + 1 ports", holder->second,
                                  holder->first));
    }
  }

 private:
  std::map<std::string, unsigned> lines_;
};

std::vector<TomlTable> tables_up_to(const TomlTable& top, std::string_view key, std::size_t most) {
  std::vector<TomlTable> tables = top.tables(key);
  if (tables.size() > most) top.fail(key, fmt::format("has more than {} entries", most));
  return tables;
}

std::string read_name(const TomlTable& table, std::string_view key) {
  std::string name = table.text(key);
  if (!is_mesh_name(name)) {
    table.fail(key,
               fmt::format("must be 1 to {} ASCII letters, digits, '-', '_' or '.', and not start with '.'",
                           kMeshNameBytesMax));
  }
  return name;
}

void read_secrets(const TomlTable& top, MeshFile& file) {
  const SecretSource secret(top, "secret");
  file.secret = secret.as_secret();
  file.secret_file = secret.file();
  if (!top.has("other_secret") && !top.has("other_secret_file")) return;
  const SecretSource other(top, "other_secret");
  file.other_secret = other.as_secret();
  file.other_secret_file = other.file();
}

void read_signing_key(const TomlTable& top, MeshFile& file) {
  if (!top.has("signing_key") && !top.has("signing_key_file")) return;
  const SecretSource key(top, "signing_key");
  file.signing_key = key.as_secret();
  file.signing_key_file = key.file();
  if (file.signing_key == file.secret || file.signing_key == file.other_secret)
    top.fail(key.key(), "must differ from the secret, which joined relays have too");
}

void read_tokens(const TomlTable& top, MeshFile& file) {
  Unique<std::string> names;
  Unique<std::string> values;
  const auto read = [&](const TomlTable& table, const char* key, std::string& token,
                        std::filesystem::path& path) {
    const SecretSource source(table, key);
    token = source.as_token(file);
    path = source.file();
    values.claim(token, table, source.key());
  };
  read(top, "token", file.token, file.token_file);
  for (const TomlTable& table : tables_up_to(top, "tokens", kTokensMax)) {
    table.allow_only({"name", "scope", "token", "token_file", "other_token", "other_token_file", "games"});
    ScopedToken& entry = file.tokens.emplace_back();
    entry.name = read_name(table, "name");
    entry.scope = static_cast<Scope>(table.choice("scope", {"read", "matchmake", "operate"}));
    if (table.has("games")) {
      entry.games = table.texts("games");
      if (entry.games.empty() || std::ranges::count(entry.games, "") != 0)
        table.fail("games", "must name one or more games");
      if (entry.scope == Scope::kOperate)
        table.fail("games", "cannot limit the scope \"operate\", which drains every game's relays");
    }
    names.claim(entry.name, table, "name");
    read(table, "token", entry.token, entry.file);
    if (table.has("other_token") || table.has("other_token_file"))
      read(table, "other_token", entry.other_token, entry.other_file);
  }
}

void read_api(const TomlTable& table, RelayEntry& relay) {
  const Endpoint api = read_endpoint(table, "api", 1);
  relay.api = api.listening_address();
  relay.api_name = api.name;
  relay.api_plain_http = table.flag("api_plain_http", false);
  if (table.has("tls_certificate") || table.has("tls_key")) {
    relay.tls = TlsFiles{.certificate = table.path("tls_certificate"), .key = table.path("tls_key")};
    if (relay.api_plain_http) table.fail("api_plain_http", "cannot be true together with tls_certificate");
  }
  if (!is_loopback(relay.api) && !relay.tls && !relay.api_plain_http) {
    table.fail("api",
               "is not loopback, so tokens and tickets would cross the network unencrypted; set "
               "tls_certificate and tls_key, or api_plain_http = true if the network is private");
  }
}

std::optional<GatewayEntry> read_gateway(const TomlTable& table, const RelayEntry& relay) {
  if (!table.has("gateway")) {
    for (const std::string_view key : {"gateway_bind", "gateway_certificate", "gateway_key"}) {
      if (table.has(key)) table.fail(key, "is only for a relay with a `gateway`");
    }
    return std::nullopt;
  }
  if (relay.is_private) table.fail("gateway", "would reveal a private relay; give it to an entry relay");
  const Endpoint reached = read_destination(table, "gateway", 1);
  GatewayEntry gateway{.address = address_text(reached.address, reached.name),
                       .bind = table.has("gateway_bind") ? read_address(table, "gateway_bind", 1)
                                                         : reached.listening_address()};
  if (table.has("gateway_certificate") || table.has("gateway_key")) {
    gateway.tls =
        TlsFiles{.certificate = table.path("gateway_certificate"), .key = table.path("gateway_key")};
  } else if (!is_loopback(reached.listening_address())) {
    table.fail("gateway", "is not loopback, so browsers need TLS; set gateway_certificate and gateway_key");
  }
  return gateway;
}

/// Only the form in which browsers send them, since any other would never match.
std::vector<std::string> read_origins(const TomlTable& top) {
  if (!top.has("origins")) return {};
  const auto is_origin = [](std::string_view text) {
    const std::size_t scheme_end = text.find("://");
    return scheme_end != std::string_view::npos && scheme_end > 0 && text.size() > scheme_end + 3 &&
           std::ranges::count(text, '/') == 2 &&
           text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.:[]/") == std::string_view::npos;
  };
  std::vector<std::string> origins = top.texts("origins");
  if (origins.empty() || !std::ranges::all_of(origins, is_origin)) {
    top.fail("origins", R"(must list one or more like "https://play.example.net", in lower case and with )"
                        "no path or wildcard; leave it out to admit any page");
  }
  return origins;
}

void read_io(const TomlTable& table, RelayEntry& relay) {
  const auto io = table.choice("io", {"sockets", "xdp", "auto"}, 0);
  if (io == 0 && table.has("interface")) table.fail("interface", R"(is only for io = "xdp" or "auto")");
  relay.proves_xdp = io == 2;
  if (io != 1 && !table.has("interface")) return;
  relay.xdp_interface = table.text("interface");
  if (relay.xdp_interface.empty() || relay.xdp_interface.size() >= IF_NAMESIZE)
    table.fail("interface", "must be the name of a network interface");
}

std::vector<int> read_cpus(const TomlTable& table, std::size_t threads) {
  if (!table.has("cpus")) return {};
  std::vector<int> cpus;
  for (const double cpu : table.numbers("cpus", 0, CPU_SETSIZE - 1)) {
    if (cpu != std::floor(cpu)) table.fail("cpus", "must hold integers");
    cpus.push_back(static_cast<int>(cpu));
  }
  if (cpus.size() != threads)
    table.fail("cpus", fmt::format("must name {} CPUs, one for each thread", threads));
  return cpus;
}

void read_addresses(const TomlTable& table, RelayEntry& relay) {
  const unsigned ports = relay.threads + 1U;
  relay.is_private = !relay.entry && !table.has("address") && table.has("trunk_address");
  const Endpoint players = read_destination(table, relay.is_private ? "trunk_address" : "address", ports);
  const Endpoint peers =
      table.has("trunk_address") ? read_destination(table, "trunk_address", ports) : players;
  relay.address = players.address;
  relay.address_name = players.name;
  relay.trunk_address = peers.address;
  relay.trunk_name = peers.name;
  relay.bind = table.has("bind") ? read_address(table, "bind", ports) : players.listening_address();
  if (!table.has("trunk_bind")) return;
  if (relay.is_private)
    table.fail("trunk_bind", "is for a relay that players reach too; this one has only `bind`");
  if (!relay.has_own_trunk_address())
    table.fail("trunk_bind", "needs a trunk_address that differs from address");
  const Address trunks = relay.trunk_bind.emplace(read_address(table, "trunk_bind", ports));
  const bool same_ip = trunks.ip == relay.bind.ip || trunks.is_wildcard() || relay.bind.is_wildcard();
  if (same_ip && std::abs(trunks.port - relay.bind.port) <= relay.threads)
    table.fail("trunk_bind", "overlaps bind; give each an IP address of its own, or other ports");
}

/// What listed and joined relays both have.
RelayEntry read_machine(const TomlTable& table) {
  RelayEntry relay{.site = read_name(table, "site"),
                   .threads = static_cast<std::uint8_t>(table.integer("threads", 1, kRelayThreadsMax, 1))};
  relay.cpus = read_cpus(table, relay.threads);
  relay.entry = table.flag("entry", false);
  read_addresses(table, relay);
  relay.egress_mbit_s = table.number("egress_mbit_s", 0, 1e6, 0);
  relay.datagrams_s = static_cast<std::uint32_t>(table.integer("datagrams_s", 0, 1'000'000'000, 0));
  read_io(table, relay);
  return relay;
}

RelayEntry read_relay(const TomlTable& table) {
  table.allow_only({"id",
                    "name",
                    "site",
                    "threads",
                    "cpus",
                    "address",
                    "trunk_address",
                    "bind",
                    "api",
                    "api_plain_http",
                    "tls_certificate",
                    "tls_key",
                    "data",
                    "recordings_mib",
                    "egress_mbit_s",
                    "datagrams_s",
                    "io",
                    "interface",
                    "entry",
                    "trunk_bind",
                    "gateway",
                    "gateway_bind",
                    "gateway_certificate",
                    "gateway_key"});
  const auto id = static_cast<RelayId>(table.integer("id", 1, 65535));
  std::string name = read_name(table, "name");
  RelayEntry relay = read_machine(table);
  relay.id = id;
  relay.name = std::move(name);
  read_api(table, relay);
  relay.gateway = read_gateway(table, relay);
  relay.data = table.path("data", "data/" + relay.name).lexically_normal();
  relay.recordings_mib = static_cast<std::uint32_t>(
      table.integer("recordings_mib", 0, kRecordingsMibMax, kRecordingsMibDefault));
  return relay;
}

/// What no two relays may share.
class Claims {
 public:
  void add(const RelayEntry& relay, const TomlTable& table) {
    const unsigned ports = relay.threads + 1U;
    ids_.claim(relay.id, table, "id");
    names_.claim(relay.name, table, "name");
    if (relay.gateway) gateways_.claim(relay.gateway->address, table, "gateway");
    destinations_.claim({relay.address, relay.address_name}, ports, table,
                        relay.is_private ? "trunk_address" : "address");
    if (relay.has_own_trunk_address()) {
      destinations_.claim({relay.trunk_address, relay.trunk_name}, ports, table, "trunk_address");
    }
    // Only relays reached on loopback are known to share a machine. Others may all bind [::]:7000.
    if (!is_loopback(Endpoint{relay.address, relay.address_name}.listening_address())) return;
    binds_.claim({relay.bind}, ports, table, "bind");
    if (relay.trunk_bind) binds_.claim({*relay.trunk_bind}, ports, table, "trunk_bind");
    apis_.claim(relay.api, table, "api");
    folders_.claim(relay.data / "", table, "data");
  }

 private:
  Unique<RelayId> ids_;
  Unique<std::string> names_;
  Unique<std::string> gateways_;
  PortRanges destinations_;
  PortRanges binds_;
  Unique<Address> apis_;
  Unique<std::filesystem::path> folders_;
};

void read_sites_and_relays(const TomlTable& top, MeshFile& file) {
  const std::vector<TomlTable> sites = tables_up_to(top, "sites", kSitesMax);
  Unique<std::string> site_names;
  std::map<std::string, std::string> names_by_id;
  for (const TomlTable& table : sites) {
    table.allow_only({"name", "id", "latitude", "longitude"});
    site_names.claim(file.sites.emplace_back(read_name(table, "name")), table, "name");
    const std::string& name = file.sites.back();
    if (table.has("id")) file.site_ids[name] = read_name(table, "id");
    if (const auto [owner, is_new] = names_by_id.emplace(file.id_of_site(name), name); !is_new) {
      table.fail(
          table.has("id") ? "id" : "name",
          fmt::format("gives this site the id of site \"{}\". A site's id is its name unless it has an "
                      "`id`: give the newer site one that no site has had",
                      without_secrets(owner->second)));
    }
    if (table.has("latitude") || table.has("longitude")) {
      file.places[name] = {table.number("latitude", -90, 90), table.number("longitude", -180, 180)};
    }
  }
  Claims claims;
  for (const TomlTable& table : top.tables("relays")) {
    const RelayEntry& relay = file.relays.emplace_back(read_relay(table));
    if (std::ranges::find(file.sites, relay.site) == file.sites.end()) {
      table.fail("site", fmt::format("\"{}\" is not one of [[sites]]", without_secrets(relay.site)));
    }
    claims.add(relay, table);
  }
  const bool has_entries = std::ranges::any_of(file.relays, &RelayEntry::entry);
  if (has_entries && std::ranges::all_of(file.relays, &RelayEntry::entry))
    top.fail("relays", "are all entry relays, so none could hold a seat");
  if (const auto hidden = std::ranges::find(file.relays, true, &RelayEntry::is_private);
      hidden != file.relays.end() && !has_entries) {
    top.tables("relays")[hidden - file.relays.begin()].fail(
        "address", "is missing; only a mesh with an entry relay can do without");
  }
  if (file.relays.empty()) top.fail("relays", "is missing; a mesh needs at least one [[relays]]");
  for (std::size_t i = 0; i < sites.size(); ++i) {
    if (std::ranges::find(file.relays, file.sites[i], &RelayEntry::site) == file.relays.end()) {
      sites[i].fail("name", fmt::format("\"{}\" has no relay", without_secrets(file.sites[i])));
    }
  }
}

/// A date in seconds, which may be followed by the digits that check it.
void read_expiry_line(const TomlTable& top, MeshFile& file) {
  constexpr std::int64_t kTenDigitsMin = 1'000'000'000;
  file.expired_through = top.integer("expired_through", 0, INT64_MAX, 0);
  if (file.expired_through <= UINT32_MAX) return;
  file.expiry_check = static_cast<std::uint32_t>(file.expired_through % kExpiryChecks);
  file.expired_through /= kExpiryChecks;
  if (file.expired_through < kTenDigitsMin || file.expired_through > UINT32_MAX)
    top.fail("expired_through", "has too few or too many digits; copy it as the relay gave it");
}

MeshFile read_mesh(const TomlTable& top) {
  // Before the keys, since a later format may have others.
  const std::int64_t version = top.integer("version", 1, 1'000'000, kFirstFormat);
  if (version > kOurFormats.newest)
    top.fail("version", fmt::format("is newer than {}, which this release reads", kOurFormats.newest));
  top.allow_only({"version", "secret", "secret_file", "other_secret", "other_secret_file", "token",
                  "token_file", "tokens", "seats", "retention_days", "expired_through", "founded", "games",
                  "sites", "relays", "origins", "signing_key", "signing_key_file", "hide_seats"});
  MeshFile file;
  file.version = static_cast<Format>(version);
  read_secrets(top, file);
  read_signing_key(top, file);
  read_tokens(top, file);
  file.seats = static_cast<std::uint8_t>(top.integer("seats", 3, 5, 3));
  if (file.seats == 4)
    top.fail("seats", "must be 3 or 5: a fourth seat survives no more failures than three");
  if (top.has("retention_days")) file.retention_days = top.number("retention_days", 0, kRetentionDaysMax);
  if (file.retention_days == 0.0)
    top.fail("retention_days", "must be over 0; leave it out to keep results for ever");
  read_expiry_line(top, file);
  file.founded = top.flag("founded", false);
  for (const TomlTable& table : tables_up_to(top, "games", kGamesMax)) {
    table.allow_only({"path", "options"});
    file.games.push_back({.path = table.path("path"), .options = table.text("options", "")});
  }
  file.origins = read_origins(top);
  if (top.has("hide_seats")) file.hide_seats = top.flag("hide_seats");
  read_sites_and_relays(top, file);
  return file;
}

}  // namespace

JoinOptions read_join_options(const TomlTable& options) {
  if (!options.has("secret_file"))
    options.fail("secret_file", "is missing; it names a file with the mesh's secret");
  const auto read_anew = [options] { return SecretSource(options, "secret").as_secrets(); };
  JoinOptions join{read_anew(), read_anew, read_machine(options)};
  if (options.has("public_key")) {
    join.public_key = decode<PublicKey>(from_hex(options.text("public_key")).value_or(Bytes{}));
    if (!join.public_key)
      options.fail("public_key", "must be 64 hexadecimal digits, as a listed relay logs them");
  }
  if (options.has("name")) join.relay.name = read_name(options, "name");
  if (options.has("api") || options.has("tls_certificate") || options.has("tls_key"))
    read_api(options, join.relay);
  for (const std::string& text : options.texts("join"))
    join.listed.push_back(read_destination(TomlTable::of_options(toml::table{{"join", text}}), "join", 1));
  return join;
}

MeshFile read_mesh_file(const std::filesystem::path& path) {
  return read_mesh(TomlTable::read(path));
}

MeshFile parse_mesh_file(std::string_view text, const std::filesystem::path& path) {
  return read_mesh(TomlTable::parse(text, path));
}

}  // namespace tw
