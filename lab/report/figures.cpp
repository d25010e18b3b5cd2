#include "lab/report/figures.h"

namespace tw::lab {

// A tally is dated by its first late tick, and sent soon after. Its others are among the next few.
std::uint32_t own_late_ticks(const Activity& tally, const Intervals& stalls, std::uint32_t tick_rate) {
  const std::uint32_t candidates = std::max(tally.late_ticks, tick_rate / 10);
  std::uint32_t own = tally.late_ticks;
  for (std::uint32_t nth = 0; nth < candidates && own > 0; ++nth)
    own -= any_contains(stalls, tally.at + Duration{1s} * nth / tick_rate) ? 1 : 0;
  return own;
}

void KindFigures::operator+=(const KindFigures& other) {
  sessions += other.sessions;
  on_tick += other.on_tick;
  foreseen += other.foreseen;
  frames += other.frames;
  in_match += other.in_match;
  up_bytes += other.up_bytes;
  down_bytes += other.down_bytes;
  metered += other.metered;
  lead_ms += other.lead_ms;
  screen_age_ms += other.screen_age_ms;
  ack_extra_ms += other.ack_extra_ms;
  confirm_extra_ms += other.confirm_extra_ms;
  rejoin_ms += other.rejoin_ms;
}

void FrameFigures::operator+=(const FrameFigures& other) {
  on_time += other.on_time;
  calm_on_time += other.calm_on_time;
  gated += other.gated;
  own_late += other.own_late;
}

void Waits::add(const Incident& incident) {
  ms.add(incident.ms);
  rank(incident);
  date(incident);
}

void Waits::operator+=(const Waits& other) {
  ms += other.ms;
  for (const Incident& incident : other.worst) rank(incident);
  for (const auto& [second, incident] : other.longest_by_second) date(incident);
}

void Waits::date(const Incident& incident) {
  Incident& longest = longest_by_second[incident.at.time_since_epoch() / 1s];
  if (incident.ms >= longest.ms) longest = incident;
}

void Waits::rank(const Incident& incident) {
  worst.insert(std::ranges::upper_bound(worst, incident.ms, std::greater{}, &Incident::ms), incident);
  if (worst.size() > kWorstMax) worst.pop_back();
}

void FailoverFigures::operator+=(const FailoverFigures& other) {
  takeovers += other.takeovers;
  handoffs += other.handoffs;
  unprovoked += other.unprovoked;
  gaps += other.gaps;
  verdict_gaps += other.verdict_gaps;
  handoff_gaps += other.handoff_gaps;
  handoff_verdict_gaps += other.handoff_verdict_gaps;
  frame_gaps += other.frame_gaps;
  handoff_frame_gaps += other.handoff_frame_gaps;
  recovery += other.recovery;
  entry_gaps += other.entry_gaps;
  stalls += other.stalls;
  regroupings += other.regroupings;
  returned += other.returned;
  handoffs_per_match += other.handoffs_per_match;
  outage_on_tick += other.outage_on_tick;
}

void Figures::operator+=(const Figures& other) {
  for (const auto& [kind, figures] : other.players) players[kind] += figures;
  for (const auto& [relay, figures] : other.frames) frames[relay] += figures;
  failover += other.failover;
  start_ms += other.start_ms;
  regret_ms += other.regret_ms;
  regret_with_room_ms += other.regret_with_room_ms;
  match_time += other.match_time;
  led_by_joined += other.led_by_joined;
}

}  // namespace tw::lab
