// What is looked at, and what is changed, in a module's file before the dynamic loader sees it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace tw {

/// What a module takes from the process. Offsets are from the address at which it is loaded.
struct Imports {
  struct Function {
    std::string name;
    std::uint64_t offset = 0;  ///< Of the pointer through which the module calls it.
  };

  std::vector<std::string> libraries;
  std::vector<Function> functions;
  std::uint64_t locked_from = 0;  ///< The part that the loader makes read-only once it has filled it in.
  std::uint64_t locked_until = 0;
};

/// Has the module bind to its own functions and data, whatever else the process has under their names, and
/// keeps other modules from binding to them. Returns what is wrong, if it is not a whole library for x86-64.
[[nodiscard]] std::optional<std::string> make_self_contained(ByteSpan content, Imports& imports);

}  // namespace tw
