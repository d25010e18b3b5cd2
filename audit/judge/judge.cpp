#include "audit/judge/judge.h"

#include "audit/judge/case.h"

namespace audit {

void judge(const Record& record, const Match& match, Report& report) {
  Case c(record, match, report);
  check_creation(c);
  for (const auto check : {check_answers, check_states, check_verdicts, check_window, check_events,
                           check_progress, check_reason, check_leases, check_commands, check_orders,
                           check_presence, check_spectators, check_sites, check_entries, check_regrouping,
                           check_divergence_report, check_recording, check_endings, check_retention}) {
    if (!match.id.empty()) check(c);
  }
  c.close();
}

void judge(const Record& record, Report& report) {
  for (const Episode& episode : record.episodes) {
    ++report.counted[episode.kills == record.sites ? "blackouts"
                     : episode.starves             ? "starvations"
                     : episode.narrows             ? "narrowed lines"
                     : episode.faults > 1          ? "double faults"
                                                   : "single faults"];
    if (episode.checkpoints > 0) report.counted["checkpoints sent just before a kill"] += episode.checkpoints;
  }
  report.counted["stalls of the machine"] += record.stalls.size();
  report.counted["datagrams sent in arriving packets"] += record.exchanges;
  report.counted["rewinds of the feed"] += record.feed_rewinds;
  check_operations(record, report);
  for (const Match& match : record.matches) judge(record, match, report);
}

void print_totals(const Report& report, std::ostream& out) {
  std::map<std::string, uint64_t> failures;
  for (const Finding& finding : report.findings) ++failures[finding.check];
  for (const auto& [check, times] : report.judged) {
    out << fmt::format("{:>12}  {:<32}{}\n", times, check,
                       failures.contains(check) ? fmt::format("BROKEN {} times", failures[check]) : "held");
  }
  for (const auto& [what, amount] : report.counted) out << fmt::format("{:>12}  {}\n", amount, what);
  out << fmt::format("{:>12}  ms, the longest wait after a single fault\n", report.longest_gap / 1ms);
}

}  // namespace audit
