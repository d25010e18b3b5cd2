// What each player is sent.

#include "session/sessions.h"

namespace tw {
namespace {

constexpr std::size_t kEventsPerFrameMax = 32;
/// Events are repeated until they are acknowledged, but no more often than this, however long that takes.
constexpr int kEventBatchesPerRoundTrip = 6;
/// A client that is held or searching sends more often than this.
constexpr Duration kHeardForHold = 300ms;
/// Most clients that were told of the end are heard for less than this afterwards.
constexpr Duration kEndTakesEffect = 80ms;

bool includes(tw_audience audience, PlayerIndex player, std::uint8_t team) {
  return audience.scope == TW_SCOPE_EVERYONE ||
         audience.index == (audience.scope == TW_SCOPE_TEAM ? team : player);
}

}  // namespace

/// A full buffer drops the end of a burst, so those whose frames do not arrive go first, by how long they
/// have waited.
Sessions::Order Sessions::serving_order() const {
  Order order{};
  std::size_t wanting = 0;
  for (PlayerIndex player = 0; player < player_count(); ++player) {
    order[player] = player;
    if (streams_.is_wanting(player)) std::swap(order[wanting++], order[player]);
  }
  std::ranges::sort(std::span(order).first(wanting), {}, [&](PlayerIndex player) {
    return std::pair{sessions_[player].acked_at, player};
  });
  return order;
}

std::size_t Sessions::publish(const Terms& terms, To to, Instant now) {
  published_at_ = now;
  streams_.keep_views();
  bodies_.begin(terms.head, referee_.take_correction());
  const Gate::Mark& committed = referee_.gate().committed();
  std::size_t bytes = 0;
  const Order order = serving_order();
  for (const PlayerIndex player : std::span(order).first(player_count())) {
    Session& session = sessions_[player];
    if (!session.streaming || (committed.sealed < held_from(player).tick && !committed.concluded)) continue;
    if (to == To::kLatecomers && !is_latecomer(player)) {
      streams_.note_corrections(player);
      continue;
    }
    expected_ &= ~(1U << player);
    if (session.detour && !downlink_.has_room(*session.detour, match_)) session.detour.reset();
    const Path path = session.detour.value_or(session.path);
    std::optional<FrameBodies::Shape> shape =
        streams_.plan(player, terms, now, downlink_.has_room(path, match_));
    if (session.path.direct()) downlink_.census.count(streams_.controller(player), shape.has_value());
    if (!shape) continue;
    session.detour.reset();
    const std::optional<ByteView> body = make_body(player, *shape);
    if (!body) {
      referee_.blame_game();
      break;
    }
    const ByteView tail = encode_tail(player, terms.head, now);
    downlink_.send(path, *body, tail, terms.lease_end);
    const std::size_t size = DownHeader::datagram_bytes(body->size() + tail.size());
    streams_.sent(player, *shape, size + kPacketHeaderBytes, now);
    bytes += size;
  }
  downlink_.finish(match_);
  if (now >= expected_until_) expected_ = 0;
  return bytes;
}

std::optional<ByteView> Sessions::make_body(PlayerIndex player, FrameBodies::Shape& shape) {
  const std::optional<ByteView> body = bodies_.body(player, shape);
  if (!body || body->size() <= kDatagramBytesMax) return body;
  const std::optional<FrameBodies::Shape> other = streams_.alternative(player, shape);
  if (!other) return body;
  const std::optional<ByteView> smaller = bodies_.body(player, *other);
  if (smaller && smaller->size() + kDatagramBytesMax > body->size()) return body;
  shape = *other;
  return smaller;
}

Sessions::Start Sessions::held_from(PlayerIndex player) const {
  if (entrant(player).pass.empty()) return {};
  Start from;
  for (const OrderBook::Replacement& replacement : referee_.ledger().orders().replacements) {
    if (replacement.player == player) from = {replacement.tick, replacement.first_seq};
  }
  return from;
}

ByteView Sessions::encode_tail(PlayerIndex player, Tick head, Instant now) {
  const Session& session = sessions_[player];
  const InputSeq committed = referee_.gate().committed().next_seq[player];
  scratch_.exceptions.clear();
  std::uint8_t count = 0;
  for (; session.first_open + count < committed; ++count) {
    const Ledger::Ruling ruling = referee_.ledger().ruling(player, session.first_open + count);
    if (ruling.applied_at > head) break;  // A verdict is never ahead of the state that reflects it.
    if (ruling.verdict != Verdict{})
      Writer{scratch_.exceptions}(down::VerdictException{count, ruling.verdict});
  }
  return scratch_.tail(
      down::FrameTail{.first_verdict = session.first_open,
                      .verdict_count = count,
                      .exceptions = scratch_.exceptions,
                      .heard_count = static_cast<std::uint8_t>(entrant(player).next_seq - session.first_open),
                      .lead = session.lead,
                      .events = events_for(player, now)});
}

std::optional<down::EventBatch> Sessions::events_for(PlayerIndex player, Instant now) {
  const EventNumber confirmed = referee_.gate().committed().next_event;
  const EventNumber wanted = sessions_[player].next_event;
  if (wanted >= confirmed) return std::nullopt;
  // A final frame with no events says that there are no more.
  const Duration gap = streams_.controller(player).base_round_trip() / kEventBatchesPerRoundTrip;
  if (now - sessions_[player].events_sent < gap && !referee_.gate().committed().concluded)
    return std::nullopt;
  sessions_[player].events_sent = now;
  const Tick holder_since = held_from(player).tick;

  const std::span<const Ledger::Event> kept = referee_.ledger().events();
  const EventNumber oldest = referee_.ledger().next_event() - std::ssize(kept);
  down::EventBatch batch{.begin = std::clamp(oldest, wanted, confirmed)};
  for (batch.end = batch.begin; batch.end < confirmed && batch.events.size() < kEventsPerFrameMax;
       ++batch.end) {
    const Ledger::Event& next = kept[batch.end - oldest];
    if (next.audience.scope != TW_SCOPE_EVERYONE && next.event.tick < holder_since) continue;
    if (includes(next.audience, player, setup_.players[player].team)) batch.events.push_back(next.event);
  }
  return batch;
}

void Sessions::tell(const Path& path, const down::Message& message) {
  downlink_.send(path, scratch_.tail(message), {}, kNever);
  downlink_.finish(match_);
}

/// A hold ends a client's search, so it goes only down a path that the client has lately come up.
void Sessions::hold_all(Instant now) {
  const ByteView bytes = scratch_.tail(down::Message{down::Hold{epoch_}});
  for (const Session& session : sessions_) {
    if (!session.streaming || now - session.heard > kHeardForHold) continue;
    // A player who has turned to another relay is called back without the help of a trunk.
    const bool directly = session.direct && now - session.heard_directly <= kHeardForHold;
    downlink_.send(directly ? *session.direct : session.path, bytes, {}, kNever);
  }
  downlink_.finish(match_);
}

void Sessions::tell_all(const down::Message& message, Instant now) {
  const ByteView bytes = scratch_.tail(message);
  for (const Session& session : sessions_) {
    if (session.streaming && now - session.heard < kPlayerTimeout)
      downlink_.send(session.path, bytes, {}, kNever);
  }
  downlink_.finish(match_);
}

/// It may be as large as many frames. A client that has it falls silent, so only the others are told again.
void Sessions::tell_end(const down::Closed& end, Instant now) {
  const ByteView bytes = scratch_.tail(down::Message{end});
  for (PlayerIndex player = 0; player < player_count(); ++player) {
    Session& session = sessions_[player];
    if (!session.streaming || now - session.heard >= kPlayerTimeout) continue;
    if (!referee_.aborted() && streams_.was_skipped(player)) continue;
    if (session.heard < session.told_end_at + kEndTakesEffect) continue;
    session.told_end_at = now;
    downlink_.send(session.path, bytes, {}, kNever);
  }
  downlink_.finish(match_);
}

}  // namespace tw
