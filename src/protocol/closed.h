// How a relay tells a client that its match is no more.
#pragma once

#include <string>
#include <vector>

#include "base/wire.h"
#include "protocol/account.h"
#include "protocol/terms.h"

namespace tw::down {

/// The match is no more. While it lingers after saving, the authority repeats kSaved, and
/// keeps answering Inputs: a client should stay until it has the final frame and all its verdicts.
/// One that has joined hears kSaved only once it has acknowledged the whole match, or an EndMark.
struct Closed {
  enum class Why : std::uint8_t { kSaved, kPresumedLost, kNoSuchMatch, kLast = kNoSuchMatch };
  /// It is repeated no more often, since the outcome may be as large as many frames.
  static constexpr Duration kPeriod = 120ms;
  /// How long an authority may be silent before its last frames, and the events in them, are given up.
  static constexpr Duration kLastFrameWait = 2s;

  Why why = Why::kSaved;
  EndReason reason = EndReason::kFinished;  ///< This and the rest, if it was saved.
  Tick final_tick;
  std::string outcome;

  // The rest is never sent in this message. It is for a relay that has no seat to ask.
  std::vector<TicketNumber> revoked_tickets{};  ///< How many of each player's were taken back.
  bool tickets_in_doubt = false;                ///< More may have been, and the result does not say.
  Settlement settlement{};

  [[nodiscard]] bool revokes(PlayerIndex player, TicketNumber ticket) const {
    return player < revoked_tickets.size() && ticket < revoked_tickets[player];
  }

  /// A broken game's report holds other players' inputs, so it is for the backend alone.
  static Closed saved(EndReason reason, Tick final_tick, const std::string& outcome) {
    return {Why::kSaved, reason, final_tick, reason == EndReason::kGameFault ? "" : outcome};
  }

  void fields(auto& io) { io(why, reason, final_tick, outcome); }
};

}  // namespace tw::down
