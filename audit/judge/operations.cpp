// What is promised to an operator: exits, drains, reloads, tokens and logs.
#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "audit/judge/case.h"

namespace audit {
namespace {

// A seat that has lost touch with its match holds up a drain for 17 s. The rest tells slow from stuck.
constexpr Time kDrainTimeMax = 20s;

void require(Report& report, const char* check, bool holds, const std::string& evidence) {
  ++report.judged[check];
  if (!holds) report.findings.push_back({check, "", evidence});
}

// Even with a seat on every site that is open to it, the match would have no majority without draining
// relays.
bool needs_the_seat(const Record& record, const Drain& drain, const Hold& hold) {
  const auto open = static_cast<size_t>(std::ranges::count_if(drain.open_sites, [&](uint32_t site) {
    return hold.sites.empty() || std::ranges::count(hold.sites, site) > 0;
  }));
  return 2 * open <= std::min<size_t>(hold.seats.size(), record.seats);
}

void check_drain(const Record& record, const Drain& drain, Report& report) {
  Time free_since = drain.wait.began;
  std::string holds;
  for (const Hold& hold : drain.holds) {
    if (needs_the_seat(record, drain, hold)) free_since = std::max(free_since, hold.seen.ended);
    holds += fmt::format("; {} ({}), limited to sites {}, had seats on relays {} until {:.3f} s",
                         hold.reference, hold.match, hold.sites, hold.seats, seconds(hold.seen.ended));
  }
  if (free_since > drain.wait.began + kDrainTimeMax) ++report.counted["long drains that a match needed"];
  require(report, "drain-ends-unless-needed", drain.exited && drain.wait.ended <= free_since + kDrainTimeMax,
          fmt::format("relay {} drained from {:.3f} s and {} at {:.3f} s, with sites {} open; it said {}{}",
                      drain.relay, seconds(drain.wait.began), drain.exited ? "exited" : "was killed",
                      seconds(drain.wait.ended), drain.open_sites, drain.last_status, holds));
  if (drain.readiness.empty()) return;
  require(report, "draining-is-not-ready", std::ranges::count(drain.readiness, 200) == 0,
          fmt::format("relay {} drained from {:.3f} s, and /readyz gave {}", drain.relay,
                      seconds(drain.wait.began), drain.readiness));
}

void check_logs(const Record& record, Report& report) {
  const std::string logged = fmt::to_string(fmt::join(record.logged_words, " "));
  const auto require_absent = [&](const std::string& secret, const std::string& evidence) {
    require(report, "logs-hold-no-secret", logged.find(secret) == std::string::npos, evidence);
  };
  for (const std::string& secret : record.secrets) require_absent(secret, "a log has a secret or a token");
  for (const Match& match : record.matches) {
    if (match.creation.status != 201) continue;
    const auto created = nlohmann::json::parse(match.creation.body);
    for (const auto& player : created.at("players")) {
      require_absent(player.at("ticket").get<std::string>().substr(0, kTicketKeyEnd),
                     "a log has a ticket of " + match.reference);
    }
  }
}

}  // namespace

void check_operations(const Record& record, Report& report) {
  report.judged["relays-exit-only-when-asked"] += record.episodes.size();
  for (const std::string& exit : record.bad_exits)
    report.findings.push_back({"relays-exit-only-when-asked", "", exit});
  for (const Drain& drain : record.drains) check_drain(record, drain, report);
  check_logs(record, report);
  for (const Answer& status : record.reloads) {
    const std::string refusal =
        status.status == 200 ? nlohmann::json::parse(status.body).at("reload_refusal").get<std::string>()
                             : "no status";
    require(report, "rotation-is-taken-up", refusal.empty(), refusal + ": " + describe(status));
  }
  for (const auto& [is_retired, answer] : record.trespasses) {
    require(report, is_retired ? "retired-token-is-refused" : "token-keeps-to-its-scope",
            answer.status == (is_retired ? 401 : 403), describe(answer));
  }
}

}  // namespace audit
