#include "control/peers/mesh_stop.h"

namespace tw::control {

void MeshStop::beat(bool ready) {
  const MeshView& view = *watch_.view();
  std::vector<const Relay*> others;
  for (const Relay& relay : view.mesh->listed()) {
    if (relay.id != context_.self && holds_results(*view.mesh, relay.id)) others.push_back(&relay);
  }
  const auto leaves = [&](const Relay* relay) {
    return view.of(*relay).draining ||
           (watch_.is_lost(relay->id) && context_.custody.absences().is_away(relay->id));
  };
  verdict_ = Verdict::kNone;
  is_witness_ = false;
  if (!ready || !holds_results(*view.mesh, context_.self) || !std::ranges::all_of(others, leaves)) {
    asked_at_ = kNever;
    return;
  }
  if (asked_at_ == kNever) watch_.tell_all();
  asked_at_ = std::min(asked_at_, context_.now);
  const bool patient = context_.now < asked_at_ + kDrainGrace;
  bool all_answered = true;
  bool awaited = false;
  for (const Relay* relay : others) {
    const bool ended = view.of(*relay).drained;
    is_witness_ |= patient && !ended;
    if (watch_.alive_at(relay->id) > asked_at_) continue;
    all_answered = false;
    if (!patient || (ended && watch_.is_lost(relay->id))) continue;
    awaited = true;
    watch_.check(relay->id);
  }
  if (!awaited) verdict_ = all_answered ? Verdict::kCertain : Verdict::kUnsure;
}

}  // namespace tw::control
