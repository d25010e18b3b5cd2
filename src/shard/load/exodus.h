// How fast a shard's matches may flee from its full link.
#pragma once

#include <algorithm>

#include "group/timing.h"

namespace tw {

/// A full link loses datagrams as a bad line does, but thinning cures it, and so does each match that leaves.
/// If all left at once they would fill their heirs' links instead. But the last has been stalled for a while
/// when the first goes, and must still resume within the second.
class Exodus {
 public:
  enum class Link : std::uint8_t { kNotFlooded, kFlooded, kDrained };

  void review(Link link, std::size_t matches, Duration period) {
    rationed_ = link != Link::kNotFlooded;
    const double leaving = link == Link::kDrained ? kFew : std::max(static_cast<double>(matches), kFew);
    const double more = leaving * to_seconds(period) / to_seconds(timing::kAnswerMax);
    places_ = std::min(places_ + more, kFew + more);
  }

  /// Whether one more may go.
  [[nodiscard]] bool take_place() {
    if (!rationed_) return true;
    if (places_ < 1) return false;
    --places_;
    return true;
  }

 private:
  static constexpr double kFew = 2;

  bool rationed_ = false;
  double places_ = kFew;
};

}  // namespace tw
