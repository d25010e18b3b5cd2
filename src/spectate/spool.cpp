#include "spectate/spool.h"

namespace tw::spectate {
namespace {

/// A newcomer replays from the last key, so keys are frequent unless that would make a long spool large.
constexpr Duration kKeyPeriodMin = 2s;
constexpr int kKeysPerSpan = 16;
/// How far behind a relay may fall and still go on without a new key.
constexpr Duration kSlack = 5s;
/// Time for the relay that has fetched a key to catch up from it.
constexpr Duration kKeptAfterFetch = 10s;

/// Once the game has broken, a seat counts as fit whatever its state, since it needs none any more.
bool is_sound(const Replica& replica) {
  return replica.fit && !replica.ledger.cut_short();
}

}  // namespace

void Spool::follow(const SeatView& seat, Duration span, Instant now) {
  if (is_sound(seat.replica)) {
    events_.follow(seat.replica.ledger, now);
  } else {
    events_ = {};
  }
  if (keys_.empty() || newest_ < seat.log.base()) {
    if (seat.replayed < seat.log.base() || !add_key(seat, now)) return;
    resumed_ = newest_ = seat.replayed;
  }
  while (newest_ < seat.log.committed()) {
    const Record record = seat.log.record(++newest_);
    const ByteView payload = record.kind == Record::Kind::kPlay ? record.payload : ByteView{};
    add(records_, {newest_, now, {payload.begin(), payload.end()}});
  }
  concluded_ = concluded_ || (seat.replica.ledger.outcome() && seat.replayed <= newest_);
  if (now - keys_.back().at >= std::max(kKeyPeriodMin, span / kKeysPerSpan) &&
      seat.replayed > keys_.back().index)
    add_key(seat, now);
}

bool Spool::add_key(const SeatView& seat, Instant now) {
  if (!is_sound(seat.replica) || !seat.replica.state.state()) return false;
  Bytes key = Key::pack(seat.spec, seat.replica, events_.for_key());
  if (key.size() > kKeyBytesMax) return false;
  add(keys_, {seat.replayed, now, std::move(key), kLongAgo, events_.lacking_until()});
  return true;
}

void Spool::trim(Duration span, bool has_room, Instant now) {
  const Duration kept = has_room ? std::chrono::seconds{watch::kDelaySecondsMax} : span;
  const auto is_surplus = [&](std::size_t place) {
    if (now < keys_[place].fetched + kKeptAfterFetch) return false;
    const Duration next_age = now - keys_[place + 1].at;
    if (next_age >= kept + kSlack) return true;
    // The older they are, the fewer. One that follows a hole is the only way past it.
    return place > 0 && keys_[place + 1].at - keys_[place - 1].at <= next_age / kKeysPerSpan &&
           record(keys_[place].index) != nullptr;
  };
  // One at a time, so that a spool gives up no more than there is need for.
  for (std::size_t place = 0; place + 1 < keys_.size(); ++place) {
    if (!is_surplus(place)) continue;
    drop(keys_, place);
    break;
  }
  while (!records_.empty() && records_.front().index <= keys_.front().index) drop(records_, 0);
}

const Spool::Item* Spool::fetch_key(LogIndex index, Instant ripe_by, Instant now) {
  const auto key = std::ranges::find(keys_, index, &Item::index);
  if (key == keys_.end() || key->at > ripe_by) return nullptr;
  key->fetched = now;
  return &*key;
}

LogIndex Spool::ripe(Instant by) const {
  const Item* const newest = newest_by(records_, by);
  return newest != nullptr ? newest->index : LogIndex{};
}

Offer Spool::offer(LogIndex after, Instant ripe_by) const {
  Offer offer{.concluded = concluded_,
              .unbroken = keys_.empty() ? newest_ : std::max(resumed_, keys_.front().index),
              .ripe = ripe(ripe_by),
              .newest = newest_};
  offer.follows = after < offer.ripe && record(after + 1) != nullptr;
  if (const Item* key = newest_by(keys_, ripe_by)) {
    // The spectators of a relay that begins to show the match may come from another, and be owed events.
    if (after == LogIndex{}) {
      const Instant since = ripe_by - RecentEvents::kOwedFor;
      key = key_with_events(*key, since);
      offer.lacks_events = key->events_since > since;
    }
    offer.key = key->index;
    offer.key_bytes = static_cast<std::uint32_t>(key->bytes.size());
  } else if (!keys_.empty()) {
    offer.wait_ms = static_cast<std::uint32_t>(to_ms(keys_.front().at - ripe_by));
  }
  return offer;
}

const Spool::Item* Spool::key_with_events(const Item& newest, Instant since) const {
  auto key = std::ranges::lower_bound(keys_, newest.index, {}, &Item::index);
  while (key->events_since > since && key != keys_.begin() && std::prev(key)->index >= resumed_) --key;
  return &*key;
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

void Spool::drop(Items& items, std::size_t place) {
  bytes_ -= sizeof(Item) + items[place].bytes.size();
  items.erase(items.begin() + static_cast<std::ptrdiff_t>(place));
}

}  // namespace tw::spectate
