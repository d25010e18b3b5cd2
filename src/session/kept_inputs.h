// The inputs that clients send to a standby when the authority seems to be gone. If the standby takes
// over, the outage is played with them.
#pragma once

#include <vector>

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

struct KeptInputs {
  struct Arrived {
    Input input;
    Instant arrival;
  };

  Origin origin;                ///< Of the last message.
  up::Inputs acks;              ///< That message, without its run.
  std::vector<Arrived> inputs;  ///< From `acks.first_open` on, without a gap.

  /// Calls `visit(input, arrival)` for the inputs from `first` on, until one is missing or it returns false.
  void for_each_from(InputSeq first, const auto& visit) const {
    for (auto at = static_cast<std::size_t>(first - acks.first_open); at < inputs.size(); ++at) {
      if (!visit(inputs[at].input, inputs[at].arrival)) return;
    }
  }

  void keep(const Origin& from, const up::Inputs& message) {
    if (from.ticket < origin.ticket) return;
    if (from.connection != origin.connection || from.ticket != origin.ticket) *this = {};
    if (message.first_open < acks.first_open) return;
    const auto closed = std::min<std::size_t>(message.first_open - acks.first_open, inputs.size());
    inputs.erase(inputs.begin(), inputs.begin() + static_cast<std::ptrdiff_t>(closed));
    // Of the two copies that a client sends, the direct one is the better way back.
    if (from.path.direct() || !origin.path.direct() || from.arrival > origin.arrival + 50ms) origin = from;
    origin.connection = from.connection;
    acks = message;
    acks.run = {};
    for_each_input(message, [&](InputSeq seq, const Input& input) {
      if (seq - acks.first_open == std::ssize(inputs)) inputs.push_back({input, from.arrival});
      return true;
    });
  }
};

}  // namespace tw
