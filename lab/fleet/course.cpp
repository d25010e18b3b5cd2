#include "lab/fleet/course.h"

#include "crypto/keys.h"
#include "net/clock.h"

namespace tw::lab::fleet {
namespace {

constexpr Duration kLeftOut = 1s;

void operator+=(TickCounts& sum, const TickCounts& other) {
  sum = {sum.due + other.due, sum.late + other.late, sum.own_late + other.own_late, sum.gated + other.gated};
}

bool follows(const Strike& strike, Instant at) {
  return strike.overlaps(at - kAftermath, at + kClocksDiffer);
}

/// Whether the relay stopped or was cut off as the wait began, and nothing else struck any other site in its
/// first second, or in the one before.
bool failed_alone(const Circumstances& around, RelayNumber relay, Instant wait_began) {
  const auto is_elsewhere = [&](RelayNumber other) {
    return around.scenario.relays[other].site != around.scenario.relays[relay].site;
  };
  bool failed = false;
  for (const Strike& strike : around.strikes) {
    if (!strike.overlaps(wait_began - kLeftOut - kClocksDiffer, wait_began + kResumeMax)) continue;
    const bool is_its_failure = strike.stops(relay) || strike.isolates(relay);
    const bool was_replaced =
        strike.until == kNever && strike.from < wait_began - kAftermath && strike.fault->stops_process();
    if (!was_replaced && std::ranges::any_of(strike.targets, is_elsewhere)) return false;
    failed |= is_its_failure && !was_replaced;
  }
  return failed;
}

/// Those that are told as one are alike in that, unless a fault missed its time. Then one convicts them all.
bool failed_alone(const Circumstances& around, RelayNumber relay, const Standstill& standstill) {
  const Instant first = standstill.wait.from;
  return std::ranges::any_of(around.strikes, [&](const Strike& strike) {
    return failed_alone(around, relay, std::clamp(strike.from, first, first + standstill.spread));
  });
}

std::vector<Standstill> standstills_of(const MatchRecord& record, const Experience& player) {
  const std::vector<RelayNumber>& seats = record.readings.at(0).seats;
  if (record.far_flung || seats.size() < 3) return {};
  std::vector<Standstill> found;
  const std::vector<Instant>& news = player.confirmations;
  for (std::size_t next = 1; next <= news.size(); ++next) {
    const Interval wait{news[next - 1], std::min({next < news.size() ? news[next] : kNever,
                                                  player.in_match.until, record.live.until})};
    if (wait.length() <= kResumeMax) continue;
    const auto change =
        std::ranges::upper_bound(player.new_epochs, wait.from, {}, &std::pair<Epoch, Instant>::second);
    if (change != player.new_epochs.end() && change->second <= wait.until) continue;
    const Epoch epoch = change == player.new_epochs.begin() ? player.first_epoch : std::prev(change)->first;
    found.push_back({to_string(record.match), epoch.value, wait, seats.front()});
  }
  return found;
}

}  // namespace

Duration unix_offset() {
  return std::chrono::system_clock::now().time_since_epoch() - net::now().time_since_epoch();
}

void Course::add(const Activity& event, Instant unix_time, std::uint32_t own_late) {
  using enum Activity::Kind;
  const Period period{event.relay, period_of(unix_time)};
  if (event.kind == kTally) ticks[period] += {event.ticks, event.late_ticks, own_late, event.gated_ticks};
  if (event.other && (event.kind == kTookOver || event.kind == kSeatLost)) {
    dealings.emplace(period, *event.other);
    short_of_seats.try_emplace(event.match, period, *event.other);
  }
  if (event.kind == kHandingOff || event.kind == kSteppedDown) short_of_seats.erase(event.match);
  if (const auto lost = short_of_seats.find(event.match);
      lost != short_of_seats.end() && event.kind == kWhole) {
    Regrouping& regrouping = regroupings[lost->second];
    regrouping = {regrouping.matches + 1, std::max(regrouping.last_at, unix_time)};
    short_of_seats.erase(lost);
  }
  if (event.kind == kHandingOff)
    departures[to_string(event.match)].push_back({event.relay, event.epoch.value, event.why});
  if (event.kind != kTookOver && event.kind != kInherited) return;
  successions.push_back({to_string(event.match), event.epoch.value, unix_time,
                         event.other.value_or(event.relay), event.kind == kInherited, event.relay});
}

void Course::add(const MatchRecord& record, std::span<const Experience> wired, const Interval& own_timed,
                 Duration offset) {
  const RelayNumber first_authority = record.readings.at(0).seats.at(0);
  for (const RelayNumber one : record.readings[0].seats) {
    for (const RelayNumber other : record.readings[0].seats) {
      if (one < other) note_together({one, other}, record.live.from + offset);
    }
  }
  const bool stayed = !wired.empty() && std::ranges::all_of(wired, [](const Experience& player) {
    return player.first_epoch.value == 1 && player.new_epochs.empty();
  });
  if (!stayed && !record.lineup.players.empty())
    origins[to_string(record.match)] = {first_authority, record.lineup.players.front().city};
  std::map<Epoch, Changeover> changes;
  for (const Experience& player : wired) {
    for (const auto& [epoch, at] : player.new_epochs) {
      if (!own_timed.contains(at)) continue;
      const Changeover first{to_string(record.match), epoch.value, at + offset, first_authority};
      Changeover& change = changes.try_emplace(epoch, first).first->second;
      change.far_flung = record.far_flung;
      const Interval around{at - 1ns, at};
      change.gap = std::max(change.gap, player.gap(around).length());
      change.verdict_gap = std::max(change.verdict_gap, player.verdict_wait(around).length());
      change.frame_gap = std::max(change.frame_gap, player.frame_wait(around).length());
    }
    for (Standstill& standstill : standstills_of(record, player)) {
      if (!own_timed.contains(standstill.wait.from)) continue;
      standstill.wait = {standstill.wait.from + offset, standstill.wait.until + offset};
      standstills.push_back(std::move(standstill));
    }
    const Interval played = player.in_match.within(own_timed);
    if (played.length() == 0s) continue;
    for (std::int64_t period = period_of(played.from + offset); start_of(period) - offset < played.until;
         ++period)
      service[{first_authority, period}] += Recovery::Service::of(
          player, played.within({start_of(period) - offset, start_of(period + 1) - offset}));
  }
  for (auto& [epoch, change] : changes) changeovers.push_back(std::move(change));
}

void Course::note_together(std::pair<RelayNumber, RelayNumber> pair, Instant at) {
  Instant& first = first_together.try_emplace(pair, at).first->second;
  first = std::min(first, at);
}

void Course::operator+=(const Course& other) {
  for (const auto& [pair, at] : other.first_together) note_together(pair, at);
  timed = {std::min(timed.from, other.timed.from), std::max(timed.until, other.timed.until)};
  std::ranges::copy(other.successions, std::back_inserter(successions));
  std::ranges::copy(other.changeovers, std::back_inserter(changeovers));
  std::ranges::copy(other.standstills, std::back_inserter(standstills));
  dealings.insert(other.dealings.begin(), other.dealings.end());
  for (const auto& [period, counts] : other.ticks) ticks[period] += counts;
  for (const auto& [period, served] : other.service) service[period] += served;
  remote += other.remote;
  for (const auto& [match, more] : other.departures)
    std::ranges::copy(more, std::back_inserter(departures[match]));
  regroupings.insert(other.regroupings.begin(), other.regroupings.end());
  origins.insert(other.origins.begin(), other.origins.end());
  for (const auto& [second, count] : other.own_led) own_led[second] += count;
}

void Course::judge(const Circumstances& around, Figures& figures) const {
  judge_frames(around, figures);
  judge_successions(around, figures.failover);
  judge_recovery(around, figures.failover.recovery);
}

std::vector<check::Violation> Course::late_resumptions(const Circumstances& around) const {
  std::map<std::pair<std::string_view, std::uint32_t>, std::vector<const Succession*>> by_epoch;
  for (const Succession& one : successions) by_epoch[{one.match, one.epoch}].push_back(&one);
  std::vector<check::Violation> late;
  for (const Changeover& change : changeovers) {
    if (change.gap <= kResumeMax || change.far_flung) continue;
    const auto was_owed = [&](const Succession* succession) {
      return !succession->handoff && failed_alone(around, succession->predecessor, change.at - change.gap);
    };
    if (std::ranges::none_of(by_epoch[{change.match, change.epoch}], was_owed)) continue;
    late.push_back({check::Promise::kSavedAndResumed, parse_match_id(change.match).value_or(MatchId{}),
                    fmt::format("after the authority failed, a wired player waited {} ms for epoch {}",
                                to_ms(change.gap), change.epoch)});
  }
  for (const Standstill& standstill : standstills) {
    const auto& began = by_epoch[{standstill.match, standstill.epoch}];
    if (began.empty() && standstill.epoch != 1) continue;
    const RelayNumber authority =
        standstill.epoch == 1 ? standstill.first_authority : began.front()->successor;
    if (!failed_alone(around, authority, standstill)) continue;
    late.insert(
        late.end(), standstill.count,
        {check::Promise::kSavedAndResumed, parse_match_id(standstill.match).value_or(MatchId{}),
         fmt::format("after the authority of epoch {} failed, a wired player waited {}{} ms for no other",
                     standstill.epoch, standstill.count > 1 ? "up to " : "",
                     to_ms(standstill.wait.length()))});
  }
  return late;
}

/// The second after a fault begins or ends is left out for the relays that it struck, and for those that lost
/// a seat or took a match by it.
void Course::judge_frames(const Circumstances& around, Figures& figures) const {
  std::set<Period> left_out;
  for (const Strike& strike : around.strikes) {
    std::set<RelayNumber> concerned(strike.targets.begin(), strike.targets.end());
    for (const auto& [period, other] : dealings) {
      if (strike.touches(other) && follows(strike, start_of(period.second + 1)))
        concerned.insert(period.first);
    }
    for (const Instant at : {strike.from, strike.until}) {
      if (at == kNever) continue;
      for (std::int64_t period = period_of(at); start_of(period) < at + kLeftOut; ++period) {
        for (const RelayNumber relay : concerned) left_out.emplace(relay, period);
      }
    }
  }
  for (const auto& [period, counts] : ticks) {
    if (left_out.contains(period)) continue;
    const std::uint64_t free = counts.due - std::min(counts.gated, counts.due);
    const Share on_time{free - std::min(counts.late, free), free};
    figures.frames[period.first] += {on_time, on_time, {counts.gated, counts.due}, {counts.own_late, free}};
  }
}

void Course::judge_successions(const Circumstances& around, FailoverFigures& failover) const {
  std::set<std::pair<std::string_view, std::uint32_t>> handoffs;
  for (const Succession& succession : successions) {
    if (succession.handoff) handoffs.emplace(succession.match, succession.epoch);
    ++(succession.handoff ? failover.handoffs : failover.takeovers);
    const auto provoked = [&](const Strike& strike) {
      return strike.touches(succession.predecessor) && strike.fault->kind != Fault::Kind::kThrottle &&
             follows(strike, succession.at);
    };
    if (!succession.handoff && std::ranges::none_of(around.strikes, provoked)) ++failover.unprovoked;
  }
  for (const Changeover& change : changeovers) {
    const bool handoff = handoffs.contains({change.match, change.epoch});
    const auto note = [&](Waits& waits, Duration wait) {
      waits.add(
          {in_ms(wait), parse_match_id(change.match).value_or(MatchId{}), change.at, change.first_authority});
    };
    note(handoff ? failover.handoff_gaps : failover.gaps, change.gap);
    note(handoff ? failover.handoff_verdict_gaps : failover.verdict_gaps, change.verdict_gap);
    note(handoff ? failover.handoff_frame_gaps : failover.frame_gaps, change.frame_gap);
  }
}

void Course::judge_recovery(const Circumstances& around, Recovery& recovery) const {
  for (std::size_t strike = 0; strike < around.strikes.size(); ++strike) {
    const Interval after = Recovery::aftermath(around.strikes[strike], around);
    for (const auto& [period, served] : service) {
      const Instant at = start_of(period.second);
      if (after.contains(at)) recovery.seconds[{strike, (at - after.from) / 1s, period.first}] += served;
    }
  }
}

}  // namespace tw::lab::fleet
