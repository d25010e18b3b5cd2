#include "shard/players/convoys.h"

namespace tw {

void Convoys::answer(Peer from, const between::Sounding& sounding, Instant arrival) {
  const LocalMatch* const local = matches_.find(sounding.match);
  if (local == nullptr || local->authority() == nullptr) return;
  const MatchClock& ticks = local->authority()->clock();
  const std::uint32_t rate = Timetable::rate_for(ticks.tick_rate);
  const MatchClock grid{ticks.due(ticks.tick_at(arrival)) - 1s, rate};
  const between::Tempo tempo{
      sounding, static_cast<std::uint32_t>(to_us(grid.due(grid.tick_at(arrival) + 1) - arrival)), rate};
  // As perishable as the frames that it is to ride with.
  context_.egress.send(from, Traffic::kLog, tempo, {.not_after = arrival + 1s, .leave_by = arrival + 20ms});
}

void Convoys::hear(RelayId from, const between::Tempo& tempo, Instant arrival) {
  LocalMatch* const local = matches_.find(tempo.sounding.match);
  if (local == nullptr || local->seat) return;
  Timetable& timetable = local->forwarding.timetable;
  timetable.hear(from, tempo.rate, tempo.sounding.sent_before(arrival) + tempo.early_us * 1us, arrival);
  if (timetable.departure == kNever) plan(*local, arrival);
}

/// Nothing waits once frames are overdue, since the inputs may then be needed elsewhere.
void Convoys::plan(LocalMatch& local, Instant now) {
  Forwarding& forwarding = local.forwarding;
  const Instant next = forwarding.timetable.next_departure(forwarding.authority(), now);
  local.inbox.open = next != kNever && !forwarding.is_silent(next);
  forwarding.timetable.departure = local.inbox.open ? next : kNever;
  if (local.inbox.open) departures_.emplace(next, local.match);
}

void Convoys::depart(Instant now) {
  due_.clear();
  for (; !departures_.empty() && departures_.top().first <= now; departures_.pop()) {
    LocalMatch* const local = matches_.find(departures_.top().second);
    if (local != nullptr) due_.push_back(local);
  }
  const auto fetch = [&](std::size_t place) {
    if (place >= due_.size() || due_[place]->inbox.empty()) return;
    prefetch_elements(due_[place]->inbox.contents());
    for (const Link* const link : due_[place]->links) {
      for (const ByteView part : link->hot_parts()) prefetch_elements(part);
    }
  };
  fetch(0);
  for (std::size_t place = 0; place < due_.size(); ++place) {
    fetch(place + 1);
    ingress_.empty_inbox(*due_[place]);
    plan(*due_[place], now);
  }
}

}  // namespace tw
