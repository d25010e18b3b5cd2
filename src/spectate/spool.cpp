#include "spectate/spool.h"

namespace tw::spectate {
namespace {

/// A newcomer replays from the last key, so keys are frequent unless that would make a long spool large.
constexpr Duration kKeyPeriodMin = 2s;
constexpr int kKeysPerSpan = 16;
/// How far behind a relay may fall and still go on without a new key.
constexpr Duration kSlack = 5s;

}  // namespace

void Spool::follow(const SeatView& seat, Duration span, Instant now) {
  if (keys_.empty() || newest_ < seat.log.base()) {
    if (seat.replayed < seat.log.base() || !add_key(seat, now)) return;
    newest_ = seat.replayed;
  }
  while (newest_ < seat.log.committed()) {
    const Record record = seat.log.record(++newest_);
    const ByteView payload = record.kind == Record::Kind::kPlay ? record.payload : ByteView{};
    add(records_, {newest_, now, {payload.begin(), payload.end()}});
  }
  if (now - keys_.back().at >= std::max(kKeyPeriodMin, span / kKeysPerSpan) &&
      seat.replayed > keys_.back().index)
    add_key(seat, now);
}

bool Spool::add_key(const SeatView& seat, Instant now) {
  // Once the game has broken, a seat counts as fit whatever its state, since it needs none any more.
  if (!seat.replica.fit || seat.replica.ledger.cut_short()) return false;
  Bytes key = Key::pack(seat.spec, seat.replica);
  if (key.size() > kKeyBytesMax) return false;
  add(keys_, {seat.replayed, now, std::move(key)});
  return true;
}

void Spool::trim(Duration span, Instant now) {
  while (keys_.size() > 1 && keys_[1].at + span + kSlack <= now) drop_first(keys_);
  while (!records_.empty() && records_.front().index <= keys_.front().index) drop_first(records_);
}

LogIndex Spool::ripe(Instant by) const {
  const Item* const newest = newest_by(records_, by);
  return newest != nullptr ? newest->index : LogIndex{};
}

Offer Spool::offer(LogIndex after, Instant ripe_by) const {
  Offer offer{.ripe = ripe(ripe_by), .newest = newest_};
  offer.follows = after < offer.ripe && record(after + 1) != nullptr;
  if (const Item* const newest = newest_by(keys_, ripe_by)) {
    offer.key = newest->index;
    offer.key_bytes = static_cast<std::uint32_t>(newest->bytes.size());
  } else if (!keys_.empty()) {
    offer.wait_ms = static_cast<std::uint32_t>(to_ms(keys_.front().at - ripe_by));
  }
  return offer;
}

const Spool::Item* Spool::find(const Items& items, LogIndex index) {
  const auto found = std::ranges::lower_bound(items, index, {}, &Item::index);
  return found != items.end() && found->index == index ? &*found : nullptr;
}

const Spool::Item* Spool::newest_by(const Items& items, Instant by) {
  const auto end = std::ranges::upper_bound(items, by, {}, &Item::at);
  return end != items.begin() ? &*std::prev(end) : nullptr;
}

void Spool::add(Items& items, Item item) {
  bytes_ += sizeof item + item.bytes.size();
  items.push_back(std::move(item));
}

void Spool::drop_first(Items& items) {
  bytes_ -= sizeof(Item) + items.front().bytes.size();
  items.pop_front();
}

}  // namespace tw::spectate
