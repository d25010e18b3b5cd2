// The states that this relay's standbys have lately disagreed about. They are only in memory.
#pragma once

#include <deque>

#include "control/peers/inspection.h"

namespace tw::control {

class Divergences {
 public:
  /// Beyond either, the oldest are forgotten.
  static constexpr std::size_t kMatchesMax = 256;
  static constexpr std::size_t kBytesMax = 4 * std::size_t{TW_STATE_BYTES_MAX};

  /// A match's first is kept, so that the pages of a download belong together.
  void add(report::Divergence divergence);
  [[nodiscard]] std::optional<StatesPage> page(const MatchId& match, std::size_t offset) const;

 private:
  std::deque<report::Divergence> kept_;
  std::size_t bytes_ = 0;
};

}  // namespace tw::control
