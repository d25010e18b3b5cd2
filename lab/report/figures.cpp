#include "lab/report/figures.h"

namespace tw::lab {

void KindFigures::operator+=(const KindFigures& other) {
  sessions += other.sessions;
  on_tick += other.on_tick;
  frames += other.frames;
  in_match += other.in_match;
  up_bytes += other.up_bytes;
  down_bytes += other.down_bytes;
  metered += other.metered;
  lead_ms += other.lead_ms;
  ack_extra_ms += other.ack_extra_ms;
  confirm_extra_ms += other.confirm_extra_ms;
  rejoin_ms += other.rejoin_ms;
}

void FrameFigures::operator+=(const FrameFigures& other) {
  on_time += other.on_time;
  calm_on_time += other.calm_on_time;
  gated += other.gated;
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
}

}  // namespace tw::lab
