// Why a client or a spectator has closed, as the game is told.
#pragma once

#include "protocol/down.h"
#include "tidewater/client.h"

namespace tw::client {

tw_close_cause cause_of(const down::Closed& ending);

/// `ending` is read only if the cause is TW_CLOSE_SAVED, and must then outlive the event. `shown` is the
/// newest confirmed state that the game was given.
tw_closed closure(tw_close_cause cause, const down::Closed* ending, std::optional<Tick> shown);

}  // namespace tw::client
