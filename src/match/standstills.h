#pragma once

#include <algorithm>
#include <vector>

#include "match/clock.h"

namespace tw {

/// The recent times at which a match's clock stood. An input may be judged several of them after it arrived.
class Standstills {
 public:
  /// The clock has slipped by `length`, so that the tick at which it stood is due at `ended`.
  void note(Duration length, Instant ended) {
    if (!recent_.empty() && recent_.back().ended + length == ended) {
      recent_.back() = {recent_.back().length + length, ended};
      return;
    }
    if (recent_.size() == kKeptMax) recent_.erase(recent_.begin());
    recent_.push_back({length, ended});
  }

  /// When the clock as it is now shows what it did `at` that instant.
  [[nodiscard]] Instant shift(Instant at) const {
    if (recent_.empty() || at >= recent_.back().ended) return at;
    for (const auto& [length, ended] : recent_) {
      if (at < ended) at = std::min(at + length, ended);
    }
    return at;
  }

 private:
  /// Each was at another tick, so every window that was open before so many has ended.
  static constexpr std::size_t kKeptMax = 128;

  struct Standstill {
    Duration length;
    Instant ended;
  };

  std::vector<Standstill> recent_;
};

}  // namespace tw
