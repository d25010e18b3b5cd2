// What a token that is limited to some games may know of, and do to, a match.
#pragma once

#include "api/routes.h"

namespace tw::api {

/// Asks which game the match is of before it asks `question`. Another game's match does not exist for the
/// bearer. `note` is told whether it was let through, unless the game could not be learned.
Question within_games(const Bearer& bearer, const MatchId& match, Question question,
                      std::function<void(bool allowed, const Context&)> note);

}  // namespace tw::api
