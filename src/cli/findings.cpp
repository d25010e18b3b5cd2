#include "cli/findings.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "api/certificate.h"
#include "cli/games.h"

namespace tw::cli {
namespace {

using api::Json;

constexpr double kDaysLeftMin = 7;
/// Most of the rest is its reserve for a neighbour's seats.
constexpr double kMemoryBookedMax = 0.7;
constexpr std::int64_t kCalendarErrorMaxS = 60;

/// Each finding once, however many relays saw it, in the order of the alphabet.
using Findings = std::set<std::string>;

std::string name_of(const Json& relay) {
  return relay.at("relay").get<std::string>();
}

void check_file(const MeshFile& file, Findings& findings) {
  std::set<std::string_view> sites;
  for (const RelayEntry& relay : file.relays) {
    if (!relay.entry) sites.insert(relay.site);
  }
  const char* const note = sites.size() < file.sites.size() ? "; entry relays hold no seats" : "";
  if (sites.size() < 3) {
    findings.insert(fmt::format("the mesh has {} of the 3 sites that a match needs to outlive one{}",
                                sites.size(), note));
  } else if (sites.size() < file.seats) {
    findings.insert(
        fmt::format("seats is {}, but the mesh has only {} sites{}", file.seats, sites.size(), note));
  }
}

/// There may be a thousand, and some are always leaving. So they are summed up by site, by one relay's word.
void check_joined(const Json& status, Findings& findings) {
  std::map<std::pair<std::string, std::string_view>, int> counts;
  for (const Json& peer : status.at("peers")) {
    if (!peer.value("joined", false) || peer.at("draining") == true) continue;
    if (peer.at("up") == true && !peer.value("mismatch", "").empty()) {
      ++counts[{peer.at("site"), "lack the new secret in their --secret-file"}];
    } else if (peer.at("up") != true) {
      ++counts[{peer.at("site"), "are not heard"}];
    } else if (!peer.value("ailing", "").empty()) {
      ++counts[{peer.at("site"), "are ailing"}];
    } else if (peer.value("has_closed_port", false)) {
      ++counts[{peer.at("site"), "cannot be reached at a thread's UDP port"}];
    } else if (peer.value("lacking_a_seat", Json()) > 0) {
      ++counts[{peer.at("site"), "lead matches that lack a seat"}];
    } else if (peer.at("spare_cores") == 0) {
      ++counts[{peer.at("site"), "have no room for the worst failure next to them"}];
    }
  }
  for (const auto& [kind, count] : counts)
    findings.insert(fmt::format("{} has joined relays that {}: {}", kind.first, kind.second, count));
}

void check_peers(const Json& status, Findings& findings) {
  for (const Json& peer : status.at("peers")) {
    if (peer.value("joined", false)) continue;
    if (const std::string mismatch = peer.value("mismatch", ""); !mismatch.empty())
      findings.insert(fmt::format("{}: {}", name_of(peer), mismatch));
    if (peer.at("up") != true) continue;
    if (peer.at("draining") == true) {
      findings.insert(fmt::format("{} is draining", name_of(peer)));
    } else if (peer.at("spare_cores") == 0) {
      findings.insert(fmt::format("{} has no room for the worst failure next to it", name_of(peer)));
    }
  }
}

void check_copies(const MeshFile& file, const std::vector<Json>& statuses, Findings& findings) {
  const std::string fingerprint = file.fingerprint();
  for (const Json& status : statuses) {
    if (status.at("mesh_file") == fingerprint) continue;
    findings.insert(
        fmt::format("{} runs with another mesh file; copy this one there and reload", name_of(status)));
  }
}

/// A relay that none hears is down. One that some hear has a broken trunk.
void check_trunks(const std::vector<Json>& statuses, Findings& findings) {
  std::map<std::string, std::vector<std::string>> unheard_by;
  for (const Json& status : statuses) {
    for (const Json& peer : status.at("peers")) {
      if (peer.at("up") != true && !peer.value("joined", false))
        unheard_by[name_of(peer)].push_back(name_of(status));
    }
  }
  for (const auto& [relay, listeners] : unheard_by) {
    if (listeners.size() == statuses.size()) {
      findings.insert(fmt::format("{} is down", relay));
    } else {
      findings.insert(fmt::format("{} is not heard by {}", relay, fmt::join(listeners, ", ")));
    }
  }
}

/// With no standby within a tick, late inputs hold frames back.
void check_standby(const MeshFile& file, const Json& status, Findings& findings) {
  const auto is_entry = [&](const Json& relay) {
    const RelayEntry* const listed = file.find(name_of(relay));
    return listed != nullptr ? listed->entry : relay.value("entry", false);
  };
  if (is_entry(status)) return;
  double tick_ms = 1000;
  for (const Json& game : status.at("games"))
    tick_ms = std::min(tick_ms, 1000 / game.at("tick_rate").get<double>());
  const Json* nearest = nullptr;
  for (const Json& peer : status.at("peers")) {
    if (peer.at("site") == status.at("site") || peer.at("up") != true || peer.at("rtt_ms").is_null() ||
        is_entry(peer))
      continue;
    if (nearest == nullptr || peer.at("rtt_ms") < nearest->at("rtt_ms")) nearest = &peer;
  }
  if (nearest == nullptr || nearest->at("rtt_ms") <= tick_ms) return;
  findings.insert(fmt::format("{} has no near standby: {} is {:.0f} ms from {}, and a tick lasts {:.1f} ms",
                              status.at("site").get<std::string>(), name_of(*nearest),
                              nearest->at("rtt_ms").get<double>(), name_of(status), tick_ms));
}

void check_complaints(const Json& status, Findings& findings) {
  if (const std::string cause = status.value("ailing", ""); !cause.empty()) {
    findings.insert(fmt::format("{} is ailing: {}", name_of(status),
                                cause == "line"    ? "its line loses or holds up datagrams"
                                : cause == "clock" ? "its clock runs at the wrong rate"
                                                   : "its machine keeps stopping it"));
  }
  if (const int matches = status.value("lacking_a_seat", 0); matches > 0)
    findings.insert(
        fmt::format("{} lacks a seat for {} of the matches that it leads", name_of(status), matches));
  const auto refusal = status.at("reload_refusal").get<std::string>();
  if (!refusal.empty())
    findings.insert(fmt::format("{} refused its mesh file: {}", name_of(status), refusal));
  if (const std::string why = status.value("io_refusal", ""); !why.empty())
    findings.insert(fmt::format("{} is not using AF_XDP: {}", name_of(status), why));
  for (const std::string& name : status.value("unresolved_names", std::vector<std::string>{}))
    findings.insert(fmt::format("{} cannot resolve {}", name_of(status), name));
  for (const int port : status.value("closed_ports", std::vector<int>{}))
    findings.insert(
        fmt::format("{} cannot be reached at UDP port {}; open it both ways", name_of(status), port));
  if (const auto memory = status.find("memory"); memory != status.end()) {
    const auto mib = [&](const char* key) { return memory->at(key).get<double>() / (1 << 20); };
    if (mib("booked_bytes") > kMemoryBookedMax * mib("limit_bytes")) {
      findings.insert(fmt::format("{} is short of memory: its matches have booked {:.0f} of {:.0f} MiB",
                                  name_of(status), mib("booked_bytes"), mib("limit_bytes")));
    }
  }
  const auto trouble = status.at("results").at("trouble").get<std::string>();
  if (!trouble.empty()) findings.insert(fmt::format("{} cannot write results: {}", name_of(status), trouble));
  if (const std::string why = status.value("recordings_trouble", ""); !why.empty())
    findings.insert(fmt::format("{} cannot store recordings: {}", name_of(status), why));
  const Json& results = status.at("results");
  const Json days_left = results.value("disk_days_left", Json());
  if (results.value("disk_low", false)) {
    findings.insert(fmt::format("{} has a nearly full disk", name_of(status)));
  } else if (days_left.is_number() && days_left < kDaysLeftMin) {
    findings.insert(
        fmt::format("{} will fill its disk in {:.1f} days", name_of(status), days_left.get<double>()));
  }
  if (const std::int64_t error_s = results.value("calendar_error_s", std::int64_t{0});
      std::abs(error_s) > kCalendarErrorMaxS) {
    findings.insert(fmt::format("{} has a calendar that is {} s {} the others'", name_of(status),
                                std::abs(error_s), error_s > 0 ? "ahead of" : "behind"));
  }
}

/// An awaited relay that is still in the mesh is named by check_trunks().
void check_stranded(const Json& status, Findings& findings) {
  for (const std::string& awaited : status.at("results").value("awaited", std::vector<std::string>{})) {
    if (std::ranges::count(status.at("peers"), awaited, name_of) > 0) continue;
    findings.insert(fmt::format(
        "{0} cannot catch up without {1}, which is not in its mesh file; put it back, or stop {0} and run "
        "`tidewater give-up --relay {0}`",
        name_of(status), awaited));
  }
}

/// Relays that all have empty folders can tell a first start from a loss only by the file.
void check_founded(const MeshFile& file, const std::vector<Json>& statuses, Findings& findings) {
  const auto stores = [](const Json& status) { return status.at("results").value("stored", 0.0) > 0; };
  const auto is_caught_up = [](const Json& status) { return status.at("results").value("caught_up", true); };
  if (std::ranges::any_of(statuses, stores)) {
    if (!file.founded)
      findings.insert("results are stored, so put `founded = true` at the top of this file, and reload");
  } else if (file.founded && !statuses.empty() && std::ranges::none_of(statuses, is_caught_up)) {
    findings.insert(
        "the mesh is founded, but no relay that answered has a result; restart them on their old data "
        "folders, or take `founded` out for one reload");
  }
}

void check_version(const MeshFile& file, const Json& status, Findings& findings) {
  const int writes = status.value("/mesh_version/writes"_json_pointer, int{kFirstFormat});
  if (writes < file.version) {
    findings.insert(fmt::format("{} writes version {} until every relay is up and reads version {}",
                                name_of(status), writes, file.version));
  } else if (writes > file.version) {
    findings.insert(fmt::format("the mesh writes version {0}, so put `version = {0}` in this file", writes));
  }
}

void check_games(const std::vector<Json>& statuses, Findings& findings) {
  for (const Json& status : statuses) {
    if (status.at("games") == statuses.front().at("games")) continue;
    findings.insert(
        fmt::format("{} offers other game versions than {}", name_of(status), name_of(statuses.front())));
  }
}

/// The fingerprint has only the modules' file names, so it cannot tell one build from the next.
void check_builds(const MeshFile& file, const std::vector<Json>& statuses, Findings& findings) {
  const auto is_here = [](const GameEntry& game) {
    std::error_code error;
    return std::filesystem::exists(game.path, error);
  };
  // An operator's machine need not have the modules.
  if (statuses.empty() || file.games.empty() || !std::ranges::all_of(file.games, is_here)) return;
  std::vector<std::string> wanted;
  try {
    for (const auto& game : load_games(file)) wanted.push_back(to_hex(game->version()));
  } catch (const std::runtime_error& error) {
    findings.insert(error.what());
    return;
  }
  const auto version_of = [](const Json& game) { return game.at("version").get<std::string>(); };
  for (const Json& status : statuses) {
    if (std::ranges::equal(status.at("games"), wanted, {}, version_of)) continue;
    findings.insert(
        fmt::format("{} offers other game versions than this file's modules; copy them there and reload",
                    name_of(status)));
  }
}

/// A renewal may add names or drop some. Each list has its subject first, and then the rest in order.
bool are_for_one_relay(std::span<const std::string> one, std::span<const std::string> other) {
  if (one.size() < 2 || other.size() < 2) return !one.empty() && !other.empty() && one[0] == other[0];
  return std::ranges::includes(one.subspan(1), other.subspan(1)) ||
         std::ranges::includes(other.subspan(1), one.subspan(1));
}

/// The same path may hold another relay's certificate on this machine.
void check_certificate(const MeshFile& file, const Json& status, Findings& findings) {
  const RelayEntry* const relay = file.find(name_of(status));
  const Json served = status.value("certificate", Json());
  if (relay == nullptr || !relay->tls || served.is_null()) return;
  const auto here = api::read_certificate(relay->tls->certificate);
  if (!here || !are_for_one_relay(served.at("names").get<std::vector<std::string>>(), here->names)) return;
  const std::pair<std::int64_t, std::int64_t> dates{served.at("begins_s"), served.at("expires_s")};
  if (dates >= std::pair{here->begins_s, here->expires_s}) return;
  findings.insert(fmt::format("{} serves an older certificate than the one here; copy it there and reload",
                              name_of(status)));
}

}  // namespace

std::vector<std::string> find_weaknesses(const MeshFile& file, const std::vector<Json>& statuses) {
  Findings findings;
  check_file(file, findings);
  for (const Json& status : statuses) {
    check_peers(status, findings);
    check_standby(file, status, findings);
    check_complaints(status, findings);
    check_stranded(status, findings);
    check_version(file, status, findings);
    check_certificate(file, status, findings);
  }
  if (!statuses.empty()) check_joined(statuses.front(), findings);
  check_copies(file, statuses, findings);
  check_trunks(statuses, findings);
  check_founded(file, statuses, findings);
  check_games(statuses, findings);
  check_builds(file, statuses, findings);
  return {findings.begin(), findings.end()};
}

}  // namespace tw::cli
