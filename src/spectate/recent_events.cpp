#include "spectate/recent_events.h"

#include "match/event_batches.h"

namespace tw::spectate {
namespace {

/// A larger key would be long in coming over a lossy trunk. Beyond this, an older key is replayed.
constexpr std::size_t kWireBytesMax = 256 << 10;

}  // namespace

void RecentEvents::follow(const Ledger& ledger, Instant now) {
  is_crowded_ = std::ssize(ledger.events()) >= Ledger::kEventsKeptForAll;
  if (next_ < ledger.oldest_event() || next_ > ledger.next_event()) {
    copies_.clear();
    wire_bytes_ = 0;
    next_ = ledger.oldest_event();
    dropped_at_ = is_crowded_ ? now : kLongAgo;
  }
  for (const Ledger::Event& one : ledger.events().last(ledger.next_event() - next_)) {
    copies_.push_back({one, now});
    wire_bytes_ += wire_bytes(one.event);
  }
  next_ = ledger.next_event();
  trim(kWireBytesMax, now);
}

void RecentEvents::trim(std::size_t wire_bytes_max, Instant now) {
  while (!copies_.empty() && (wire_bytes_ > wire_bytes_max || copies_.front().at < now - kOwedFor)) {
    dropped_at_ = std::max(dropped_at_, copies_.front().at);
    wire_bytes_ -= wire_bytes(copies_.front().event.event);
    copies_.pop_front();
  }
}

std::vector<Ledger::Event> RecentEvents::for_key() const {
  std::vector<Ledger::Event> events;
  for (std::int64_t place = 0; is_crowded_ && place < std::ssize(copies_) - Ledger::kEventsKeptForAll;
       ++place)
    events.push_back(copies_[place].event);
  return events;
}

}  // namespace tw::spectate
