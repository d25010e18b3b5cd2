#include "control/results/disks.h"

namespace tw::control {

bool Disks::hear(RelayId relay, State state) {
  if (of(relay) == state) return false;
  if (state == State::kWell) {
    unwell_.erase(relay);
  } else {
    unwell_[relay] = state;
  }
  blocked_.reset();
  return true;
}

Disks::State Disks::of(RelayId relay) const {
  const auto found = unwell_.find(relay);
  return found != unwell_.end() ? found->second : State::kWell;
}

RelayId Disks::blocking(const Homes& homes) {
  if (blocked_) return *blocked_;
  blocked_ = kNoRelay;
  const auto takes = [&](RelayId home) { return has_room(home); };
  if (unwell_.size() + homes.copies_needed() <= homes.of(Slot{0}).size()) return kNoRelay;
  for (Slot slot = 0; slot < kSlotCount && *blocked_ == kNoRelay; ++slot) {
    const std::span<const RelayId> its = homes.of(slot);
    if (static_cast<std::size_t>(std::ranges::count_if(its, takes)) < homes.copies_needed())
      blocked_ = *std::ranges::find_if_not(its, takes);
  }
  return *blocked_;
}

}  // namespace tw::control
