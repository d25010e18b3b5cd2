#include "base/check.h"

#include <fmt/format.h>

#include <cstdlib>

namespace tw {

void check_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "tidewater: broken invariant at {}:{}: {}\n", file, line, condition);
  std::abort();
}

}  // namespace tw
