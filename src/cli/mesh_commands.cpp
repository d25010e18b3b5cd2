// `tidewater mesh new` and `tidewater mesh check`.
#include <fmt/format.h>

#include <atomic>
#include <thread>

#include "api/errors.h"
#include "cli/commands.h"
#include "cli/exposure.h"
#include "cli/findings.h"
#include "cli/games.h"

namespace tw::cli {
namespace {

constexpr std::size_t kRelaysAskedAtOnce = 32;

/// In the file's order.
std::vector<api::Answer> ask_every_relay(const MeshFile& file, const Target& target) {
  std::vector<api::Answer> answers(file.relays.size());
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> askers;
  while (askers.size() < std::min(kRelaysAskedAtOnce, answers.size())) {
    askers.emplace_back([&] {
      for (std::size_t i = next++; i < answers.size(); i = next++)
        answers[i] = status_of(file, file.relays[i], target);
    });
  }
  askers.clear();
  return answers;
}

void print_joined(const api::Json& status) {
  constexpr std::size_t kSitesPerLine = 5;
  std::map<std::string, int> by_site;
  for (const api::Json& peer : status.at("peers")) {
    if (peer.value("joined", false) && peer.at("up") == true) ++by_site[peer.at("site")];
  }
  std::string line;
  for (std::size_t named = 0; const auto& [site, count] : by_site) {
    const char* const gap = named == 0 ? " " : named % kSitesPerLine == 0 ? ",\n  " : ", ";
    line += fmt::format("{}{} at {}", gap, count, site);
    ++named;
  }
  if (!line.empty()) fmt::print("joined relays:{}\n", line);
}

std::vector<std::string> find_live_weaknesses(const MeshFile& file, const Target& target) {
  std::vector<std::string> weaknesses;
  std::vector<api::Json> statuses;
  std::vector<api::Answer> answers = ask_every_relay(file, target);
  // If no relay is trusted, it is more likely that this machine lacks a --ca-file.
  const bool none_replied =
      std::ranges::all_of(answers, [](const api::Answer& answer) { return answer.status == 0; });
  for (std::size_t i = 0; i < answers.size(); ++i) {
    if (answers[i].ok()) {
      statuses.push_back(std::move(answers[i].body));
    } else if (answers[i].code() == api::kUnauthorized.code) {
      weaknesses.push_back(fmt::format(
          "{} does not know this mesh file's token; copy the file there and reload", file.relays[i].name));
    } else if (answers[i].distrusted && !none_replied) {
      weaknesses.push_back(
          fmt::format("{} serves a certificate that has expired, is not trusted, or is for another name",
                      file.relays[i].name));
    } else {
      fmt::print("unknown: {} did not answer: {}\n", file.relays[i].name, answers[i].message());
    }
  }
  const std::size_t answered = statuses.size() + weaknesses.size();
  if (answered == 0) throw std::runtime_error("no relay answered; --offline checks the file alone");
  fmt::print("{} of {} relays answered\n", answered, answers.size());
  if (!statuses.empty()) print_joined(statuses.front());
  std::ranges::move(find_weaknesses(file, statuses), std::back_inserter(weaknesses));
  return weaknesses;
}

}  // namespace

void new_mesh(const NewMesh& wanted) {
  // Round numbers are easier to read, and leave room to add threads.
  const unsigned stride = (wanted.threads / 10 + 1) * 10;
  if (wanted.first_port + stride * wanted.sites.size() > 65536) {
    throw std::runtime_error(fmt::format("each relay takes {} ports, so these would pass 65535", stride));
  }
  MeshFile file = fresh_mesh_file();
  file.signing_key = fresh_secret();
  file.sites = wanted.sites;
  for (const std::string& site : wanted.sites) {
    const auto port = static_cast<std::uint16_t>(wanted.first_port + stride * file.relays.size());
    const Address address = Address::from_v4({127, 0, 0, 1}, port);
    file.relays.push_back({.id = static_cast<RelayId>(file.relays.size() + 1),
                           .name = site + "-1",
                           .site = site,
                           .threads = static_cast<std::uint8_t>(wanted.threads),
                           .address = address,
                           .trunk_address = address,
                           .bind = address,
                           .api = address});
  }
  write_mesh_file(file, wanted.path, IfExists::kFail);
  fmt::print("Wrote {}. Start its relays with:\n", wanted.path.string());
  for (const RelayEntry& relay : file.relays) {
    fmt::print("  tidewater relay --mesh {} --name {}\n", wanted.path.string(), relay.name);
  }
}

bool check_mesh(const Target& target, bool offline) {
  const MeshFile file = read_mesh_file(target.mesh);
  fmt::print("{} sites, {} relays, {} seats a match\n", file.sites.size(), file.relays.size(), file.seats);
  if (offline) {
    for (const auto& game : load_games(file))
      fmt::print("game {} {}\n", game->table().name, to_hex(game->version()));
  }
  std::vector<std::string> weaknesses =
      offline ? find_weaknesses(file, {}) : find_live_weaknesses(file, target);
  std::ranges::copy(exposures_of(file, target.mesh), std::back_inserter(weaknesses));
  for (const std::string& weakness : weaknesses) fmt::print("problem: {}\n", weakness);
  if (weaknesses.empty()) fmt::print("no problem found\n");
  return weaknesses.empty();
}

}  // namespace tw::cli
