// The lab's requests to the API, and its reading of the answers. docs/api.md describes both.
#pragma once

#include "api/client.h"
#include "lab/report/match_record.h"

namespace tw::lab {

/// Whether the game ends a match at its length by itself. Otherwise the lab does, through the API.
bool ends_by_itself(const Scenario& scenario);

GameSetup setup_for(const Scenario& scenario, const Lineup& lineup);
/// The relay beside the players, or for a match that is to be away the next of its site.
std::optional<RelayNumber> preferred_by(const Scenario& scenario, const Lineup& lineup);
api::Json creation_request(const Scenario& scenario, const MatchRecord& record);

std::vector<RelayNumber> seats_in(const Scenario& scenario, const api::Json& reply);
history::ResultAnswer read_result_answer(const api::Answer& answer, Instant asked);

}  // namespace tw::lab
