// The inputs that reach a seat which cannot judge them, as when the authority seems to be gone. If the seat
// takes over, they have arrived, and the outage is played with them.
#pragma once

#include <algorithm>
#include <vector>

#include "match/referee.h"
#include "protocol/input_coding.h"
#include "protocol/up.h"
#include "session/path.h"

namespace tw {

/// Calls `visit(seq, input)` for each input in a message, until it returns false or one is malformed.
void for_each_input(const up::Inputs& message, const auto& visit) {
  Input input;
  Reader reader(message.run);
  for (std::uint32_t offset = message.skipped; offset < kOpenInputsMax && !reader.empty(); ++offset) {
    read_input(reader, input);
    if (!reader.ok() || !visit(message.first_open + offset, input)) return;
  }
}

/// One player's.
struct KeptInputs {
  Origin origin;    ///< Of the last message.
  up::Inputs acks;  ///< That message, without its run.
  /// In order, from `acks.first_open` on. There may be gaps, since a client leaves out what the authority has
  /// heard.
  std::vector<Referee::Offer> inputs;

  void keep(const Origin& from, const up::Inputs& message) {
    if (from.ticket < origin.ticket) return;
    if (from.ticket == origin.ticket && message.first_open < acks.first_open) return;
    if (from.connection != origin.connection || from.ticket != origin.ticket) *this = {};
    inputs.erase(inputs.begin(),
                 std::ranges::lower_bound(inputs, message.first_open, {}, &Referee::Offer::seq));
    // Of the two copies that a client sends, the direct one is the better way back.
    if (from.path.direct() || !origin.path.direct() || from.arrival > origin.arrival + 50ms) origin = from;
    origin.connection = from.connection;
    acks = message;
    acks.run = {};
    for_each_input(message, [&](InputSeq seq, const Input& input) {
      const auto place = std::ranges::lower_bound(inputs, seq, {}, &Referee::Offer::seq);
      if (place == inputs.end() || place->seq != seq)
        inputs.insert(place, {from.player, from.ticket, from.connection, seq, input, from.arrival});
      return true;
    });
  }
};

}  // namespace tw
