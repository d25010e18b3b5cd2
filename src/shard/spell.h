#pragma once

#include <algorithm>

#include "base/time.h"

namespace tw {

/// Times how long something has been so without a break.
class Spell {
 public:
  /// Notes whether it is so now, and returns for how long it has been: zero if it is not.
  Duration note(bool so, Instant now) {
    since_ = so ? std::min(since_, now) : kNever;
    return so ? now - since_ : Duration{};
  }

  [[nodiscard]] bool is_on() const { return since_ != kNever; }

 private:
  Instant since_ = kNever;
};

}  // namespace tw
