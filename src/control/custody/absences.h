// Which relays have drained and left their duties as homes to stand-ins.
//
// Each relay's state is a count that only it raises, so any copy may be passed on, and the highest is right.
#pragma once

#include <algorithm>
#include <map>

#include "base/ids.h"

namespace tw {

struct Absences {
  using Count = std::uint32_t;

  /// A count goes round these.
  enum class State : std::uint8_t {
    kPresent,
    kAway,       ///< It denies no result, so others may take one in its name.
    kReturning,  ///< It runs again, and has yet to ask every relay what it took.
  };
  static constexpr Count kStates = 3;

  struct Entry {
    RelayId relay{};
    Count count = 0;

    void fields(auto& io) { io(relay, count); }
  };

  std::map<RelayId, Count> counts;  ///< Without those that are 0.

  [[nodiscard]] Count count_of(RelayId relay) const {
    const auto found = counts.find(relay);
    return found != counts.end() ? found->second : 0;
  }
  [[nodiscard]] State of(RelayId relay) const { return static_cast<State>(count_of(relay) % kStates); }
  [[nodiscard]] bool is_away(RelayId relay) const { return of(relay) == State::kAway; }
  [[nodiscard]] bool is_present(RelayId relay) const { return of(relay) == State::kPresent; }
  /// Whether a saved result may be on stand-ins alone.
  [[nodiscard]] bool any() const {
    return !std::ranges::all_of(counts, [&](const auto& entry) { return is_present(entry.first); });
  }

  void advance(RelayId self, State state) {
    while (of(self) != state) ++counts[self];
  }

  bool operator==(const Absences&) const = default;
};

}  // namespace tw
