// Says in a few sentences who lagged in a match, and whose doing that was. No sentence holds a user's text.
#pragma once

#include "api/json.h"
#include "exchange/exchange.h"
#include "mesh/mesh.h"

namespace tw::api {

Json explanation_json(const MatchResult& result, const Mesh& mesh);
Json explanation_json(const report::Details::Live& live, const Mesh& mesh);

}  // namespace tw::api
