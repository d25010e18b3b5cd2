#include "lab/fleet/gray.h"

#include "lab/mesh/stall_meter.h"

namespace tw::lab::fleet {
namespace {

constexpr std::int64_t kWindowSeconds = 5;
constexpr std::int64_t kStolenMsMin = 200;

/// Each runs from the first to the last second of its window that itself lost a fifth.
void add_thefts(const HostRecord& host, std::vector<Interval>& troubles) {
  for (auto first = host.stolen_ms.begin(); first != host.stolen_ms.end(); ++first) {
    std::int64_t sum_ms = 0;
    Interval worst{kNever, kLongAgo};
    for (auto one = first; one != host.stolen_ms.lower_bound(first->first + kWindowSeconds); ++one) {
      sum_ms += one->second;
      const Instant from{one->first * 1s};
      if (one->second >= kStolenMsMin) worst = {std::min(worst.from, from), from + 1s};
    }
    if (sum_ms >= kWindowSeconds * kStolenMsMin) troubles.push_back(worst);
  }
}

Intervals spells_of(std::vector<Interval> troubles) {
  std::ranges::sort(troubles, {}, &Interval::from);
  Intervals spells;
  for (const Interval& trouble : troubles) {
    if (spells.empty() || trouble.from > spells.back().until) spells.push_back(trouble);
    spells.back().until = std::max(spells.back().until, trouble.until + kGrayAfter);
  }
  return spells;
}

}  // namespace

Grayness::Grayness(const Circumstances& around, const Tally& all)
    : around_(around), by_relay_(around.scenario.relays.size()) {
  for (const std::size_t part : all.parts) by_part_[part] = {};
  for (const auto& [part, host] : all.hosts) {
    const std::optional<RelayNumber> relay = around.scenario.find_relay(host.name);
    std::vector<Interval> troubles;
    for (const Interval& stall : host.stalls) {
      if (stall.length() >= kLongStallMin) troubles.push_back(stall);
    }
    add_thefts(host, troubles);
    for (const CausedFault& caused : host.faults) {
      if (around.scenario.faults.at(caused.fault).kind == Fault::Kind::kSlow)
        troubles.push_back(caused.during);
    }
    by_part_[part] = spells_of(std::move(troubles));
    if (relay) by_relay_[*relay] = by_part_[part];
  }
}

bool Grayness::excuses(const Stall& stall, std::size_t part) const {
  return stall.wait().length() - overlap(of_part(part), stall.wait()) < kResumeMax;
}

std::optional<Instant> Grayness::gray_since(RelayNumber relay, Instant at) const {
  std::optional<Instant> since;
  for (const Interval& spell : of_relay(relay)) {
    if (spell.contains(at)) since = spell.from;
    if (!since && spell.contains(at + kClocksDiffer)) since = spell.from;
  }
  return since;
}

std::optional<Instant> Grayness::unsound_since(RelayNumber relay, Instant at) const {
  std::optional<Instant> since = gray_since(relay, at);
  for (const Strike& strike : around_.strikes) {
    if (strike.touches(relay) && strike.overlaps(at - kAftermath, at + kClocksDiffer))
      since = std::max(since.value_or(kLongAgo), strike.from);
  }
  return since;
}

Duration overlap(const Intervals& intervals, const Interval& interval) {
  Duration sum{};
  for (const Interval& one : intervals) sum += one.within(interval).length();
  return sum;
}

}  // namespace tw::lab::fleet
