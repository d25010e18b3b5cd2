// What commands print, and how they fail on a file.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <string>
#include <system_error>

#include "api/json.h"

namespace tw::cli {

[[noreturn]] inline void fail_with_errno(const std::string& subject) {
  throw std::system_error(errno, std::generic_category(), subject);
}

inline void print_json(const api::Json& value) {
  fmt::print("{}\n", api::to_text(value, 2));
}

/// Tickets or endings that never reached their file are a failure.
inline void flush_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) fail_with_errno("cannot write the output");
}

}  // namespace tw::cli
