// Replies about the relay itself, as docs/api.md spells them.
#pragma once

#include "api/context.h"
#include "api/json.h"
#include "control/requests.h"

namespace tw::api {

bool is_entry(RelayId relay, const Mesh& mesh);

Json status_json(const reply::Status& status, const Context& context);
/// Written straight to text: a busy relay's feed is the API's largest and most frequent reply.
std::string feed_text(const reply::Feed& feed, const Context& context);
Json inspection_json(RelayId relay, const Inspection& inspection, const Mesh& mesh);
Json states_json(const StatesPage& states);

}  // namespace tw::api
