// A shard that is stuck in a call into a game is not dead: the call will be ended soon. Another thread tells
// the shard's peers so, and they go on supporting it. Support of any length is safe, so a word that is late,
// repeated or untrue costs only time.
#pragma once

#include "exchange/exchange.h"

namespace tw {

/// Touches nothing of the shard's, so any thread may call it. `seed` is fresh.
void vouch_for(const Company& company, const Secret& seed, Outlet& outlet, Instant now);

}  // namespace tw
