#pragma once

#include <optional>

#include "base/time.h"

namespace tw::spectate {

/// Visits every entry of a std::map once a period, one entry a call, so that a pass can stop anywhere.
template <class Key>
class RoundRobin {
 public:
  static constexpr Duration kPeriod = 10ms;

  /// `visit(key, value)` returns whether to keep the entry. False if no visit was due.
  bool step(auto& map, Instant now, const auto& visit) {
    if (map.empty() || (!last_ && now < next_pass_)) return false;
    if (!last_) next_pass_ = now + kPeriod;
    const auto entry = last_ ? map.upper_bound(*last_) : map.begin();
    last_.reset();
    if (entry == map.end()) return true;
    last_ = entry->first;
    if (!visit(entry->first, entry->second)) map.erase(entry);
    return true;
  }

 private:
  std::optional<Key> last_;
  Instant next_pass_ = kLongAgo;
};

}  // namespace tw::spectate
