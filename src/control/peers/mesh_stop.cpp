#include "control/peers/mesh_stop.h"

namespace tw::control {

void MeshStop::beat(bool ready) {
  const MeshView& view = *watch_.view();
  std::vector<const Relay*> others;
  for (const Relay& relay : view.mesh->listed()) {
    if (relay.id != context_.self && holds_results(*view.mesh, relay.id)) others.push_back(&relay);
  }
  const auto leaves = [&](const Relay* relay) {
    return view.of(*relay).draining || watch_.started_alone() ||
           (watch_.is_lost(relay->id) && context_.custody.absences().is_away(relay->id));
  };
  verdict_ = Verdict::kNone;
  is_witness_ = strands_joined_ = false;
  if (!ready || !holds_results(*view.mesh, context_.self) || !std::ranges::all_of(others, leaves)) {
    asked_at_ = kNever;
    return;
  }
  if (asked_at_ == kNever) watch_.tell_all();
  asked_at_ = std::min(asked_at_, context_.now);
  const bool patient = context_.now < asked_at_ + kDrainGrace;
  strands_joined_ = std::ranges::any_of(view.mesh->joined(), [&](const Relay& relay) {
    return view.of(relay).load.leading + view.of(relay).load.standing_by > 0;
  });
  bool certain = !strands_joined_;
  // Their own signal may be on its way, and then we stay for their results.
  bool awaited = strands_joined_ && patient;
  for (const Relay* relay : others) {
    const bool ended = view.of(*relay).drain_end != DrainEnd::kNone;
    is_witness_ |= patient && !ended;
    if (watch_.alive_at(relay->id) > asked_at_) continue;
    certain = false;
    if (!patient || (ended && watch_.is_lost(relay->id))) continue;
    awaited = true;
    watch_.check(relay->id);
  }
  verdict_ = certain ? Verdict::kCertain : Verdict::kUnsure;
  if (awaited) verdict_ = Verdict::kAsking;
}

}  // namespace tw::control
