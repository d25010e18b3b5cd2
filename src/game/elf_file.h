// What is looked at, and what is changed, in a module's file before the dynamic loader sees it.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace tw {

/// Has the module bind to its own functions and data, whatever else the process has under their names, and
/// keeps other modules from binding to them. Returns what is wrong, if it is not a whole library for x86-64.
[[nodiscard]] std::optional<std::string> make_self_contained(ByteSpan content);

}  // namespace tw
