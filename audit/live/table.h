// The four players of one match, who play, crash, come back and leave.
#pragma once

#include <stop_token>

#include "audit/live/network.h"

namespace audit {

// Plays until every client has closed or a stop is requested. Fills the match's nodes and connections.
void play_match(Match& match, const std::vector<std::string>& tickets, const Network& network,
                const std::stop_token& stop);

}  // namespace audit
