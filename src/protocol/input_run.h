#pragma once

#include "protocol/input_coding.h"
#include "protocol/up.h"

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

}  // namespace tw
