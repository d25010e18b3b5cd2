// Who does the work of a slot's homes once drains have left it too few. Any relay may, and the choice goes by
// who seems to be up, so two relays may choose differently. That can delay an answer, but not change it: see
// is_saved().
#pragma once

#include "control/peers/watch.h"

namespace tw::control {

class StandIns {
 public:
  StandIns(const Context& context, const Watch& watch) : context_(context), watch_(watch) {}

  /// It is up, and not draining.
  [[nodiscard]] bool stays(RelayId relay) const;
  /// The homes that stay and can write. If those are too few to save a result, stand-ins on other sites
  /// follow.
  [[nodiscard]] std::vector<RelayId> staff_of(Slot slot) const;
  /// The stand-ins among those, if a home has left them its duties.
  [[nodiscard]] std::vector<RelayId> of(Slot slot) const;
  /// All the homes, and then those.
  [[nodiscard]] std::vector<RelayId> with_homes(Slot slot) const;
  /// A few of the relays that may have stood in at some time. Each round of a search gets the next few.
  [[nodiscard]] std::vector<RelayId> to_search(Slot slot, std::size_t round) const;

 private:
  const Context& context_;
  const Watch& watch_;
};

/// A relay that has a result on its disk.
struct Holder {
  RelayId relay{};
  std::span<const RelayId> in_place_of;  ///< As in Kept.
};

/// Whether two homes can no longer deny the result. A home cannot if it holds it, or if relays of two sites
/// took it while that home was away: it then denies nothing until it has compared with them.
[[nodiscard]] bool is_saved(const Homes& homes, Slot slot, std::span<const Holder> holders);

}  // namespace tw::control
