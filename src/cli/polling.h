// What the commands about one match have in common.
#pragma once

#include <functional>

#include "cli/target.h"

namespace tw::cli {

/// Throws if it is not one.
MatchId match_id(const std::string& text);

/// With `wait`, repeats the call while the match has not finished, and through an outage.
api::Answer call(const Target& target, bool wait, const std::function<api::Answer(api::Client&)>& attempt);

}  // namespace tw::cli
