// POST /v1/matches/ID/spectator-tickets.
#pragma once

#include "api/call.h"

namespace tw::api {

inline constexpr std::uint64_t kSpectatorTicketsMax = 250;

Outcome spectator_tickets(const Call& call);

}  // namespace tw::api
