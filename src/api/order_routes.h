// POST /v1/matches/ID/fill, /kick, /replace, /reissue and /command.
#pragma once

#include "api/call.h"

namespace tw::api {

Outcome fill(const Call& call);
Outcome kick(const Call& call);
Outcome replace(const Call& call);
Outcome reissue(const Call& call);
Outcome command(const Call& call);

}  // namespace tw::api
