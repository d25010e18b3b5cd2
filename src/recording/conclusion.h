// Finds a recording's end in its items, with no game and no earlier item.
#pragma once

#include <optional>

#include "recording/terms.h"

namespace tw::recording {

/// The position after the record that concludes the match, or 0 if the piece does not have it. Nothing if the
/// frame cannot be read.
std::optional<Position> end_in(ByteView frame);

}  // namespace tw::recording
