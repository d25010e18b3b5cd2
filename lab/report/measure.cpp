#include <numeric>

#include "lab/report/experience.h"
#include "lab/report/figures.h"

namespace tw::lab {
namespace {

constexpr Duration kFrameDeadline = 4ms;
constexpr Duration kUntouchedFor = 2s;
constexpr double kBusyWithRoomMax = 0.5;
constexpr Duration kReturnWithin = 10s;
constexpr Duration kClearlyBetter = 5ms;
/// What happened at a relay reaches its players this much later, at the most. A wait that begins after
/// that has some other cause.
constexpr Duration kNewsSlack = 20ms;

class MatchMeter {
 public:
  MatchMeter(const MatchRecord& record, const Story& story, const Circumstances& circumstances)
      : record_(record),
        story_(story),
        scenario_(circumstances.scenario),
        around_(circumstances),
        timed_(circumstances.timed) {}

  Figures measure() && {
    if (timed_.contains(record_.requested))
      figures_.start_ms.add(in_ms(record_.live.from - record_.requested));
    measure_placement();
    measure_frames();
    for (const Session& session : record_.sessions) measure_session(session);
    figures_.match_time = played().within(timed_).length();
    for (const Story::Seating& seating : story_.seatings()) {
      if (scenario_.relays[seating.authority].joined)
        figures_.led_by_joined += seating.during.within(played()).within(timed_).length();
    }
    measure_failover();
    measure_returns();
    return std::move(figures_);
  }

 private:
  [[nodiscard]] SiteNumber site_of(RelayNumber relay) const { return scenario_.relays[relay].site; }

  [[nodiscard]] std::optional<Tick> final_tick() const {
    using history::ResultAnswer;
    const auto saved =
        std::ranges::find(record_.answers, ResultAnswer::Status::kSaved, &ResultAnswer::status);
    return saved == record_.answers.end() ? std::nullopt : std::optional(saved->final_tick);
  }

  /// The lab learns of a match's loss long after its players do.
  [[nodiscard]] Interval played() const {
    const bool lost = !record_.answers.empty() && !final_tick();
    return {record_.live.from, lost ? std::min(last_frame_, record_.live.until) : record_.live.until};
  }

  void measure_placement() {
    const auto lag = [&](SiteNumber site) { return worst_round_trip(scenario_, record_.lineup, site); };
    const auto sites = story_.untouched_sites({record_.requested - kUntouchedFor, record_.live.from});
    if (sites.empty() || record_.lineup.away) return;
    const SiteNumber best = std::ranges::min(sites, {}, lag);
    const double regret_ms = std::max(0.0, in_ms(lag(site_of(record_.readings[0].seats[0])) - lag(best)));
    figures_.regret_ms.add(regret_ms);
    if (record_.site_busy[best] < kBusyWithRoomMax) figures_.regret_with_room_ms.add(regret_ms);
  }

  void measure_frames() {
    Share deep;
    for (const Activity& tally : record_.activity) deep += {tally.deep_ticks, tally.ticks};
    for (const Activity& tally : record_.activity) {
      // A tally is dated by its first late tick, which a fault may have caught before its deadline.
      if (tally.ticks == 0 || !story_.counts(tally.at) || !story_.counts(tally.at + kFrameDeadline)) continue;
      const std::uint32_t free = tally.ticks - std::min(tally.gated_ticks, tally.ticks);
      const Share on_time{free - std::min(tally.late_ticks, free), free};
      figures_.frames[tally.relay] += {on_time,
                                       deep.pct(0) < 1 ? on_time : Share{},
                                       {tally.gated_ticks, tally.ticks},
                                       {own_late_ticks(tally, around_.stalls, around_.tick_rate), free}};
    }
  }

  /// The player's base round trip to the authority, and the authority's to its nearest standby.
  [[nodiscard]] Duration unavoidable(const Entrant& player, Instant at) const {
    const Story::Seating& seating = story_.seating_at(at);
    const auto to_standby = [&](RelayNumber standby) {
      return scenario_.geography.round_trip(scenario_.city_of(seating.authority),
                                            scenario_.city_of(standby)) +
             scenario_.backbone.base_round_trip();
    };
    return base_round_trip(scenario_, player, site_of(seating.authority)) +
           (seating.standbys.empty() ? 0s : to_standby(std::ranges::min(seating.standbys, {}, to_standby)));
  }

  void measure_session(const Session& session) {
    const Entrant& player = record_.lineup.players[session.diary.player()];
    KindFigures& kind = figures_.players[player.kind->name];
    Experience experience(session, final_tick());
    ++kind.sessions;
    if (!experience.frames.empty()) last_frame_ = std::max(last_frame_, experience.frames.back());
    for (const Experience::Input& input : experience.inputs) {
      if (!story_.counts(input.submitted)) continue;
      kind.on_tick.add(input.on_tick);
      kind.foreseen.add(input.on_tick && input.seen >= input.stamp);
      if (input.seen != Tick{})
        kind.screen_age_ms.add(in_ms(Duration{1s} * (input.stamp - input.seen) / around_.tick_rate));
      const Instant soonest = input.submitted + unavoidable(player, input.submitted);
      if (input.judged != kNever) kind.ack_extra_ms.add(in_ms(input.judged - soonest));
      if (input.confirmed != kNever) kind.confirm_extra_ms.add(in_ms(input.confirmed - soonest));
    }
    kind.in_match += story_.counted_part(experience.in_match);
    kind.frames += std::ranges::count_if(
        experience.frames, [&](Instant at) { return experience.in_match.contains(at) && story_.counts(at); });
    for (const Session::Lead& lead : session.leads) {
      if (story_.counts(session.started + lead.after_ms * 1ms)) kind.lead_ms.add(lead.lead_us / 1000.0);
    }
    // Leaving out the second after a fault would leave out the very restarts that a fault asks for.
    if (session.is_restart && timed_.contains(session.started) && !experience.frames.empty()) {
      kind.rejoin_ms.add(in_ms(experience.frames.front() - session.started));
    }
    measure_traffic(session, kind);
    if (!is_timed(*player.kind, scenario_)) return;
    figures_.failover.recovery.add(experience, story_, around_);
    wired_.push_back(std::move(experience));
  }

