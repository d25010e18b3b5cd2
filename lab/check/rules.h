// The checks that follow the merging of a match's diaries. Each is in the file of its name.
#pragma once

#include "lab/check/facts.h"

namespace tw::check {

/// Replays the match, and compares confirmed views, game events and the outcome. Returns the newest
/// tick at which the replay is known to be the real match.
Tick check_confirmed(const Facts& facts, Notebook& notebook);

/// Works out which inputs each provisional view holds, up to that tick.
void check_provisional(const Facts& facts, Tick verified, Notebook& notebook);

/// Holds what spectators were shown to the replay up to that tick, to their audiences and to their delays.
void check_spectators(const Facts& facts, Tick verified, Notebook& notebook);

/// A client that closes as saved has had every verdict, and every event or a gap in its place.
void check_closing(const Facts& facts, Tick verified, Notebook& notebook);

/// Holds verdicts, and the lack of them, against the times at which inputs were delivered.
void check_window(const Facts& facts, Notebook& notebook);
/// Where those times are in doubt, against the times at which the verdicts came back.
void check_round_trips(const Facts& facts, Notebook& notebook);
/// The window for inputs that were open when the match changed hands.
void check_successions(const Facts& facts, Notebook& notebook);

/// No input of a player who keeps coming late is for a tick that it had seen.
void check_fairness(const Facts& facts, Notebook& notebook);

/// A result that is saved stays saved and stays the same, and play resumes in time.
void check_saving(const Facts& facts, Notebook& notebook);
void check_resuming(const Facts& facts, Notebook& notebook);

/// Whether two outcomes say the same, as JSON if they are JSON.
bool same_outcome(const std::string& one, const std::string& other);

}  // namespace tw::check
