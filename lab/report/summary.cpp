#include <fmt/format.h>

#include "lab/report/report.h"

namespace tw::lab {
namespace {

using api::Json;

constexpr std::size_t kViolationsShownMax = 5;

double number(const Json& json, const char* key) {
  return json.at(key).get<double>();
}

std::string spread(const Json& distribution) {
  return fmt::format("p50 {:.0f}, p99 {:.0f}, max {:.0f}", number(distribution, "p50"),
                     number(distribution, "p99"), number(distribution, "max"));
}

void print_players(const Json& players, std::ostream& out) {
  out << "\nplayers       on tick  frames/s  lead ms  screen ms  ack+ p99  confirm+ p99  up B/s  down B/s\n";
  for (const auto& item : players.items()) {
    const Json& kind = item.value();
    out << fmt::format("{:<12} {:7.3f}% {:9.1f} {:8.1f} {:10.0f} {:9.0f} {:13.0f} {:7.0f} {:9.0f}\n",
                       item.key(), number(kind, "on_tick_pct"), number(kind, "frames_per_s"),
                       number(kind.at("lead_ms"), "p50"), number(kind, "mean_screen_age_ms"),
                       number(kind.at("ack_extra_ms"), "p99"), number(kind.at("confirm_extra_ms"), "p99"),
                       number(kind, "up_bytes_per_s"), number(kind, "down_bytes_per_s"));
  }
}

void print_spectators(const Json& spectators, std::ostream& out) {
  out << "\nspectators     served  saw the end  states/s  behind p50  longest wait  gaps  down B/s\n";
  for (const auto& item : spectators.items()) {
    const Json& kind = item.value();
    out << fmt::format("{:<9} {:>11} {:12} {:9.1f} {:11.0f} {:13.0f} {:5} {:9.0f}\n", item.key(),
                       fmt::format("{}/{}", number(kind, "served"), number(kind, "sessions")),
                       number(kind, "saw_the_end"), number(kind, "states_per_s"),
                       number(kind.at("behind_ms"), "p50"), number(kind.at("longest_wait_ms"), "max"),
                       number(kind, "event_gaps"), number(kind, "down_bytes_per_s"));
  }
}

void print_failover(const Json& failover, std::ostream& out) {
  out << fmt::format("takeovers  {} ({} unprovoked); gap ms {}; {:.2f}% of the outages' inputs on tick\n",
                     number(failover, "takeovers"), number(failover, "unprovoked"),
                     spread(failover.at("gap_ms")), number(failover, "outage_on_tick_pct"));
  out << fmt::format("handoffs   {}; gap ms {}\n", number(failover, "handoffs"),
                     spread(failover.at("handoff_gap_ms")));
  out << fmt::format("frame gaps ms {}; at handoffs {}\n", spread(failover.at("frame_gap_ms")),
                     spread(failover.at("handoff_frame_gap_ms")));
  out << fmt::format("regrouped  ms {}; recovered ms {}\n", spread(failover.at("regroup_ms")),
                     spread(failover.at("recovery_ms")));
}

void print_verdict(const Json& report, std::ostream& out) {
  const Json& checked = report.at("checked");
  const Json& violations = report.at("violations");
  out << fmt::format("\nChecked {} inputs, {} confirmed ticks and {} results: {} violations.\n",
                     number(checked, "inputs"), number(checked, "confirmed_ticks"),
                     number(checked, "results"), violations.size());
  std::map<std::string, std::size_t> by_promise;
  for (const Json& violation : violations) ++by_promise[violation.value("promise", "unnamed")];
  for (const auto& [promise, count] : by_promise)
    out << fmt::format("  {} of the promise {}\n", count, promise);
  for (std::size_t index = 0; index < std::min(violations.size(), kViolationsShownMax); ++index) {
    out << "  " << api::to_text(violations[index]) << '\n';
  }
  out << (report.at("held") == true ? "The service level held.\n" : "The service level did not hold:\n");
  for (const Json& miss : report.at("missed")) out << "  " << miss.get<std::string>() << '\n';
}

}  // namespace

void print_summary(const Json& report, std::ostream& out) {
  const Json& matches = report.at("matches");
  const Json& frames = report.at("frames");
  const Json& cost = report.at("cost");
  const Json& lab = report.at("lab");
  print_players(report.at("players"), out);
  if (report.contains("spectators")) print_spectators(report.at("spectators"), out);
  out << fmt::format("\nmatches    {} created, {} saved, {} refused; {:.1f} live; start ms {}\n",
                     number(matches, "created"), number(matches, "saved"), number(matches, "refused"),
                     number(matches, "mean_live"), spread(matches.at("start_ms")));
  out << fmt::format("frames     {:.3f}% on time (calm {:.3f}%), {:.3f}% late of their own, {:.3f}% gated\n",
                     number(frames, "on_time_pct"), number(frames, "calm_on_time_pct"),
                     number(frames, "own_late_pct"), number(frames, "gated_pct"));
  out << fmt::format("steps      {:.2f} a tick ({}); standbys {:.2f}\n",
                     number(frames, "mean_steps_per_tick"), spread(frames.at("steps_per_tick")),
                     number(frames, "standby_steps_per_tick"));
  print_failover(report.at("failover"), out);
  out << fmt::format("cost       {:.0f} matches a core, {:.0f} MiB, {:.0f} trunk bytes a match-second\n",
                     number(cost, "matches_per_core"), number(cost, "rss_mib_max"),
                     number(cost, "trunk_bytes_per_match_s"));
  if (cost.contains("tick_us")) {
    const Json& us = cost.at("tick_us");
    out << fmt::format(
        "a tick     {:.1f} us: shard {:.1f}, child {:.1f}, kernel {:.1f}, other threads {:.1f}\n",
        number(us, "total"), number(us, "shard"), number(us, "child"), number(us, "kernel"),
        number(us, "other"));
  }
  out << fmt::format("lab        bots late ms {}; trunks late ms {}\n", spread(lab.at("bots").at("late_ms")),
                     spread(lab.at("trunks").at("late_ms")));
  if (const Json dropped = lab.value("link_dropped", Json{{"up", 0}, {"down", 0}});
      dropped.at("up") != 0 || dropped.at("down") != 0) {
    out << fmt::format("           its links dropped {} packets up and {} down\n", number(dropped, "up"),
                       number(dropped, "down"));
  }
  print_verdict(report, out);
  if (lab.at("kept_up") == false)
    out << "The lab itself fell behind, so this machine was too busy for the timings to be fair.\n";
  if (report.value("void", false)) {
    out << fmt::format(
        "This run is void: the machine's host took {:.1f}% of its cores. Only violations count.\n",
        number(cost, "host_steal_pct"));
  }
  out.flush();
}

}  // namespace tw::lab
