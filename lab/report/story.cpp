#include "lab/report/story.h"

#include "lab/mesh/local_mesh.h"

namespace tw::lab {
namespace {

using Kind = Activity::Kind;

constexpr Duration kLeftOutAfterFault = 1s;
constexpr Duration kLeftOutAfterHandoff = 100ms;
/// How long after a fault is undone a takeover or a lost seat may still be its doing.
constexpr Duration kAftermath = 2s;
/// A standby that has been well for this long has caught up, or is known to have lost its seat.
constexpr Duration kSeatLossNoticed = 1s;

bool hits_authority(const Strike& strike, RelayNumber authority) {
  return strike.stops(authority) || strike.isolates(authority);
}

}  // namespace

Story::Story(const MatchRecord& record, const Circumstances& circumstances)
    : record_(record), around_(circumstances) {
  std::ranges::copy_if(record.activity, std::back_inserter(events_),
                       [](const Activity& event) { return event.kind != Kind::kTally; });
  std::ranges::stable_sort(events_, {}, &Activity::at);
  follow_seats();
  find_pauses();
}

void Story::follow_seats() {
  const std::vector<RelayNumber>& first = record_.readings.at(0).seats;
  seatings_.push_back({{record_.requested, kNever}, first.at(0), {first.begin() + 1, first.end()}});
  for (const Activity& event : events_) {
    follow(event);
    // A reading is made a little after the event that called for it, so only its standbys are taken.
    const auto reading = std::ranges::find(record_.readings, event.at, &SeatReading::at);
    if (reading == record_.readings.end()) continue;
    Seating& seating = reseat(event.at);
    seating.standbys = reading->seats;
    std::erase(seating.standbys, seating.authority);
  }
  seatings_.back().during.until = std::max(record_.live.until, seatings_.back().during.from);
}

void Story::follow(const Activity& event) {
  if (event.kind == Kind::kHandingOff) handing_off_ = event.at;
  if (event.kind == Kind::kSeatLost && event.other) std::erase(reseat(event.at).standbys, *event.other);
  if (event.kind != Kind::kTookOver && event.kind != Kind::kInherited) return;

  if (event.kind == Kind::kTookOver) {
    takeovers_.push_back({event.at, provocation(event)});
  } else {
    handoffs_.push_back({handing_off_.value_or(event.at), event.at});
  }
  handing_off_.reset();
  Seating& seating = reseat(event.at);
  seating.standbys.push_back(std::exchange(seating.authority, event.relay));
  std::erase(seating.standbys, event.relay);
}

Story::Seating& Story::reseat(Instant at) {
  Seating next = seatings_.back();
  next.during.from = seatings_.back().during.until = std::max(at, next.during.from);
  return seatings_.emplace_back(std::move(next));
}

const Story::Seating& Story::seating_at(Instant at) const {
  const auto found =
      std::ranges::find_if(seatings_, [&](const Seating& one) { return at < one.during.until; });
  return found == seatings_.end() ? seatings_.back() : *found;
}

std::optional<Instant> Story::provocation(const Activity& takeover) const {
  const Seating& before = seatings_.back();
  const RelayNumber deposed = takeover.other.value_or(before.authority);
  std::vector<RelayNumber> followers = before.standbys;
  followers.push_back(before.authority);
  std::erase(followers, deposed);
  const std::size_t needed = (followers.size() + 1) / 2;

  for (const Strike& strike : around_.strikes) {
    if (!strike.overlaps(takeover.at - kAftermath, takeover.at)) continue;
    std::erase_if(followers, [&](RelayNumber follower) { return strike.parts(deposed, follower); });
    if (followers.size() < needed || strike.stops(deposed)) return std::max(strike.from, before.during.from);
  }
  return std::nullopt;
}

std::vector<Instant> Story::blows() const {
  std::vector<Instant> times;
  for (const Strike& strike : around_.strikes) {
    if (strike.fault->kind == Fault::Kind::kDrain || !record_.live.contains(strike.from)) continue;
    if (hits_authority(strike, seating_at(strike.from).authority)) times.push_back(strike.from);
  }
  return times;
}

std::vector<Interval> Story::regroupings() const {
  std::vector<Interval> times;
  Instant broken = kNever;
  Instant whole = record_.requested;
  const auto note = [&](Instant until) {
    const std::size_t seats = std::min(around_.scenario.seats, around_.scenario.sites.size());
    if (untouched_sites({broken, until}).size() >= seats) times.push_back({broken, until});
  };
  for (const Activity& event : events_) {
    if (event.kind == Kind::kWhole) {
      if (broken != kNever) note(event.at);
      broken = kNever;
      whole = event.at;
    } else if (event.kind == Kind::kTookOver || event.kind == Kind::kSeatLost) {
      broken = std::min(broken, event.at);
      // The seat was lost when the fault began, not when that was noticed.
      for (const Strike& strike : around_.strikes) {
        const bool recent = strike.from > std::max(whole, event.at - kAftermath);
        if (recent && event.other && strike.touches(*event.other)) broken = std::min(broken, strike.from);
      }
    }
  }
  // A match that ended first says nothing, unless it had already waited too long.
  if (record_.live.until - broken > kAftermath) note(record_.live.until);
  return times;
}

std::vector<SiteNumber> Story::untouched_sites(const Interval& interval) const {
  std::vector<bool> touched(around_.scenario.sites.size());
  for (const Strike& strike : around_.strikes) {
    if (!strike.overlaps(interval.from, interval.until)) continue;
    // A site is whole again without the relays that it had grown by.
    if (strike.fault->target.kind == Target::Kind::kGrown && strike.from < interval.from) continue;
    for (RelayNumber relay = 0; relay < around_.scenario.relays.size(); ++relay) {
      if (strike.touches(relay) && !around_.scenario.relays[relay].entry)
        touched[around_.scenario.relays[relay].site] = true;
    }
  }
  std::vector<SiteNumber> sites;
  for (SiteNumber site = 0; site < touched.size(); ++site) {
    if (!touched[site]) sites.push_back(site);
  }
  return sites;
}

bool Story::hits_entry(const Strike& strike) const {
  const Scenario& scenario = around_.scenario;
  return std::ranges::any_of(strike.targets, [&](RelayNumber relay) {
    const auto enters_there = [&](const Entrant& player) {
      return entry_site(scenario, player) == scenario.relays[relay].site;
    };
    return scenario.relays[relay].entry && strike.touches(relay) &&
           std::ranges::any_of(record_.lineup.players, enters_there);
  });
}

/// A fault of the trunks between two places concerns a match only if it has a seat at each.
bool Story::concerns(const Strike& strike, const Interval& interval) const {
  if (std::ranges::count(record_.own_faults, strike.fault) > 0 || hits_entry(strike)) return true;
  return std::ranges::any_of(seatings_, [&](const Seating& seating) {
    if (seating.during.within(interval).length() == 0s) return false;
    const auto is_target = [&](RelayNumber relay) { return strike.touches(relay) && strike.aims_at(relay); };
    const auto is_peer = [&](RelayNumber relay) { return std::ranges::count(strike.peers, relay) > 0; };
    return seating.any_seat(is_target) && (strike.peers.empty() || seating.any_seat(is_peer));
  });
}

void Story::find_pauses() {
  std::vector<Interval> pauses;
  for (const Strike& strike : around_.strikes) {
    const Interval onset{strike.from, strike.from + kLeftOutAfterFault};
    const Interval undoing{strike.until, strike.until + kLeftOutAfterFault};
    if (concerns(strike, onset)) pauses.push_back(onset);
    if (concerns(strike, {onset.from, undoing.until})) pauses.push_back(undoing);
  }
  for (const Interval& handoff : handoffs_)
    pauses.push_back({handoff.from, handoff.from + kLeftOutAfterHandoff});
  std::ranges::sort(pauses, {}, &Interval::from);
  for (const Interval& pause : pauses) {
    if (left_out_.empty() || left_out_.back().until < pause.from) left_out_.push_back(pause);
    left_out_.back().until = std::max(left_out_.back().until, pause.until);
  }
}

bool Story::counts(Instant at) const {
  return around_.timed.contains(at) &&
         std::ranges::none_of(left_out_, [&](const Interval& pause) { return pause.contains(at); });
}

Duration Story::counted_part(const Interval& interval) const {
  const Interval timed = interval.within(around_.timed);
  Duration length = timed.length();
  for (const Interval& pause : left_out_) length -= pause.within(timed).length();
  return length;
}

/// Only if the group was whole, and no other fault befell its standbys.
bool Story::must_resume(const Strike& strike) const {
  const Seating& seating = seating_at(strike.from);
  if (record_.far_flung || !record_.live.contains(strike.from) ||
      !hits_authority(strike, seating.authority)) {
    return false;
  }
  const auto is_sound = [&](RelayNumber standby) {
    return std::ranges::none_of(around_.strikes, [&](const Strike& other) {
      return other.overlaps(strike.from - kSeatLossNoticed, strike.from + kAftermath) &&
             other.touches(standby);
    });
  };
  const std::size_t majority = (seating.standbys.size() + 1) / 2 + 1;
  return static_cast<std::size_t>(std::ranges::count_if(seating.standbys, is_sound)) >= majority;
}

bool Story::trunks_queued() const {
  const auto in_play = [&](const Interval& time) { return record_.live.within(time).length() > 0s; };
  const auto has_rate = [](const Link& link) { return link.bottleneck(Direction::kAcross).limits(); };
  return around_.scenario.has_entries() || has_rate(around_.scenario.backbone) ||
         std::ranges::any_of(around_.strikes,
                             [&](const Strike& strike) {
                               return has_rate(strike.fault->link) && in_play({strike.from, strike.until});
                             }) ||
         std::ranges::any_of(around_.full_lines,
                             [&](const auto& line) { return std::ranges::any_of(line.second, in_play); });
}

std::vector<history::Trouble> Story::troubles() const {
  std::vector<history::Trouble> troubles;
  for (const Strike& strike : around_.strikes) {
    if (must_resume(strike)) troubles.push_back({strike.from, strike.from + kAftermath, true});
    for (const Seating& seating : seatings_) {
      const Interval both = seating.during.within({strike.from, strike.until + kLeftOutAfterFault});
      if (both.length() == 0s) continue;
      // Players that cannot hear their authority give up their links to it. No other fault loses a datagram
      // that was handed to a relay which goes on leading.
      if (strike.blocks_players_from(seating.authority)) troubles.push_back({both.from, both.until});
    }
  }
  for (const Interval& lapse : around_.lapses) {
    if (record_.live.within({lapse.from, lapse.until + kLeftOutAfterFault}).length() == 0s) continue;
    troubles.push_back({.from = lapse.from, .until = lapse.until, .lapse = true});
    troubles.push_back({lapse.until, lapse.until + kLeftOutAfterFault});  // As after any fault.
  }
  // What the kernel dropped never arrived, though the lab delivered it.
  for (const Overflow& overflow : around_.overflows) {
    if (seating_at(overflow.during.from).authority == overflow.relay ||
        seating_at(overflow.during.until).authority == overflow.relay)
      troubles.push_back({overflow.during.from, overflow.during.until});
  }
  return troubles;
}

std::vector<history::Trouble> Story::setbacks() const {
  std::vector<history::Trouble> setbacks;
  for (const Strike& strike : around_.strikes) {
    for (const Seating& seating : seatings_) {
      const Interval both = seating.during.within({strike.from, strike.until + kLeftOutAfterFault});
      if (both.length() > 0s && seating.any_seat([&](RelayNumber relay) { return strike.touches(relay); }))
        setbacks.push_back({both.from, both.until});
    }
  }
  for (const Interval& stall : around_.long_stalls) {
    if (record_.live.within(stall).length() > 0s)
      setbacks.push_back({.from = stall.from, .until = stall.until, .lapse = true});
  }
  return setbacks;
}

bool Story::may_have_missed_inputs(RelayNumber relay, const Interval& interval) const {
  const auto struck = [&](const Strike& strike) {
    return strike.touches(relay) && strike.overlaps(interval.from, interval.until);
  };
  const auto overflowed = [&](const Overflow& overflow) {
    return overflow.relay == relay && overflow.during.within(interval).length() > 0s;
  };
  return std::ranges::any_of(around_.strikes, struck) || std::ranges::any_of(around_.overflows, overflowed);
}

/// An authority that never served shows only by stepping down. A skipped epoch alone may be a failed
/// election.
std::vector<history::Succession> Story::steps_between(const Activity& previous, const Activity& next,
                                                      Instant log_ended_by) const {
  std::vector<Activity> elected;
  std::ranges::copy_if(events_, std::back_inserter(elected), [&](const Activity& event) {
    return event.kind == Kind::kSteppedDown && previous.epoch < event.epoch && event.epoch < next.epoch;
  });
  std::ranges::sort(elected, {}, &Activity::epoch);
  elected.push_back(next);

  std::vector<history::Succession> steps;
  const Interval at_stake{log_ended_by - kRewindWindow, next.at + kRewindWindow};
  for (const Activity& event : elected) {
    steps.push_back({previous.epoch, event.epoch, id_of(event.relay), log_ended_by});
    if (may_have_missed_inputs(event.relay, at_stake)) steps.clear();
    log_ended_by = std::clamp(event.at, log_ended_by, next.at);
  }
  return steps;
}

std::vector<history::Succession> Story::successions() const {
  std::vector<history::Succession> successions;
  const Activity* previous = nullptr;
  Instant log_ended_by = kNever;
  for (const Activity& event : events_) {
    if (event.kind == Kind::kHandingOff) log_ended_by = event.at;
    if (event.kind != Kind::kBorn && event.kind != Kind::kTookOver && event.kind != Kind::kInherited)
      continue;
    if (previous != nullptr && event.other == previous->relay) {
      log_ended_by = std::min(log_ended_by, event.at);
      for (const Strike& strike : around_.strikes) {
        const bool mute = strike.blocks_trunk(previous->relay, event.relay) &&
                          std::ranges::all_of(seating_at(strike.from).standbys, [&](RelayNumber standby) {
                            return strike.blocks_trunk(previous->relay, standby);
                          });
        const bool stopped = strike.stops(previous->relay) && strike.fault->kind != Fault::Kind::kDrain;
        const auto heard = around_.last_heard.find({strike.fault, previous->relay});
        if ((mute || stopped) && strike.until >= event.at && heard != around_.last_heard.end())
          log_ended_by = std::min(log_ended_by, heard->second);
      }
      std::ranges::copy(steps_between(*previous, event, log_ended_by), std::back_inserter(successions));
    }
    previous = &event;
    log_ended_by = kNever;
  }
  return successions;
}

}  // namespace tw::lab
