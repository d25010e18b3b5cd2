// POST /v1/matches/ID/kick, /replace, /reissue and /command.
#pragma once

#include "api/call.h"

namespace tw::api {

inline constexpr Error kNoSuchPlayer{404, "no_such_player"};
inline constexpr Error kMatchOver{409, "match_over"};
inline constexpr Error kOrderIdReused{409, "order_id_reused"};
inline constexpr Error kLimitReached{409, "limit_reached"};
inline constexpr Error kOutcomeUnknown{504, "outcome_unknown"};

Outcome kick(const Call& call);
Outcome replace(const Call& call);
Outcome reissue(const Call& call);
Outcome command(const Call& call);

}  // namespace tw::api