  void measure_traffic(const Session& session, KindFigures& kind) const {
    Instant middle = session.started + Session::kTrafficPeriod / 2;
    for (const Session::Traffic& traffic : session.traffic) {
      if (middle < session.ended && story_.counts(middle)) {
        kind.up_bytes += traffic.up_bytes;
        kind.down_bytes += traffic.down_bytes;
        kind.metered += Session::kTrafficPeriod;
      }
      middle += Session::kTrafficPeriod;
    }
  }

  /// An interval at the relays, stretched until the farthest player can have heard of it.
  [[nodiscard]] Interval as_heard(const Interval& interval) const {
    const SiteNumber site = site_of(story_.seating_at(interval.until).authority);
    return {interval.from,
            interval.until + worst_round_trip(scenario_, record_.lineup, site) / 2 + kNewsSlack};
  }

  /// A blow to the authority and the takeover that follows are one outage.
  [[nodiscard]] std::map<Instant, Instant> outages() const {
    std::map<Instant, Instant> until_by_start;
    for (const Instant blow : story_.blows()) until_by_start[blow] = blow;
    for (const Story::Takeover& takeover : story_.takeovers()) {
      until_by_start[takeover.provoked.value_or(takeover.served)] = takeover.served;
    }
    return until_by_start;
  }

  [[nodiscard]] Incident incident(Instant at, Duration length) const {
    return {in_ms(length), record_.match, at, story_.seating_at(at - 1ns).authority};
  }

  void add_longest(Waits& gaps, auto wait, const Interval& around) const {
    Duration longest{};
    for (const Experience& player : wired_) longest = std::max(longest, (player.*wait)(around).length());
    if (longest > 0s) gaps.add(incident(around.from, longest));
  }

  void measure_failover() {
    FailoverFigures& failover = figures_.failover;
    failover.takeovers = story_.takeovers().size();
    failover.handoffs = story_.handoffs().size();
    failover.handoffs_per_match.add(static_cast<double>(failover.handoffs));
    for (const Story::Takeover& takeover : story_.takeovers())
      failover.unprovoked += takeover.provoked ? 0 : 1;
    for (const Interval& time : story_.regroupings())
      failover.regroupings.add(incident(time.from, time.length()));
    for (const Interval& handoff : story_.handoffs()) {
      add_longest(failover.handoff_gaps, &Experience::gap, as_heard(handoff));
      add_longest(failover.handoff_verdict_gaps, &Experience::verdict_wait, as_heard(handoff));
      add_longest(failover.handoff_frame_gaps, &Experience::frame_wait, as_heard(handoff));
    }
    for (const Strike& strike : around_.strikes) {
      if (story_.hits_entry(strike) && record_.live.contains(strike.from))
        add_longest(failover.entry_gaps, &Experience::gap, as_heard({strike.from, strike.from}));
    }
    for (const MatchStall& stall : stalls_of(wired_, record_.live))
      failover.stalls.add(incident(stall.wait.from, stall.wait.length()));
    for (const auto& [from, until] : outages()) {
      const Interval around = as_heard({from, until});
      add_longest(failover.gaps, &Experience::gap, around);
      add_longest(failover.verdict_gaps, &Experience::verdict_wait, around);
      add_longest(failover.frame_gaps, &Experience::frame_wait, around);
      for (const Experience& player : wired_) {
        const Interval gap = player.gap(around);
        for (const Experience::Input& input : player.inputs) {
          if (gap.contains(input.submitted)) failover.outage_on_tick.add(input.on_tick);
        }
      }
    }
  }

  /// Whether the match went back to a site that returned, if that serves it clearly best.
  void measure_returns() {
    const auto lag = [&](SiteNumber site) { return worst_round_trip(scenario_, record_.lineup, site); };
    std::vector<SiteNumber> sites(scenario_.sites.size());
    std::iota(sites.begin(), sites.end(), 0);
    std::ranges::sort(sites, {}, lag);
    if (sites.size() < 2 || lag(sites[1]) - lag(sites[0]) < kClearlyBetter) return;
    for (const Strike& strike : around_.strikes) {
      const Instant deadline = strike.until + kReturnWithin;
      if (!record_.live.contains(strike.until) || !record_.live.contains(deadline)) continue;
      if (std::ranges::count(story_.untouched_sites({strike.until + 1ns, deadline}), sites[0]) == 0) continue;
      const auto was_struck = [&](RelayNumber relay) {
        return strike.touches(relay) && site_of(relay) == sites[0];
      };
      if (std::ranges::none_of(strike.targets, was_struck)) continue;
      figures_.failover.returned.add(site_of(story_.seating_at(deadline).authority) == sites[0]);
    }
  }

  const MatchRecord& record_;
  const Story& story_;
  const Scenario& scenario_;
  const Circumstances& around_;
  Interval timed_;
  std::vector<Experience> wired_;
  Instant last_frame_ = record_.live.from;
  Figures figures_;
};

}  // namespace

Figures measure_match(const MatchRecord& record, const Story& story, const Circumstances& circumstances) {
  return MatchMeter(record, story, circumstances).measure();
}

}  // namespace tw::lab
