#include "spectate/scene_encoder.h"

#include "protocol/delta.h"

namespace tw::spectate {

SceneEncoder::SceneEncoder(const Game& game, const Key& key)
    : game_(&game),
      replica_(&key.replica),
      stride_(watch::scene_stride(game.table().tick_rate)),
      zeros_(padded_view_bytes(game.table().view_bytes)) {}

std::optional<SceneEncoder> SceneEncoder::open(const Game& game, const Key& key, tw_audience audience) {
  SceneEncoder channel(game, key);
  if (audience.scope == TW_SCOPE_PLAYER && audience.index < key.teams.size()) {
    channel.player_ = audience.index;
    channel.team_ = key.teams[audience.index];
  } else if (audience.scope == TW_SCOPE_TEAM && std::ranges::count(key.teams, audience.index) != 0) {
    channel.team_ = audience.index;
  } else if (audience.scope != TW_SCOPE_EVERYONE) {
    return std::nullopt;
  }

  const tw_game& table = game.table();
  // A game's `view` knows only its own scope: it would take "everyone" for team or player 0.
  if (table.view_scope == TW_SCOPE_EVERYONE) {
    channel.viewer_ = {TW_SCOPE_EVERYONE, 0};
  } else if (table.view_scope == TW_SCOPE_PLAYER && channel.player_) {
    channel.viewer_ = {TW_SCOPE_PLAYER, *channel.player_};
  } else if (table.view_scope == TW_SCOPE_TEAM && channel.team_) {
    channel.viewer_ = {TW_SCOPE_TEAM, *channel.team_};
  } else if (table.public_view == nullptr) {
    return std::nullopt;
  }
  return channel;
}

/// A tick that is off the stride borrows the next one's number, so it is kept only if there is no next.
/// In the middle of a record there may be, though the ledger has read the outcome already.
bool SceneEncoder::wants_capture(bool in_mid_record) const {
  const Ledger& ledger = replica_->ledger;
  return !failed_ && (ledger.sealed().value % stride_ == 0 || (ledger.outcome() && !in_mid_record)) &&
         shot(watch::scene_number(ledger.sealed(), stride_)) == nullptr;
}

void SceneEncoder::capture() {
  const Ledger& ledger = replica_->ledger;
  const FrameNumber number = watch::scene_number(ledger.sealed(), stride_);
  Shot& shot = shots_[number.value % kViewsKept];
  shot.view.resize(zeros_.size());
  HostedStates& state = replica_->state;
  const std::optional<ByteView> view = state.view(state.newest(), viewer_ ? viewer_->index : kPublicViewer);
  failed_ = !view && state.take_failure().kind != HostedStates::Failure::Kind::kUnavailable;
  if (view) std::ranges::copy(*view, shot.view.begin());
  shot.number = view ? number : FrameNumber{};
  shot.tick = ledger.sealed();
}

const SceneEncoder::Shot* SceneEncoder::shot(FrameNumber number) const {
  const Shot& shot = shots_[number.value % kViewsKept];
  return number != FrameNumber{} && shot.number == number ? &shot : nullptr;
}

/// The seal moves in fits, as the slowest player's inputs come, but is never more than a window behind the
/// head. Scenes keep that distance, so they are evenly spaced.
void SceneEncoder::reveal() {
  const Ledger& ledger = replica_->ledger;
  Tick tick = ledger.sealed();
  if (!ledger.outcome()) {
    tick = std::min(tick, ledger.head() - std::int64_t{window_ticks(game_->table().tick_rate)});
    tick.value -= tick.value % stride_;
    Tick made;
    for (const Shot& one : shots_) {
      if (one.number != FrameNumber{} && one.tick <= tick) made = std::max(made, one.tick);
    }
    tick = made;
  }
  const FrameNumber number = watch::scene_number(tick, stride_);
  if (last_ || shot(number) == nullptr || (number <= shown_ && !ledger.outcome())) return;

  shown_ = number;
  last_ = ledger.outcome().has_value();
  final_ = last_ && tick == ledger.ending()->final_tick;
  encoded_ = 0;
  const std::span<const Ledger::Event> kept = ledger.events();
  const auto later =
      std::ranges::partition_point(kept, [&](const auto& one) { return one.event.tick <= tick; });
  events_end_ = ledger.next_event() - (kept.end() - later);
}

bool SceneEncoder::is_far_behind(EventNumber next_event) const {
  if (events_end_ - next_event > std::int64_t{kUsualEventsPerScene}) return true;
  const Ledger& ledger = replica_->ledger;
  std::size_t bytes = 0;
  for (EventNumber number = std::max(next_event, ledger.oldest_event()); number < events_end_; ++number) {
    const Ledger::Event& one = ledger.events()[number - ledger.oldest_event()];
    if (may_hear(one.audience)) bytes += wire_bytes(one.event);
  }
  return bytes > 2 * Piece::kBytesMax;
}

EventStream::Source SceneEncoder::events_for(EventNumber next_event, std::size_t kept_bytes_max) const {
  return {replica_->ledger,
          next_event,
          events_end_,
          game_->table().tick_rate,
          [this](const Ledger::Event& one) { return may_hear(one.audience); },
          kept_bytes_max};
}

down::Scene SceneEncoder::bare_scene(FrameNumber held, Figures& figures) {
  ++figures.scenes_encoded;
  const Shot& showing = *shot(shown_);
  const Shot* const baseline = baseline_for(held);
  return {showing.tick, final_, baseline_age(held),
          write_delta(baseline != nullptr ? baseline->view : zeros_, showing.view, delta_)};
}

ByteView SceneEncoder::scene_for(FrameNumber held, EventNumber next_event, Figures& figures) {
  if (shot(shown_) == nullptr) return {};
  const std::uint8_t age = baseline_age(held);
  next_event = std::min(next_event, events_end_);
  for (const Encoding& made : std::span(encodings_).first(std::min(encoded_, kEncodingsMax))) {
    if (made.baseline_age == age && made.next_event == next_event) return made.bytes;
  }

  Encoding& made = encodings_[encoded_++ % kEncodingsMax];
  made.baseline_age = age;
  made.next_event = next_event;
  down::Scene scene = bare_scene(held, figures);
  scene.events = events_from(next_event, 0);
  return encode_into(made.bytes, down::Message{std::move(scene)});
}

ByteView SceneEncoder::large_scene_for(FrameNumber held, EventNumber next_event, Backlog& backlog,
                                       std::size_t room, Instant now, Figures& figures) {
  if (shot(shown_) == nullptr || next_event >= events_end_) return {};
  down::Scene scene = bare_scene(held, figures);
  const std::size_t room_left = room - std::min(room, scene.delta.size());
  scene.events = events_from(next_event, std::min(backlog.allowance(room), room_left));
  const EventNumber end = scene.events->end;
  const ByteView message = encode_into(large_, down::Message{std::move(scene)});
  backlog.sent(message, shown_, end, events_end_, now);
  return message;
}

ByteView SceneEncoder::repeat_for(FrameNumber held, EventNumber next_event, Instant now, Figures& figures) {
  std::erase_if(repeats_, [&](const Repeat& one) {
    return now > one.made_at + Piece::kRepeatsMax * watch::kWatchPeriod;
  });
  for (const Repeat& one : repeats_) {
    if (one.next_event == next_event && (one.number > held || one.number == shown_)) return one.bytes;
  }
  const ByteView scene = scene_for(held, next_event, figures);
  if (!scene.empty() && repeats_.size() < kEncodingsMax)
    repeats_.push_back({shown_, next_event, now, {scene.begin(), scene.end()}});
  return scene;
}

bool SceneEncoder::may_hear(tw_audience audience) const {
  return audience.scope == TW_SCOPE_EVERYONE ||
         audience.index == (audience.scope == TW_SCOPE_TEAM ? team_ : player_);
}

std::optional<down::EventBatch> SceneEncoder::events_from(EventNumber wanted, std::size_t bytes) const {
  if (wanted >= events_end_) return std::nullopt;
  wanted = std::min(first_to_send(replica_->ledger, wanted, game_->table().tick_rate), events_end_);
  return event_batch(replica_->ledger, wanted, events_end_, {kUsualEventsPerScene, bytes},
                     [this](const Ledger::Event& one) { return may_hear(one.audience); });
}

}  // namespace tw::spectate
