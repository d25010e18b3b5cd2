#include "lab/fleet/verdict.h"

#include <fmt/format.h>

#include "lab/mesh/stall_meter.h"

namespace tw::lab::fleet {
namespace {

constexpr double kOwnLatePctMax = 0.1;
constexpr double kLiveShareMin = 0.95;

Duration stalls_in(const HostRecord& host, const Interval& interval, Duration shortest = {}) {
  Duration sum{};
  for (const Interval& stood : host.stalls) {
    if (stood.length() >= shortest) sum += stood.within(interval).length();
  }
  return sum;
}

/// From the mean core, by the kernel's count, which also has the slices that are too short to list.
Duration stolen_in(const HostRecord& host, const Interval& interval) {
  double sum_ms = 0;
  for (const auto& [second, stolen_ms] : host.stolen_ms) {
    const Instant from{second * 1s};
    sum_ms += static_cast<double>(stolen_ms) * to_seconds(interval.within({from, from + 1s}).length());
  }
  return from_ms(sum_ms);
}

/// Those in which the bots themselves were not run are listed, but not excused.
api::Json long_waits(const Tally& all, const std::vector<Tally>& parts) {
  api::Json by_hosts = api::Json::array();
  api::Json by_bots = api::Json::array();
  std::uint64_t explained = 0;
  std::uint64_t unlisted = 0;
  for (const Tally& part : parts) {
    explained += part.cuts.waits_by_host;
    unlisted += part.cuts.waits;
    for (const Stall& stall : part.worst_stalls) {
      if (stall.ms < in_ms(kResumeMax)) break;
      const Duration stood = host_stall_in(stall, *part.parts.begin(), all);
      if (from_ms(stall.ms) - stood < kResumeMax) {
        ++explained;
        if (by_hosts.size() < Tally::kListedMax)
          by_hosts.emplace_back(to_json(stall))["host_stall_ms"] = to_ms(stood);
      } else if (from_ms(stall.ms - stall.bots_ms) < kResumeMax && by_bots.size() < Tally::kListedMax) {
        by_bots.push_back(to_json(stall));
      }
    }
  }
  std::uint64_t count = 0;
  for (const auto& [second, sum] : all.stalls_by_second) count += sum.of_a_second;
  return {{"unexplained", count - explained},
          {"explained", explained},
          {"judged_by_own_host_alone", unlisted},
          {"by_host_stalls", by_hosts},
          {"by_bots_stalls", by_bots}};
}

/// From when each relay's cells count as struck. Relays do not say what their cells are, and would be no
/// witnesses, so a relay's cells are taken to be those with which it had shared a new match before its fault.
std::vector<Instant> struck_since(const Circumstances& around, const Course& course) {
  std::vector<Instant> since(around.scenario.relays.size(), kNever);
  for (const Strike& strike : around.strikes) {
    const auto mark = [&](RelayNumber relay) {
      since.at(relay) = std::min(since.at(relay), strike.from - kClocksDiffer);
    };
    for (const RelayNumber relay : strike.targets) {
      if (strike.touches(relay)) mark(relay);
    }
    for (const auto& [pair, first] : course.first_together) {
      if (first > strike.from) continue;
      if (strike.touches(pair.first)) mark(pair.second);
      if (strike.touches(pair.second)) mark(pair.first);
    }
  }
  return since;
}

/// Whether a relay's machine had just stood still for as long as a lease has to spare. For a `handoff`, which
/// takes seconds of trouble, whether it had lost a tenth of its time.
bool follows_host_stall(const std::string& relay, Instant at, bool handoff, const Tally& all) {
  const Interval before{at - (handoff ? 5s : 1s), at + kClocksDiffer};
  for (const auto& [part, host] : all.hosts) {
    if (host.name != relay) continue;
    const Duration stood = stalls_in(host, before);
    if (!handoff) return stood >= 60ms;
    return std::max(stood, stolen_in(host, before)) >= before.length() / 10;
  }
  return false;
}

api::Json outside_struck_cells(const Circumstances& around, const Tally& all) {
  const Course& course = all.course;
  const std::vector<Instant> since = struck_since(around, course);
  const std::vector<RelayPlan>& relays = around.scenario.relays;
  std::map<std::string, std::uint64_t> counts{{"takeovers", 0}, {"handoffs", 0}, {"partings", 0}};
  std::map<std::string, std::uint64_t> after_host_stalls = counts;
  std::map<std::string, std::uint64_t> by_pair;
  const auto note = [&](const std::string& kind, RelayNumber from, RelayNumber to, Instant at, bool returns) {
    if (at >= since.at(from) && at >= since.at(to)) return;
    ++counts[kind];
    if (returns || follows_host_stall(relays[from].name, at, kind == "handoffs", all))
      ++after_host_stalls[kind];
    ++by_pair[fmt::format("{} {} {}", kind, relays[from].name, relays[to].name)];
  };
  std::set<std::pair<std::string_view, RelayNumber>> fled;
  for (const Succession& one : course.successions) {
    if (follows_host_stall(relays.at(one.predecessor).name, one.at, one.handoff, all))
      fled.emplace(one.match, one.predecessor);
  }
  for (const Succession& one : course.successions) {
    note(one.handoff ? "handoffs" : "takeovers", one.predecessor, one.successor, one.at,
         one.handoff && fled.contains({one.match, one.successor}));
  }
  for (const auto& [period, other] : course.dealings)
    note("partings", other, period.first, start_of(period.second + 1), false);

  api::Json outside = counts;
  std::size_t spared = 0;
  for (RelayNumber relay = 0; relay < relays.size(); ++relay)
    spared += !relays[relay].entry && since[relay] == kNever ? 1 : 0;
  outside["relays"] = spared;
  outside["after_host_stalls"] = after_host_stalls;
  outside["by_pair"] = by_pair;
  return outside;
}

/// The most others with which one relay had shared new matches by then.
std::size_t most_partners(const Course& course, Instant by) {
  std::map<RelayNumber, std::size_t> partners;
  std::size_t most = 0;
  for (const auto& [pair, first] : course.first_together) {
    if (first <= by) most = std::max({most, ++partners[pair.first], ++partners[pair.second]});
  }
  return most;
}

}  // namespace

Duration host_stall_in(const Stall& stall, std::size_t players_part, const Tally& all) {
  Duration longest{};
  for (const auto& [part, host] : all.hosts) {
    if (part != players_part && std::ranges::count(stall.first_seats, host.name) == 0) continue;
    longest = std::max(longest, stalls_in(host, stall.wait(), kLongStallMin));
  }
  return longest;
}

api::Json judge_launch(const Circumstances& around, const Tally& all, const std::vector<Tally>& parts,
                       const api::Json& report) {
  const api::Json waits = long_waits(all, parts);
  const api::Json outside = outside_struck_cells(around, all);
  std::vector<std::string> missed = all.totals.mishaps;
  const auto none = [&](std::uint64_t count, std::string_view what) {
    if (count > 0) missed.push_back(fmt::format("{}: {}", what, count));
  };
  none(all.violations.size(), "broken promises");
  none(all.totals.created - all.totals.saved, "results not read back");
  none(waits.at("unexplained"), "waits of a second that no host's stall explains");
  for (const std::string kind : {"takeovers", "handoffs", "partings"})
    none(outside.at(kind), kind + " outside the struck cells");
  if (const double late = report.at("frames").at("own_late_pct"); late >= kOwnLatePctMax)
    missed.push_back(fmt::format("ticks late of the relays' own doing: {:.3g}%", late));
  const auto wanted = static_cast<double>(around.scenario.matches.concurrent);
  if (const double live = report.at("matches").at("mean_live"); live < kLiveShareMin * wanted)
    missed.push_back(fmt::format("live matches: {:.0f} of {}", live, wanted));
  const Instant first_fault = around.strikes.empty() ? kNever : around.strikes.front().from;
  return {{"held", missed.empty()},
          {"missed", missed},
          {"long_waits", waits},
          {"outside_struck_cells", outside},
          {"most_partners",
           {{"before_faults", most_partners(all.course, first_fault)},
            {"in_all", most_partners(all.course, kNever)}}}};
}

}  // namespace tw::lab::fleet
