#include "control/results/stand_ins.h"

namespace tw::control {
namespace {

constexpr std::size_t kSearchedPerRound = 8;

}  // namespace

bool StandIns::stays(RelayId relay) const {
  if (relay == context_.self) return !context_.draining;
  const MeshView& view = *watch_.view();
  return !watch_.is_lost(relay) && !view.of(*view.mesh->find(relay)).draining &&
         !context_.custody.absences().is_away(relay);
}

std::vector<RelayId> StandIns::staff_of(Slot slot) const {
  const Homes& homes = context_.homes;
  std::vector<RelayId> staff;
  for (const RelayId home : homes.of(slot)) {
    if (stays(home) && context_.disks.of(home) != Disks::State::kFailing) staff.push_back(home);
  }
  if (staff.size() >= homes.copies_needed()) return staff;
  for (const RelayId relay : homes.others_of(slot)) {
    const auto is_apart = [&](RelayId chosen) { return homes.are_apart(relay, chosen); };
    if (stays(relay) && context_.disks.has_room(relay) && std::ranges::all_of(staff, is_apart))
      staff.push_back(relay);
    if (staff.size() > homes.copies_needed()) break;  // One is spare.
  }
  return staff;
}

std::vector<RelayId> StandIns::of(Slot slot) const {
  if (!context_.custody.may_have_stand_ins(slot)) return {};
  std::vector<RelayId> staff = staff_of(slot);
  std::erase_if(staff, [&](RelayId relay) { return context_.homes.includes(slot, relay); });
  return staff;
}

std::vector<RelayId> StandIns::with_homes(Slot slot) const {
  const std::span<const RelayId> homes = context_.homes.of(slot);
  std::vector<RelayId> relays(homes.begin(), homes.end());
  std::ranges::copy(of(slot), std::back_inserter(relays));
  return relays;
}

std::vector<RelayId> StandIns::to_search(Slot slot, std::size_t round) const {
  if (!context_.custody.may_have_stand_ins(slot)) return {};
  const std::vector<RelayId> present = of(slot);
  std::vector<RelayId> others = context_.homes.others_of(slot);
  std::erase_if(others, [&](RelayId relay) {
    return watch_.is_lost(relay) || std::ranges::count(present, relay) != 0;
  });
  if (others.size() <= kSearchedPerRound) return others;
  const auto first = static_cast<std::ptrdiff_t>(round * kSearchedPerRound % others.size());
  std::rotate(others.begin(), others.begin() + first, others.end());
  others.resize(kSearchedPerRound);
  return others;
}

bool is_saved(const Homes& homes, Slot slot, std::span<const Holder> holders) {
  const auto cannot_deny = [&](RelayId home) {
    RelayId first = kNoRelay;
    for (const Holder& holder : holders) {
      if (holder.relay == home) return true;
      if (std::ranges::count(holder.in_place_of, home) == 0) continue;
      if (first == kNoRelay) first = holder.relay;
      if (homes.are_apart(first, holder.relay)) return true;
    }
    return false;
  };
  return std::cmp_greater_equal(std::ranges::count_if(homes.of(slot), cannot_deny), homes.copies_needed());
}

}  // namespace tw::control
