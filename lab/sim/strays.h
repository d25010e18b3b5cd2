// The inputs that a careless player has stamped ahead of the ticks that it was given.
#pragma once

#include <map>

#include "base/ids.h"
#include "tidewater/client.h"

namespace tw::sim {

/// A successor accepts stamps of up to 52 ticks past its log, and verdicts come in order. So in a slow game
/// one such input keeps its player waiting for over a second, while the match plays.
class Strays {
 public:
  void add(InputSeq seq, Tick stamp) { stamps_[seq.value] = stamp.value; }

  /// Takes every event. True for a frame that is short of the stamp of such an input, if the authority has
  /// heard that input and every earlier one has its verdict.
  bool hold_up_verdicts(const tw_event& event) {
    if (event.kind == TW_EVENT_JOINED) {
      stamps_.clear();
      first_open_ = heard_end_ = event.joined.next_seq;
    }
    if (event.kind == TW_EVENT_LEAD) heard_end_ = event.lead.seq + 1;
    if (event.kind == TW_EVENT_VERDICT) first_open_ = event.verdict.seq + 1;
    if (event.kind != TW_EVENT_FRAME || heard_end_ <= first_open_) return false;
    const auto stray = stamps_.find(first_open_);
    return stray != stamps_.end() && event.frame.head < stray->second;
  }

 private:
  std::map<std::uint32_t, std::uint32_t> stamps_;  ///< By seq.
  std::uint32_t first_open_ = 0;
  std::uint32_t heard_end_ = 0;
};

}  // namespace tw::sim
