// Replies about matches, as docs/api.md spells them.
#pragma once

#include "api/creation.h"
#include "api/json.h"

namespace tw::api {

/// The part of a creation's reply that is known before the mesh is asked.
Json echo_json(const Creation& creation);
Json created_json(const reply::Created& created, const Json& echo);
Json live_json(const reply::Live& live);
std::string_view name_of(EndReason reason);
Json result_json(const MatchResult& result);

}  // namespace tw::api
