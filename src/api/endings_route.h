// GET /v1/endings: the feed of how matches ended.
#pragma once

#include "api/call.h"

namespace tw::api {

Outcome read_endings(const Call& call);

}  // namespace tw::api
