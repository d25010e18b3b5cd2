#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace tw {

void check_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "tidewater: broken invariant at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace tw
