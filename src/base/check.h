// Checks of our own invariants, kept in release builds. Never use one on data from a peer or a user.
#pragma once

namespace tw {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace tw

#define TW_CHECK(condition)                                   \
  (__builtin_expect(static_cast<bool>(condition), 1) ? void() \
                                                     : ::tw::check_failed(#condition, __FILE__, __LINE__))
