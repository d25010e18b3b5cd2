// What players are told of a match that is no more.
#pragma once

#include "mesh/match_spec.h"
#include "protocol/down.h"

namespace tw::control {

/// The news of a saved result, and which tickets may have it.
down::Closed closure_of(const MatchResult& result);

}  // namespace tw::control
