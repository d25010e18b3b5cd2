// The Scene that brings a player the final state when no frame can.
#pragma once

#include "protocol/down.h"

namespace tw::down {

/// A Scene has no field for an epoch, and a datagram of its own could be lost. But a player's has no events
/// either, so an empty batch says it, where no earlier client looks.
inline Scene with_epoch(Scene scene, Epoch epoch) {
  scene.events = EventBatch{EventNumber{epoch.value}, EventNumber{epoch.value}};
  return scene;
}

/// 0 from a relay of 0.7 or earlier.
inline Epoch epoch_of(const Scene& scene) {
  return Epoch{scene.events ? scene.events->begin.value : 0};
}

}  // namespace tw::down
