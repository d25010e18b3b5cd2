// Where a match's seats are, and that a lost one is replaced.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "audit/judge/case.h"

namespace audit {

using nlohmann::json;

void check_sites(Case& c) {
  if (c.match.sites.empty()) return;
  const auto is_allowed = [&](uint32_t site) { return std::ranges::count(c.match.sites, site) > 0; };
  const auto check_seats = [&](const Answer& answer) {
    if (answer.status / 100 != 2) return;
    for (const json& seat : json::parse(answer.body).value("seats", json::array())) {
      const auto site = seat.at("site").get<std::string>();
      c.require("seats-keep-to-their-sites", !site.empty() && is_allowed(site.back() - 'a'),
                [&] { return seat.dump() + " is in " + describe(answer); });
    }
  };
  check_seats(c.match.creation);
  std::ranges::for_each(c.match.answers, check_seats);
  for (const Connection& connection : c.match.connections) {
    for (const Frame& frame : connection.frames) {
      if (!frame.direct) continue;
      c.require("authority-keeps-to-its-sites", is_allowed(frame.authority % c.record.sites), [&] {
        return fmt::format("relay {} led epoch {} at {:.3f} s", frame.authority, frame.epoch,
                           seconds(frame.at));
      });
    }
  }
}

void check_entries(Case& c) {
  if (!c.match.by_entries) return;
  for (const Connection& connection : c.match.connections) {
    for (const uint32_t relay : connection.addressed) {
      c.require("entries-hide-the-seats", relay >= c.record.first_entry, [&] {
        return fmt::format("player {} sent a datagram to relay {}", connection.player, relay);
      });
    }
  }
}

void check_regrouping(Case& c) {
  constexpr Time kRegroupTimeMax = 2s;
  for (const Answer& answer : c.match.answers) {
    if (answer.call != Call::kLookUp || answer.status != 200 ||
        c.overlaps_episode({answer.asked - kRegroupTimeMax, answer.answered}, is_any)) {
      continue;
    }
    // Only an authority knows the head. A home may have older news of the seats.
    const json found = json::parse(answer.body);
    if (found.at("state") != "running" || !found.contains("head")) continue;
    std::set<std::string> sites;
    for (const json& seat : found.at("seats")) sites.insert(seat.at("site").get<std::string>());
    c.require("group-is-made-whole", sites.size() >= c.seats(), [&] {
      return fmt::format("it had {} at {:.3f} s", found.at("seats").dump(), seconds(answer.asked));
    });
  }
}

}  // namespace audit
