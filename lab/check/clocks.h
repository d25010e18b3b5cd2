// When each tick was due at each epoch's authority, at the latest, going by its promptest frame.
#pragma once

#include "lab/check/facts.h"

namespace tw::check {

/// The promptest of an epoch's frames leaves this soon after its tick is due, unless the gate held them all.
inline constexpr Duration kClockSlack = 5ms;

class MatchClocks {
 public:
  explicit MatchClocks(const Facts& facts) : tick_rate_(facts.tick_rate()) {
    for (const Sight& frame : facts.provisional) {
      Clock& clock = clocks_[frame.epoch];
      clock.origin = std::min(clock.origin, frame.at - length_of(frame.tick));
      clock.oldest_head = std::min(clock.oldest_head, frame.tick);
      clock.newest_head = std::max(clock.newest_head, frame.tick);
      ++clock.frames;
    }
    for (auto& [epoch, clock] : clocks_) {
      for (const Sight& sight : facts.confirmed) {
        const Tick freed = sight.tick + facts.window();
        clock.ungated |= clock.oldest_head <= sight.tick && freed <= clock.newest_head &&
                         sight.at < clock.origin + length_of(freed);
      }
    }
  }

  /// Nothing if too few of the epoch's frames were seen.
  [[nodiscard]] std::optional<Instant> due(Epoch epoch, Tick tick) const {
    const auto found = clocks_.find(epoch);
    if (found == clocks_.end() || found->second.frames < kFramesToJudgeClock) return std::nullopt;
    return found->second.origin + length_of(tick);
  }

  /// Of an epoch that has a clock.
  [[nodiscard]] Tick newest_head(Epoch epoch) const { return clocks_.at(epoch).newest_head; }

  /// How much later than the truth `due` may be, for an epoch that has a clock.
  [[nodiscard]] Duration slack(Epoch epoch) const {
    return clocks_.at(epoch).ungated ? kClockSlack : kGatedSlack;
  }

 private:
  static constexpr Duration kGatedSlack = 50ms;
  static constexpr std::size_t kFramesToJudgeClock = 30;

  struct Clock {
    Instant origin = kNever;
    Tick oldest_head{UINT32_MAX};
    Tick newest_head;
    bool ungated = false;  ///< Some tick was confirmed before the head that needs it closed was due.
    std::size_t frames = 0;
  };

  [[nodiscard]] Duration length_of(Tick ticks) const { return Duration{1s} * ticks.value / tick_rate_; }

  std::uint32_t tick_rate_;
  std::map<Epoch, Clock> clocks_;
};

}  // namespace tw::check
