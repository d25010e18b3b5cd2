#include "config/mesh_file.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace tw {

std::string_view to_string(Scope scope) {
  constexpr std::array kNames{"read", "matchmake", "operate"};
  return kNames.at(static_cast<std::size_t>(scope));
}

std::string address_text(const Address& address, const std::string& name) {
  return name.empty() ? address.to_string() : name + ":" + std::to_string(address.port);
}

std::string RelayEntry::api_url() const {
  const Address reachable = api.is_wildcard() ? Address::from_v4({127, 0, 0, 1}, api.port) : api;
  return (tls ? "https://" : "http://") + address_text(reachable, api_name);
}

const RelayEntry* MeshFile::find(std::string_view relay_name) const {
  const auto found = std::ranges::find(relays, relay_name, &RelayEntry::name);
  return found == relays.end() ? nullptr : &*found;
}

std::string MeshFile::id_of_site(const std::string& site_name) const {
  return site_ids.contains(site_name) ? site_ids.at(site_name) : site_name;
}

std::set<std::filesystem::path> MeshFile::files_with_secrets(const std::filesystem::path& own) const {
  std::set files{secret_file, token_file};
  if (other_secret) files.insert(other_secret_file);
  if (signing_key) files.insert(signing_key_file);
  for (const ScopedToken& entry : tokens) {
    files.insert(entry.file);
    if (!entry.other_token.empty()) files.insert(entry.other_file);
  }
  for (const RelayEntry& relay : relays) {
    if (relay.tls) files.insert(relay.tls->key);
    if (relay.gateway && relay.gateway->tls) files.insert(relay.gateway->tls->key);
  }
  if (files.erase(std::filesystem::path()) != 0) files.insert(own);
  return files;
}

Mesh MeshFile::mesh() const {
  Mesh mesh{.secret = secret, .seats = seats, .other_secret = other_secret};
  mesh.retention_s = static_cast<std::uint32_t>(std::ceil(retention_days.value_or(0) * 24 * 3600));
  mesh.signing_key = signing_key.value_or(derive({}, "signing key", token));
  mesh.expired_through_s = expired_through;
  mesh.expiry_check = expiry_check;
  mesh.founded = founded;
  mesh.line = version;
  mesh.hide_seats = hide_seats;
  mesh.limits_tokens =
      std::ranges::any_of(tokens, [](const ScopedToken& each) { return !each.games.empty(); });
  for (const std::string& site : sites) {
    mesh.sites.push_back({.name = id_of_site(site), .holds_seats = false});
    if (site_ids.contains(site)) mesh.sites.back().own_label = site;
  }
  for (const RelayEntry& entry : relays) {
    const auto site = std::ranges::find(sites, entry.site);
    TW_CHECK(site != sites.end());
    mesh.relays.push_back({.id = entry.id,
                           .name = entry.name,
                           .site = static_cast<SiteIndex>(site - sites.begin()),
                           .threads = entry.threads,
                           .address = entry.address,
                           .trunk_address = entry.trunk_address,
                           .entry = entry.entry,
                           .is_private = entry.is_private,
                           .by_name = !entry.address_name.empty(),
                           .recordings_bytes = std::uint64_t{entry.recordings_mib} << 20});
    if (entry.gateway) mesh.relays.back().gateway = entry.gateway->url();
    mesh.sites[mesh.relays.back().site].holds_seats |= !entry.entry;
  }
  std::ranges::sort(mesh.relays, {}, &Relay::id);
  return mesh;
}

std::string MeshFile::fingerprint() const {
  const Mesh shared = mesh();
  Secret chain = derive(secret, "mesh file", other_secret, token, seats, shared.retention_s, expired_through);
  if (version != kFirstFormat) chain = derive(chain, "version", version);
  if (hide_seats) chain = derive(chain, "hide seats", *hide_seats);
  if (expiry_check != 0 || founded) chain = derive(chain, "past", expiry_check, founded);
  if (signing_key) chain = derive(chain, "signing key", *signing_key);
  for (const ScopedToken& entry : tokens) {
    chain =
        derive(chain, "token", entry.name, bytes_of(to_string(entry.scope)), entry.token, entry.other_token);
    if (!entry.games.empty()) chain = derive(chain, "its games", entry.games);
  }
  for (const GameEntry& game : games)
    chain = derive(chain, "game", game.path.filename().string(), game.options);
  for (const auto& [site, id] : site_ids) chain = derive(chain, "site", site, id);
  for (const Relay& relay : shared.relays) {
    chain = derive(chain, "relay", relay.id, relay.name, sites[relay.site], relay.threads, relay.address,
                   relay.trunk_address);
    if (relay.entry || relay.is_private) chain = derive(chain, "role", relay.entry, relay.is_private);
    const RelayEntry& entry = *std::ranges::find(relays, relay.id, &RelayEntry::id);
    if (!entry.address_name.empty() || !entry.trunk_name.empty())
      chain = derive(chain, "names", entry.address_name, entry.trunk_name);
    if (entry.gateway) chain = derive(chain, "gateway", relay.gateway, origins);
  }
  return to_hex(ByteView{chain}.first(8));
}

MeshFile fresh_mesh_file() {
  return {.secret = fresh_secret(), .token = to_hex(fresh_secret())};
}

std::optional<std::string_view> key_needing_restart(const MeshFile& running, const MeshFile& next,
                                                    std::string_view name) {
  const RelayEntry* before = running.find(name);
  const RelayEntry* after = next.find(name);
  TW_CHECK(before != nullptr && after != nullptr);
  // A reload may only swap the two: peers that have not reloaded yet must still hear us, and we them.
  const bool swapped = running.other_secret == next.secret && next.other_secret == running.secret;
  if (running.secret != next.secret && !swapped) return "secret";
  if (before->id != after->id) return "id";
  if (running.id_of_site(before->site) != next.id_of_site(after->site)) return "site";
  if (before->threads != after->threads) return "threads";
  if (before->cpus != after->cpus) return "cpus";
  if (before->bind != after->bind) return "bind";
  if (before->trunk_bind != after->trunk_bind) return "trunk_bind";
  if (before->entry != after->entry) return "entry";
  if (before->api != after->api) return "api";
  if (before->tls.has_value() != after->tls.has_value()) return "tls_certificate";
  if (before->gateway.has_value() != after->gateway.has_value()) return "gateway";
  if (before->gateway && after->gateway) {
    if (before->gateway->bind != after->gateway->bind) return "gateway_bind";
    if (before->gateway->tls.has_value() != after->gateway->tls.has_value()) return "gateway_certificate";
  }
  if (before->data != after->data) return "data";
  if (before->recordings_mib != after->recordings_mib) return "recordings_mib";
  if (before->egress_mbit_s != after->egress_mbit_s) return "egress_mbit_s";
  if (before->datagrams_s != after->datagrams_s) return "datagrams_s";
  if (before->xdp_interface != after->xdp_interface || before->proves_xdp != after->proves_xdp) return "io";
  return std::nullopt;
}

}  // namespace tw
