// What each player is sent.

#include "session/sessions.h"

namespace tw {
namespace {

constexpr std::size_t kEventsPerFrameMax = 32;
/// A player whose line is congested, or who has gone quiet, gets one frame in this many.
constexpr std::uint8_t kCongestedStride = 3;
constexpr Duration kQuiet = 1s;

bool includes(tw_audience audience, PlayerIndex player, std::uint8_t team) {
  return audience.scope == TW_SCOPE_EVERYONE ||
         audience.index == (audience.scope == TW_SCOPE_TEAM ? team : player);
}

}  // namespace

std::size_t Sessions::publish(const Terms& terms, Instant now) {
  bodies_.begin(terms.head, referee_.take_correction(), terms.one_path, now);
  std::size_t bytes = 0;
  for (PlayerIndex player = 0; player < player_count(); ++player) {
    Session& session = sessions_[player];
    if (!session.streaming) continue;
    const bool spared = terms.stride == 1 && (session.meter.congested() || now - session.heard > kQuiet);
    if (spared && bodies_.number().value % kCongestedStride != 0) {
      session.unbroken_from = bodies_.number() + 1;
      continue;
    }
    // An epoch's first frames leave together or by different ways, and a client drops those that are
    // overtaken.
    if (terms.lossy || session.acked == FrameNumber{}) session.unbroken_from = bodies_.number();
    const std::optional<ByteView> body =
        bodies_.body(player, session.acked, session.unbroken_from, spared ? kCongestedStride : terms.stride);
    if (!body) {
      referee_.blame_game();
      break;
    }
    const ByteView tail = encode_tail(player, terms.head);
    downlink_.send(session.path, *body, tail, terms.lease_end);
    bytes += DownHeader::datagram_bytes(body->size() + tail.size());
  }
  downlink_.finish(match_);
  return bytes;
}

ByteView Sessions::encode_tail(PlayerIndex player, Tick head) {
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
                      .events = events_for(player)});
}

std::optional<down::EventBatch> Sessions::events_for(PlayerIndex player) const {
  const EventNumber confirmed = referee_.gate().committed().next_event;
  const EventNumber wanted = sessions_[player].next_event;
  if (wanted >= confirmed) return std::nullopt;

  const std::span<const Ledger::Event> kept = referee_.ledger().events();
  const EventNumber oldest = referee_.ledger().next_event() - std::ssize(kept);
  down::EventBatch batch{.begin = std::clamp(oldest, wanted, confirmed)};
  for (batch.end = batch.begin; batch.end < confirmed && batch.events.size() < kEventsPerFrameMax;
       ++batch.end) {
    const Ledger::Event& next = kept[batch.end - oldest];
    if (includes(next.audience, player, setup_.players[player].team)) batch.events.push_back(next.event);
  }
  return batch;
}

void Sessions::tell(const Path& path, const down::Message& message) {
  downlink_.send(path, scratch_.tail(message), {}, kNever);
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

}  // namespace tw
