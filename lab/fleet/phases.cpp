#include "lab/fleet/phases.h"

#include <fmt/format.h>

namespace tw::lab::fleet {
namespace {

using api::Json;

constexpr std::size_t kLastListed = 3;

struct Finisher {
  std::size_t part = 0;
  Instant at = kNever;
  std::uint64_t work = 0;  ///< In matches.
};

struct Phase {
  std::string name;
  Instant from = kNever;
  std::vector<Finisher> finishers{};
};

Instant middle_of(std::int64_t second) {
  return Instant{second * 1s + 500ms};
}

/// Until the last of a machine's matches that were taken over had served its wired players again.
Phase resumption(const Strike& strike, const std::string& name, const Tally& all,
                 const std::vector<Tally>& parts) {
  std::set<std::pair<std::string_view, std::uint32_t>> taken;
  for (const Succession& move : all.course.successions) {
    if (!move.handoff && strike.aims_at(move.predecessor) &&
        strike.overlaps(move.at, move.at + kClocksDiffer))
      taken.emplace(move.match, move.epoch);
  }
  Phase phase{"resumption after " + name, strike.from};
  for (const Tally& part : parts) {
    Finisher one{*part.parts.begin(), kLongAgo};
    for (const Changeover& change : part.course.changeovers) {
      if (taken.contains({change.match, change.epoch}))
        one = {one.part, std::max(one.at, change.at), one.work + 1};
    }
    if (one.work > 0) phase.finishers.push_back(one);
  }
  return phase;
}

/// Until the last of the matches that a machine led was whole again, of those that lost a seat by the fault.
Phase regrouping(const Strike& strike, const std::string& name, const std::vector<Tally>& parts) {
  Phase phase{"regrouping after " + name, strike.from};
  for (const Tally& part : parts) {
    Finisher one{*part.parts.begin(), kLongAgo};
    for (const auto& [dealing, done] : part.course.regroupings) {
      const auto& [period, other] = dealing;
      if (strike.aims_at(other) && strike.overlaps(start_of(period.second), start_of(period.second + 1)))
        one = {one.part, std::max(one.at, done.last_at), one.work + done.matches};
    }
    if (one.work > 0) phase.finishers.push_back(one);
  }
  return phase;
}

/// Until a machine that was struck leads a match again.
Phase comeback(const Strike& strike, const std::string& name, const Scenario& scenario,
               const std::vector<Tally>& parts) {
  Phase phase{"return after " + name, strike.until};
  for (const Tally& part : parts) {
    const auto relay =
        part.hosts.empty() ? std::nullopt : scenario.find_relay(part.hosts.begin()->second.name);
    if (!relay || !strike.aims_at(*relay)) continue;
    const auto led = std::ranges::find_if(part.pulses, [&](const auto& entry) {
      return middle_of(entry.first) > strike.until && entry.second.leading > 0;
    });
    phase.finishers.push_back(
        {*part.parts.begin(), led == part.pulses.end() ? kNever : middle_of(led->first)});
  }
  return phase;
}

/// A guess from the meters, which are given beside it.
std::string_view why_last(const Finisher& one, std::uint64_t usual_work, bool was_gray, const Json& time) {
  constexpr double kIdlePctMin = 15;
  if (was_gray) return "gray";
  if (4 * one.work > 5 * usual_work) return "more work";
  if (time.empty()) return "unknown";
  if (time.at("disk").get<double>() > time.at("idle").get<double>()) return "its disk";
  return time.at("idle").get<double>() < kIdlePctMin ? "its cores were full" : "waiting for others";
}

Json phase_json(Phase phase, const Circumstances& around, const Tally& all, const Grayness& gray) {
  std::vector<Finisher>& done = phase.finishers;
  const std::size_t count = done.size();
  std::ranges::sort(done, {}, &Finisher::work);
  const std::uint64_t usual_work = done[(count - 1) / 2].work;
  std::ranges::stable_sort(done, {}, &Finisher::at);
  const auto by_tenths = [&](std::size_t tenths) { return done[(count * tenths + 9) / 10 - 1].at; };
  const auto after = [&](Instant at) { return at == kNever ? Json() : Json(to_seconds(at - phase.from)); };
  const auto up_to = [&](Instant at) { return Interval{phase.from, at == kNever ? around.timed.until : at}; };

  std::vector<const HostRecord*> hosts;
  Json last = Json::array();
  for (std::size_t nth = count; nth-- > 0;) {
    const Finisher& one = done[nth];
    const auto host = all.hosts.find(one.part);
    if (host == all.hosts.end()) continue;
    hosts.push_back(&host->second);
    if (last.size() == kLastListed) continue;
    const Json time = time_json({&host->second}, up_to(one.at));
    last.push_back(
        {{"machine", one.part},
         {"name", host->second.name},
         {"done_s", after(one.at)},
         {"matches", one.work},
         {"why", why_last(one, usual_work, overlap(gray.of_part(one.part), up_to(one.at)) > 0s, time)},
         {"time_pct", time}});
  }
  return {{"phase", phase.name},
          {"from_s", to_seconds(phase.from - around.timed.from)},
          {"machines", count},
          {"median_matches", usual_work},
          {"half_s", after(by_tenths(5))},
          {"p90_s", after(by_tenths(9))},
          {"last_s", after(by_tenths(10))},
          {"time_pct", time_json(hosts, up_to(by_tenths(9)))},
          {"last", last}};
}

}  // namespace

Json time_json(const std::vector<const HostRecord*>& hosts, const Interval& interval) {
  CoreTimes sums{};
  std::int64_t whole = 0;
  for (const HostRecord* host : hosts) {
    for (const auto& [second, times] : host->core_ms) {
      if (Instant{(second + 1) * 1s} <= interval.from || Instant{second * 1s} > interval.until) continue;
      for (std::size_t use = 0; use < times.size(); ++use) {
        sums.at(use) += times.at(use);
        whole += times.at(use);
      }
    }
  }
  Json shares = Json::object();
  for (std::size_t use = 0; whole > 0 && use < sums.size(); ++use)
    shares[kCoreUses.at(use)] =
        std::round(1000.0 * static_cast<double>(sums.at(use)) / static_cast<double>(whole)) / 10;
  return shares;
}

Json phases_json(const Circumstances& around, const Tally& all, const std::vector<Tally>& parts,
                 const Grayness& gray) {
  std::map<std::string, Phase> own;
  for (const Tally& part : parts) {
    for (const auto& [name, stint] : part.stints) {
      Phase& phase = own.try_emplace(name, Phase{name}).first->second;
      phase.from = std::min(phase.from, stint.from);
      phase.finishers.push_back({*part.parts.begin(), stint.until.value_or(kNever), stint.matches});
    }
  }
  std::vector<Phase> phases;
  phases.reserve(own.size());
  for (auto& [name, phase] : own) phases.push_back(std::move(phase));
  for (const Strike& strike : around.strikes) {
    if (!strike.fault->stops_process()) continue;
    const std::string name = fmt::format("the {}", name_of(strike.fault->kind));
    phases.push_back(resumption(strike, name, all, parts));
    phases.push_back(regrouping(strike, name, parts));
    if (strike.until != kNever) phases.push_back(comeback(strike, name, around.scenario, parts));
  }
  std::ranges::stable_sort(phases, {}, &Phase::from);
  Json found = Json::array();
  for (Phase& phase : phases) {
    if (!phase.finishers.empty()) found.push_back(phase_json(std::move(phase), around, all, gray));
  }
  return found;
}

}  // namespace tw::lab::fleet
