// Makes again the calls in which a game broke. They are no part of its match's history.
#pragma once

#include "match/ledger.h"

namespace tw::recording {

/// What the authority had when it concluded the match.
struct LastCalls {
  Ledger ledger;  ///< With all that the end withdrew.
  Bytes state;    ///< At its seal. Empty if the game has left it unlike its hash.
};

struct Fault {
  Tick tick;
  std::string cause;
};

/// Steps up to the tick after `final_tick`, and asks each state what a relay would.
/// Nothing if no call fails.
std::optional<Fault> find_fault(const Game& game, const GameSetup& setup, LastCalls last, Tick final_tick);

}  // namespace tw::recording
