#include "lab/report/recovery.h"

namespace tw::lab {
namespace {

constexpr double kFramesShareMin = 57.0 / 60;
/// Over less than this, one frame more or less would decide.
constexpr Duration kPlayerTimeMin = 1s;

}  // namespace

Recovery::Service Recovery::Service::of(const Experience& player, const Interval& interval) {
  const auto frames_before = [&](Instant at) { return std::ranges::lower_bound(player.frames, at); };
  return {static_cast<std::uint64_t>(frames_before(interval.until) - frames_before(interval.from)),
          interval.length()};
}

Interval Recovery::aftermath(const Strike& strike, const Circumstances& around) {
  Interval after{strike.fault->length ? strike.until : strike.from, around.timed.until};
  for (const Strike& other : around.strikes) {
    if (other.from > after.from) after.until = std::min(after.until, other.from);
  }
  return after;
}

void Recovery::add(const Experience& player, const Story& story, const Circumstances& circumstances) {
  for (std::size_t strike = 0; strike < circumstances.strikes.size(); ++strike) {
    const Interval after = aftermath(circumstances.strikes[strike], circumstances);
    const Interval played = after.within(player.in_match);
    if (played.length() == 0s) continue;
    for (std::int64_t nth = (played.from - after.from) / 1s; after.from + nth * 1s < played.until; ++nth) {
      const Interval second = played.within({after.from + nth * 1s, after.from + (nth + 1) * 1s});
      const RelayNumber authority = story.seating_at(second.from + second.length() / 2).authority;
      seconds[{strike, nth, authority}] += Service::of(player, second);
    }
  }
}

void Recovery::operator+=(const Recovery& other) {
  for (const auto& [key, service] : other.seconds) seconds[key] += service;
}

Duration Recovery::time_after(std::size_t strike, const Circumstances& circumstances) const {
  const double rate_min = kFramesShareMin * std::min(circumstances.tick_rate, 60U);
  const std::int64_t whole_seconds = aftermath(circumstances.strikes[strike], circumstances).length() / 1s;
  const auto end = seconds.lower_bound({strike, whole_seconds, 0});
  Duration last{};
  for (auto next = seconds.lower_bound({strike, 0, 0}); next != end; ++next) {
    const auto& [frames, player_time] = next->second;
    if (player_time >= kPlayerTimeMin && static_cast<double>(frames) < rate_min * to_seconds(player_time))
      last = std::get<1>(next->first) * 1s;
  }
  return last;
}

}  // namespace tw::lab
