#include "shard/seat/checkpoint_fetch.h"

namespace tw {
namespace {

using checkpoint::Part;

/// With the time that a checkpoint takes to come, a first heir's is about half a second old at most. When a
/// relay dies, its heirs catch up one after another, so their players wait for the sum.
constexpr Duration kFirstHeirWait = 400ms;
constexpr Duration kOtherWait = 2s;
/// From the first request.
constexpr Duration kFirstHeirPatience = 600ms;
constexpr Duration kOtherPatience = 2s;
/// Beyond a round trip. The authority answers at its next tick, or a few later if it has many to answer.
constexpr Duration kRepeatAfter = 60ms;

}  // namespace

std::optional<checkpoint::Ask> CheckpointFetch::ask(LogIndex held, bool hurries, Duration round_trip,
                                                    Instant now) {
  const bool due = now - since_ >= (hurries ? kFirstHeirWait : kOtherWait);
  if (!due || is_whole() || now < active_at_ + round_trip + kRepeatAfter) return std::nullopt;
  active_at_ = now;
  first_asked_ = std::min(first_asked_, now);
  return is_discarded_ ? checkpoint::Ask{held} : checkpoint::Ask{held, name_.index, frame_.receipt()};
}

bool CheckpointFetch::is_overdue(bool first_heir, Instant now) const {
  return now - first_asked_ > (first_heir ? kFirstHeirPatience : kOtherPatience);
}

void CheckpointFetch::receive(const Part& part, LogIndex held, Instant now) {
  const bool usable = part.name.index > held && (part.name.base == LogIndex{} || part.name.base == held);
  if (!usable || (!is_discarded_ && part.name < name_)) return;
  if (is_discarded_ || part.name != name_) frame_ = {};
  is_discarded_ = false;
  name_ = part.name;
  if (frame_.add(part.part)) active_at_ = now;
}

}  // namespace tw
