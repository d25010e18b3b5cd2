#include "shard/players/convoys.h"

#include "protocol/terms.h"

namespace tw {
namespace {

/// A trunk with a longer queue may be what makes players late, and more datagrams would lengthen it.
constexpr Duration kQueueToHurryMax = 20ms;

/// Waiting uses up an input's margin. A trunk's hiccup then costs most players a rewind, but one whose inputs
/// come near the end of their windows a tick. One that has fallen silent is soon further behind than that.
bool has_player_at_the_edge(const Authority& authority, RelayId entry) {
  const Ledger& ledger = authority.ledger();
  const std::int64_t window = authority.clock().ticks_in(kRewindWindow);
  for (PlayerIndex index = 0; index < ledger.players().size(); ++index) {
    const std::int64_t behind = ledger.head() - ledger.players()[index].last_stamp;
    if (behind >= window * 2 / 3 && behind <= window * 5 / 3 && authority.way_in(index) == entry) return true;
  }
  return false;
}

}  // namespace

void Convoys::answer(Peer from, const between::Sounding& sounding, Instant arrival) {
  const LocalMatch* const local = matches_.find(sounding.match);
  if (local == nullptr || local->authority() == nullptr) return;
  // After a few soundings without an answer, nothing waits.
  if (has_player_at_the_edge(*local->authority(), from.relay) &&
      context_.egress.trunks.figures(from).queueing < kQueueToHurryMax)
    return;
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
  for (const LocalMatch* const local : due_) local->prefetch_for_forwarding();
  for (const LocalMatch* const local : due_) prefetch_elements(local->links);
  const auto aim_at = [&](std::size_t place) {
    Lookahead::finish();
    if (place >= due_.size() || due_[place]->inbox.empty()) return;
    Lookahead::aim(due_[place]->inbox.contents());
    footprint_.truncate(0);
    for (const Link* const link : due_[place]->links) {
      footprint_.add(link->hot_parts());
      footprint_.add_between(&link->alias_memo, &link->nonce);
    }
    Lookahead::aim(footprint_.stretches());
  };
  aim_at(0);
  for (std::size_t place = 0; place < due_.size(); ++place) {
    aim_at(place + 1);
    ingress_.empty_inbox(*due_[place]);
    plan(*due_[place], now);
  }
}

}  // namespace tw
