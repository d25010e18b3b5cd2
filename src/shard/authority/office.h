// The parts of an authority, for those that act on its behalf.
#pragma once

#include "recording/tape.h"
#include "shard/authority/publisher.h"
#include "shard/seat/committed_state.h"

namespace tw {

struct Office {
  Group& group;
  Referee& referee;
  Leader& leader;
  Sessions& sessions;
  Will& will;
  Publisher& publisher;
  CommittedState& state;
  recording::Tape* tape;  ///< Null unless the match is recorded.
};

}  // namespace tw
