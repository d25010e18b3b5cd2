// What the authority measures of its players' networks, and logs for the result.

#include "session/sessions.h"

namespace tw {

void Sessions::take_losses(const Origin& origin, const up::Losses& losses) {
  if (origin.connection != entrant(origin.player).connection || losses.epoch != epoch_) return;
  Row& row = rows_[origin.player];
  up::Losses& last = row.annex->losses;
  if (losses.lost <= last.lost || losses.arrived < last.arrived) return;
  const std::int64_t lost = losses.lost - last.lost;
  row.meter.count_downlink_loss(lost, lost + (losses.arrived - last.arrived));
  last = losses;
}

[[gnu::noinline]] void Sessions::take_first_acks(const Origin& origin, const up::Inputs& message) {
  Row& row = rows_[origin.player];
  row.streaming = true;
  row.path = origin.path;
  if (message.epoch != Epoch{} || message.frame == up::Inputs::kWillReport) return;
  // At once, if it can be, since a successor could not tell.
  if (can_log_for(origin.player) && entrant(origin.player).presence == Ledger::Presence::kPresent) {
    referee_.note(origin.player, entry::Metered{.is_terse = true});
  } else {
    row.meter.note_terse_client();
  }
}

void Sessions::take_arrival(const Origin& origin, const up::Arrival& arrival) {
  if (origin.connection != entrant(origin.player).connection || arrival.epoch != epoch_) return;
  const std::optional<Duration> age = streams_.age_of_frame(origin.player, arrival.frame, origin.arrival);
  const std::optional<Duration> newest = streams_.age_of_frame(origin.player, arrival.newest, origin.arrival);
  if (!age || !newest) return;
  rows_[origin.player].meter.correct_round_trip(referee_.clock().ticks_in(up::Arrival::kPeriod),
                                                arrival.after_ms * 1ms + *age - *newest);
}

/// The stream's controller times only news, and so only the datagrams that were quick.
[[gnu::noinline]] void Sessions::time_old_news(const Origin& origin, const up::Inputs& message) {
  Row& row = rows_[origin.player];
  const Duration usual = row.stream.controller.round_trip();
  const std::optional<Duration> age = streams_.age_of_frame(origin.player, message.frame, origin.arrival);
  if (!age || usual == Duration{} || origin.path != row.path || message.held_ms == UINT8_MAX ||
      row.stream.came_by_repeats)
    return;
  row.meter.correct_round_trip(1, *age - message.held_ms * 1ms - origin.waited - usual);
}

Instant Sessions::served_at(PlayerIndex player) const {
  const Row& row = rows_[player];
  return row.acked_at != kLongAgo ? row.acked_at : lag_.expected_since(player);
}

[[gnu::noinline]] void Sessions::note_wait(PlayerIndex player, Instant until) {
  const Row& row = rows_[player];
  const MatchClock& clock = referee_.clock();
  // Until the first acknowledgement, the wait began at our end of the path, and so it must end there too.
  const Duration way = row.acked_at == kLongAgo ? row.stream.controller.round_trip() : Duration{};
  const LagMeter::Spell wait{served_at(player), until - way};
  const Duration usual = Duration{1s} * row.stream.wanted_stride / clock.tick_rate;
  if (wait.from > wait.until - usual - LagMeter::kWaitMin) return;
  // Frames that only repeat the final tick are few.
  const auto& ending = referee_.ledger().ending();
  if (ending && clock.tick_at(wait.from) >= ending->final_tick) return;

  int others = 0;
  int alike = 0;
  int troubled = 0;
  for (PlayerIndex other = 0; other < player_count(); ++other) {
    if (other == player || !rows_[other].streaming) continue;
    ++others;
    const bool still_waits = LagMeter::Spell{served_at(other), until}.begins_with(wait);
    alike += still_waits || lag_.has_waited_with(other, wait) ? 1 : 0;
    troubled += lag_.has_waited_around(other, wait) || streams_.controller(other).is_worsening() ? 1 : 0;
  }
  const Tick since = std::clamp(clock.tick_at(wait.from), Tick{}, referee_.ledger().head());
  // A full line drops at random, so that some wait while others only queue or lose.
  const bool is_shared = 2 * alike > others || (troubled >= 2 && 2 * troubled > others) ||
                         until < downlink_.census.full_at + LagMeter::kTroubleLingers;
  lag_.waited(player, wait, since, is_shared);
  // The worst of a match is often the last that its authority sees.
  if (lag_.unlogged(player).longest_wait.ms > entrant(player).figures.lag.longest_wait.ms &&
      referee_.has_room())
    referee_.note(player, lag_.take(player));
}

[[gnu::noinline]] void Sessions::note_frameless(Tick head, Instant now) {
  if (published() == Tick{}) return;
  lag_.withheld(std::max<std::int64_t>(0, head - published() - 1) * player_count());
  if (now - published_at_ > kStandstillMin) lag_.stood_still(published_at_, now);
}

[[gnu::noinline]] void Sessions::note_skipped(PlayerIndex player, const Terms& terms) {
  const Stream& stream = rows_[player].stream;
  // A frame for latecomers has a number, but no tick of its own.
  const std::int64_t since = std::min(bodies_.number() - stream.last.frame, terms.head - stream.last_head);
  const std::int64_t skipped = since - (stream.wanted_stride + terms.stride - 1) / terms.stride;
  if (skipped <= 0) return;
  const bool is_ours = terms.turns > 1 || terms.one_path || short_of_time_at_ > stream.last.frame;
  is_ours ? lag_.withheld(skipped) : lag_.skipped(player, skipped);
}

void Sessions::log_measurement(PlayerIndex player) {
  Row& row = rows_[player];
  // One who is heard and has no frames may never have another. One who is silent may simply have gone.
  if (row.streaming && served_at(player) < row.heard - LagMeter::kWaitMin) note_wait(player, row.heard);
  if (row.meter.reading() != entry::Metered{}) referee_.note(player, row.meter.reading());
  row.meter.clear();
  if (lag_.unlogged(player) != entry::Lagged{}) referee_.note(player, lag_.take(player));
}

void Sessions::log_measurements() {
  for (PlayerIndex player = 0; player < player_count(); ++player) {
    if (entrant(player).presence == Ledger::Presence::kPresent) log_measurement(player);
  }
  if (const entry::Thinned thinned = lag_.take_thinned(); thinned.ticks != 0) referee_.note(0, thinned);
}

PlayerFigures Sessions::figures(PlayerIndex player) const {
  PlayerFigures figures = entrant(player).figures;
  (referee_.ledger().metered(player) + rows_[player].meter.reading()).put_into(figures, true);
  figures.lag += lag_.unlogged(player);
  return figures;
}

}  // namespace tw
