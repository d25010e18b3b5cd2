#include "lab/fleet/bill.h"
#include "lab/fleet/fleet.h"
#include "lab/fleet/launcher_faults.h"
#include "lab/fleet/phases.h"
#include "lab/fleet/terms.h"
#include "lab/fleet/verdict.h"
#include "lab/mesh/rig.h"
#include "lab/report/page.h"

namespace tw::lab::fleet {
namespace {

using api::Json;

/// `each` gets the parts, in order.
Tally add_up(const Scenario& scenario, const std::vector<std::filesystem::path>& paths,
             std::vector<Tally>& each) {
  Tally all;
  for (const std::filesystem::path& path : paths) {
    const Tally& part = each.emplace_back(load_tally(path));
    if (all.parts.empty()) all.part_count = part.part_count;
    if (part.seed != scenario.seed || part.part_count != all.part_count || part.parts.size() != 1 ||
        part.totals.relays.size() > scenario.relays.size()) {
      throw std::runtime_error(path.string() + " is from another trial");
    }
    if (all.parts.contains(*part.parts.begin())) {
      throw std::runtime_error(fmt::format("{} is part {} again", path.string(), *part.parts.begin()));
    }
    all += part;
  }
  if (all.parts.size() < all.part_count) {
    all.totals.mishaps.push_back(
        fmt::format("{} of {} parts are missing", all.part_count - all.parts.size(), all.part_count));
  }
  std::ranges::sort(each, {}, &Tally::parts);
  return all;
}

/// Adds those that the machines caused themselves. Each lasts from the first machine's start to the last's
/// end.
std::vector<Strike> with_own_strikes(std::vector<Strike> strikes, const Scenario& scenario,
                                     const Tally& all) {
  std::map<std::size_t, Strike> own;
  for (const auto& [part, host] : all.hosts) {
    for (const CausedFault& caused : host.faults) {
      if (caused.fault >= scenario.faults.size() || caused.relay >= scenario.relays.size())
        throw std::runtime_error(fmt::format("part {} is from another trial", part));
      const Fault& fault = scenario.faults[caused.fault];
      Strike& strike =
          own.try_emplace(caused.fault, Strike{.fault = &fault, .from = kNever, .until = kLongAgo})
              .first->second;
      strike.targets.push_back(caused.relay);
      strike.from = std::min(strike.from, caused.during.from);
      strike.until = fault.length ? std::max(strike.until, caused.during.until) : kNever;
    }
  }
  for (const auto& [fault, strike] : own) strikes.push_back(strike);
  std::ranges::stable_sort(strikes, {}, &Strike::from);
  return strikes;
}

/// A fault with a wrong time would excuse nothing, and its recovery would read as instant.
void check_times(const Circumstances& around, const std::filesystem::path& faults) {
  for (const Strike& strike : around.strikes) {
    if (strike.overlaps(around.timed.from - around.scenario.warmup, around.timed.until + 1min)) continue;
    const auto unix_s = [](Instant at) { return to_seconds(at.time_since_epoch()); };
    throw std::runtime_error(
        fmt::format("{} has a {} at {:.1f}, but the parts were timed from {:.1f} to {:.1f}", faults.string(),
                    name_of(strike.fault->kind), unix_s(strike.from), unix_s(around.timed.from),
                    unix_s(around.timed.until)));
  }
}

Json counts_json(const Tally& all) {
  nlohmann::json json = check::Findings{.checked = all.checked, .unchecked = all.unchecked};
  Json findings = json;
  findings["violations"] = all.violations;
  return findings;
}

Json stalls_json(const Tally& all) {
  Json stalls{{"by_second", Json::array()}, {"worst", Json::array()}};
  for (const auto& [second, sum] : all.stalls_by_second) {
    stalls["by_second"].push_back(
        {{"unix_s", second}, {"matches", sum.matches}, {"longest_ms", sum.longest_ms}});
  }
  constexpr std::size_t kWorstMax = 20'000;
  for (const Stall& stall : std::span(all.worst_stalls).first(std::min(all.worst_stalls.size(), kWorstMax)))
    stalls["worst"].push_back(to_json(stall));
  return stalls;
}

Json seconds_json(const Tally& all) {
  Json seconds = Json::array();
  for (const auto& [second, pulse] : all.pulses)
    seconds.emplace_back(Json{{"unix_s", second}}).update(to_json(pulse));
  return seconds;
}

void print(const Json& report, const Tally& all, std::ostream& log) {
  for (const char* key : {"matches", "players", "frames", "failover", "placement", "cost", "lab", "checked",
                          "bill", "requests"}) {
    Json figures = report.at(key);
    figures.erase("worst");
    log << fmt::format("{:<10}{}\n", key, api::to_text(figures));
  }
  for (Json phase : report.at("phases")) {
    const Json last = phase.at("last").empty() ? Json() : phase.at("last").front();
    phase.erase("last");
    if (!last.is_null()) phase["last"] = {last.at("name"), last.at("why")};
    log << api::to_text(phase) << '\n';
  }
  for (const char* key : {"live", "gray", "waits", "moves", "packets", "stayed_gray", "own_late_pct"}) {
    Json figures = report.at("terms").at(key);
    if (figures.is_object()) figures.erase("listed");
    log << fmt::format("{:<14}{}\n", key, api::to_text(figures));
  }
  for (const auto& [what, parts] : report.at("cut").items())
    log << fmt::format("To fit, {} summaries have {}.\n", parts.size(), what);
  log << fmt::format("{} parts. The longest stall was {:.0f} ms. {} violations.\n", all.parts.size(),
                     all.worst_stalls.empty() ? 0 : all.worst_stalls.front().ms, all.violations.size());
  log << (report.at("held") == true ? "The service level held.\n" : "The service level did not hold:\n");
  for (const Json& miss : report.at("missed")) log << "  " << miss.get<std::string>() << '\n';
  for (const auto& [key, how] : {std::pair{"launch", "As a launch that allows for no gray machine"},
                                 {"terms", "By the launch's terms"}}) {
    const Json& verdict = report.at(key);
    log << how << (verdict.at("held") == true ? ", it held.\n" : ", it did not hold:\n");
    for (const Json& miss : verdict.at("missed")) log << "  " << miss.get<std::string>() << '\n';
  }
  if (report.at("terms").at("live").at("full_size") == false) log << "It was smaller than the launch.\n";
}

}  // namespace

Json merge(const Scenario& scenario, const std::vector<std::filesystem::path>& parts,
           const std::filesystem::path& faults, const std::filesystem::path& out, std::ostream& log) {
  std::vector<Tally> each;
  Tally all = add_up(scenario, parts, each);
  for (const RelayFigures& relay : all.totals.relays)
    all.totals.trunk_bytes += static_cast<std::uint64_t>(relay.count("trunk_bytes_out"));
  const LauncherFaults caused = faults.empty() ? LauncherFaults() : LauncherFaults(scenario, faults);
  const Circumstances around{.scenario = scenario,
                             .timed = all.course.timed,
                             .strikes = with_own_strikes(caused.strikes(), scenario, all),
                             .tick_rate = all.totals.tick_rate};
  check_times(around, faults);
  all.course.judge(around, all.figures);
  all.add(check::Findings{.violations = all.course.late_resumptions(around)});
  Json report = make_report(around, all.figures, all.totals, counts_json(all));
  report["placement"]["remote_players_pct"] = all.course.remote.pct(0);

  // What no part measured is left out, so that it cannot be read as zero.
  for (const char* key : {"handoffs_per_match", "outage_on_tick_pct", "regroup_ms", "entry_gap_ms",
                          "returned_pct", "due_to_return", "window_losses"})
    report["failover"].erase(key);
  report["frames"].erase("calm_on_time_pct");
  for (const char* key : {"steps_per_tick", "mean_steps_per_tick"}) report["frames"].erase(key);
  report["placement"].erase("regret_with_room_ms");
  report["stalls"] = stalls_json(all);
  report["unsaved"] = Json::array();
  for (const Unsaved& unsaved : all.unsaved) report["unsaved"].push_back(to_json(unsaved));
  report["seconds"] = seconds_json(all);
  report["lab"] = {{"parts", all.parts.size()},
                   {"late_ms", lab::to_json(all.bots.late_ms)},
                   {"dropped", all.bots.dropped},
                   {"cpu_seconds", to_seconds(all.bots.cpu_time)}};
  report["cut"] = Json::object();
  for (const Tally& part : each) {
    for (const std::string& what : part.cuts.what) report["cut"][what].push_back(*part.parts.begin());
  }
  report["machines"] = machines_json(each);
  report["bill"] = bill_json(report["machines"], all);
  report["launch"] = judge_launch(around, all, each, report);
  const Grayness gray(around, all);
  report["terms"] = judge_terms(around, all, each, gray);
  report["phases"] = phases_json(around, all, each, gray);
  report["requests"] = Json::object();
  for (const auto& [name, times] : all.requests_ms) report["requests"][name + "_ms"] = lab::to_json(times);
  std::filesystem::create_directories(out);
  write_whole_file(out / "report.json", api::to_text(report, 2) + "\n");
  write_whole_file(out / "report.html", report_page(report));
  print(report, all, log);
  return report;
}

}  // namespace tw::lab::fleet
