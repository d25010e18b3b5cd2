#pragma once

#include <map>
#include <tuple>

#include "lab/report/experience.h"
#include "lab/report/story.h"

namespace tw::lab {

/// The frames that each relay's matches got in each second after each fault. Matches' counts add up.
struct Recovery {
  /// The fault's place among the strikes, the second after it, and the authority.
  using Key = std::tuple<std::size_t, std::int64_t, RelayNumber>;

  struct Service {
    std::uint64_t frames = 0;
    Duration player_time{};

    static Service of(const Experience& player, const Interval& interval);
    void operator+=(const Service& other) {
      *this = {frames + other.frames, player_time + other.player_time};
    }
  };

  std::map<Key, Service> seconds;

  /// The time that counts after a fault. It is empty while one that is to be undone still lasts.
  static Interval aftermath(const Strike& strike, const Circumstances& around);

  void add(const Experience& player, const Story& story, const Circumstances& circumstances);
  void operator+=(const Recovery& other);

  /// From the fault's end, or its start if it is for good, to the start of the last second that was short of
  /// frames, counting up to the next fault.
  [[nodiscard]] Duration time_after(std::size_t strike, const Circumstances& circumstances) const;
};

}  // namespace tw::lab
