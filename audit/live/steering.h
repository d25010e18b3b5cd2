// What a backend does for one running match: it lets spectators in, and gives orders.
#pragma once

#include "audit/live/api.h"
#include "audit/live/table.h"

namespace audit {

// Fills the match's orders, until a stop is requested or the match takes no more.
void steer_match(Match& match, const Api& api, Desk& desk, const std::stop_token& stop);

// Once play is over, marks the connections whose tickets an order may have revoked.
void mark_revoked(Match& match);

}  // namespace audit
