// What players are told of a match that is no more.
#pragma once

#include "protocol/closed.h"
#include "spec/match_spec.h"

namespace tw::control {

/// The news of a saved result, and which tickets may have it.
down::Closed closure_of(const MatchResult& result);

}  // namespace tw::control
