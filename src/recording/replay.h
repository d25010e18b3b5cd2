// Plays a recording again. Memory does not grow with its length.
#pragma once

#include "recording/file_reader.h"
#include "recording/last_calls.h"

namespace tw::recording {

struct Replayed {
  std::uint64_t hashes = 0;  ///< That were compared.
  MatchResult result;
  Position length = 1;   ///< In items, up to and with the conclusion.
  LastCalls last_calls;  ///< Only if it ended in a fault of the game.
};

/// Steps the game through the rest of the file. Throws ReplayError unless every state has the hash that the
/// authority logged, and the match ends in the saved result.
Replayed replay(FileReader& file, const Game& game);

}  // namespace tw::recording
