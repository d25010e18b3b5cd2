#include "spectate/supplier.h"

#include "mesh/placement.h"

namespace tw::spectate {
namespace {

constexpr Duration kStreamUnwantedMax = 1500ms;
/// Long enough for the spectators of a relay that died to turn up at another.
constexpr Duration kSpoolUnwantedMax = 30s;
/// And for those of one that drains, which tells them to go.
constexpr Duration kNeedLasts = 5s;

/// A guess, until a chunk has been answered.
constexpr Duration kFirstRoundTrip = 200ms;
/// Both ends read their letters in spare time.
constexpr Duration kChunkSlack = 20ms;

/// A reel fits one datagram, unless a single record does not.
constexpr std::size_t kReelBytes = 1000;
constexpr int kReelsPerVisitMax = 4;
constexpr std::int64_t kUnackedRecordsMax = 512;

}  // namespace

void Supplier::hear(Peer from, const Showing& showing, const Want& want, Instant now) {
  const std::optional<SeatView> seat = host_.seat(showing.match);
  if (!decks_.contains(showing.match) && (!seat || decks_.size() == kSpoolsMax)) return;
  Deck& deck = decks_[showing.match];
  if (seat) deck.allowed_sites = seat->spec.allowed_sites;
  if (is_barred(from.relay, deck)) return mail_.send(from, {showing, Offer{.barred = true}});
  deck.span = std::max(deck.span, showing.delay());
  deck.wanted = now;
  if (seat) follow(deck, *seat, now);
  const std::tuple showing_at{from.relay, from.port, showing.delay_s};
  if (want.spares && host_.draining()) {
    deck.needed.erase(showing_at);
  } else if (showing.delay_s > 0) {
    deck.needed[showing_at] = now;
  }

  auto stream = std::ranges::find_if(
      deck.streams, [&](const Stream& one) { return one.to == from && one.delay_s == showing.delay_s; });
  if (stream != deck.streams.end() && want.ask != Want::Ask::kStream) {
    deck.streams.erase(stream);
    stream = deck.streams.end();
  }
  if (stream != deck.streams.end()) {
    stream->wanted = now;
    stream->acked = std::max(stream->acked, want.after);
  } else if (want.ask != Want::Ask::kKeep && deck.streams.size() < kStreamsPerSpoolMax) {
    deck.streams.push_back({from, showing.delay_s, now, want.after, want.after, want.after});
  }

  Offer offer = deck.spool.offer(want.after, now - showing.delay());
  offer.seated = seat.has_value();
  offer.adrift = seat && seat->adrift;
  offer.leaving = host_.draining();
  if (seat) {
    for (const SeatId id : seat->log.seating().members()) offer.seats.push_back(id.relay);
  }
  mail_.send(from, {showing, std::move(offer)});
}

void Supplier::hear(Peer from, const Showing& showing, const Fetch& fetch, Instant now) {
  const auto deck = decks_.find(showing.match);
  if (deck == decks_.end() || is_barred(from.relay, deck->second)) return;
  const Spool::Item* const key = deck->second.spool.fetch_key(fetch.key, now - showing.delay(), now);
  if (key == nullptr) return;
  std::vector<Upload>& uploads = deck->second.uploads;
  auto upload = std::ranges::find_if(
      uploads, [&](const Upload& one) { return one.to == from && one.delay_s == showing.delay_s; });
  const bool is_new = upload == uploads.end();
  if (is_new && uploads.size() == kStreamsPerSpoolMax) return;
  if (is_new) upload = uploads.emplace(upload);
  if (is_new || upload->key != fetch.key || upload->attempt != fetch.attempt)
    *upload = {from, showing.delay_s, fetch.key, fetch.attempt, now, BlobSender(key->bytes.size())};
  upload->wanted = now;
  upload->chunks.acknowledge(fetch.held, now);
  send_chunks(showing, key->bytes, *upload, now);
}

/// Its receiver asks again and again, so it needs no timer.
void Supplier::send_chunks(const Showing& showing, ByteView key, Upload& upload, Instant now) {
  BlobSender& chunks = upload.chunks;
  const Duration patience = chunks.round_trip().value_or(kFirstRoundTrip) * 5 / 4 + kChunkSlack;
  while (chunks.has_next(patience, now) && mail_.admits_chunk(upload.to))
    mail_.send(upload.to, {showing, Chunk{upload.key, chunks.next(key, now)}});
}

/// A replay holds the whole state, as a seat does, so it is held to the same sites.
bool Supplier::is_barred(RelayId relay, const Deck& deck) const {
  const Relay* const known = host_.view().mesh->find(relay);
  return known == nullptr || !is_within(deck.allowed_sites, host_.view(), *known);
}

bool Supplier::step(Instant now) {
  return rota_.step(decks_, now, [&](const MatchId& match, Deck& deck) { return tend(match, deck, now); });
}

void Supplier::follow(Deck& deck, const SeatView& seat, Instant now) {
  deck.seated = now;
  const std::size_t before = deck.spool.bytes();
  if (before < kSpoolBytesMax && bytes_ < kBytesMax) deck.spool.follow(seat, deck.span, now);
  bytes_ += deck.spool.bytes() - before;
}

bool Supplier::tend(const MatchId& match, Deck& deck, Instant now) {
  if (const std::optional<SeatView> seat = host_.seat(match)) follow(deck, *seat, now);
  const bool has_room = deck.spool.bytes() < kSpoolBytesMax / 2 && bytes_ < kBytesMax / 2;
  const bool is_pressed = deck.spool.bytes() > kSpoolBytesMax / 4 * 3 || bytes_ > kBytesMax / 4 * 3;
  bytes_ -= deck.spool.bytes();
  owed_ -= deck.owed ? 1 : 0;
  // The spectators of a relay that is cut off first see all that it has, and only then turn up elsewhere.
  const Instant wanted = deck.wanted + (is_pressed ? Duration{} : deck.span);
  if (now > std::min(wanted, deck.seated + deck.span) + kSpoolUnwantedMax) return false;
  if (is_pressed) deck.spool.forget_events(now);
  deck.spool.trim(deck.span, has_room, now);
  std::erase_if(deck.needed, [&](const auto& need) { return now - need.second > kNeedLasts; });
  deck.owed = !deck.needed.empty();
  bytes_ += deck.spool.bytes();
  owed_ += deck.owed ? 1 : 0;

  std::erase_if(deck.streams, [&](const Stream& stream) { return now - stream.wanted > kStreamUnwantedMax; });
  std::erase_if(deck.uploads, [&](const Upload& upload) { return now - upload.wanted > kStreamUnwantedMax; });
  for (Stream& stream : deck.streams) send_reels(match, deck.spool, stream, now);
  return true;
}

void Supplier::send_reels(const MatchId& match, const Spool& spool, Stream& stream, Instant now) {
  const Showing showing{match, stream.delay_s};
  const LogIndex last = std::min(spool.ripe(now - showing.delay()), stream.acked + kUnackedRecordsMax);
  for (int reels = 0; reels < kReelsPerVisitMax && stream.sent < last; ++reels) {
    if (reels > 0 && !mail_.admits(stream.to, kReelBytes)) return;
    LogIndex index = stream.repeat_after;
    payloads_.clear();
    for (; index < last; ++index) {
      const Spool::Item* const record = spool.record(index + 1);
      if (record == nullptr || (!payloads_.empty() && payloads_.size() + record->bytes.size() > kReelBytes))
        break;
      Writer{payloads_}(record->bytes);
    }
    if (index > stream.sent) mail_.send(stream.to, {showing, Reel{stream.repeat_after, payloads_}});
    // A full reel is not repeated: it would leave no room for anything new.
    const LogIndex before = std::exchange(stream.sent, std::max(stream.sent, index));
    stream.repeat_after = index == last && payloads_.size() < kReelBytes / 2 ? before : stream.sent;
  }
}

}  // namespace tw::spectate
