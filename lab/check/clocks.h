// When each tick was due at each epoch's authority.
#pragma once

#include "lab/check/facts.h"

namespace tw::check {

/// A frame that is not held leaves this soon after its tick is due, and a delivery is noted this soon.
inline constexpr Duration kClockSlack = 5ms;

/// Whether what was delivered then may have been lost. An authority's failure costs its successor nothing.
bool troubled(const Facts& facts, Instant at);

class MatchClocks {
 public:
  explicit MatchClocks(const Facts& facts);

  /// Whether enough of the epoch's frames were seen to judge by.
  [[nodiscard]] bool knows(Epoch epoch) const;
  /// The tick was due no sooner. That is read off the epoch's promptest frame. But the gate may have held
  /// every frame, for any time, and then it is read off the inputs that came before their ticks were due.
  /// So it is if few frames came before the tick's window ended, since the clock may have slipped after that.
  [[nodiscard]] std::optional<Instant> earliest_due(Epoch epoch, Tick tick) const;
  /// Of an epoch that it knows.
  [[nodiscard]] Tick newest_head(Epoch epoch) const { return clocks_.at(epoch).newest_head; }
  /// Whether any player had a frame of the epoch that left by then.
  [[nodiscard]] bool served_by(Epoch epoch, Instant at) const;

 private:
  struct Clock {
    Instant latest_origin = kNever;  ///< When tick 0 was due, at the latest.
    Instant origin = kNever;         ///< The same, by the frames that cannot have been held back.
    Instant first_frame = kNever;
    Tick oldest_head{UINT32_MAX};
    Tick newest_head;
    Tick known_from;       ///< The head by which enough frames had been seen.
    bool ungated = false;  ///< Some tick was confirmed before the head that needs it closed was due.
    std::size_t frames = 0;
    std::size_t prompt_frames = 0;  ///< Those that cannot have been held back.
    /// Where frames will not do: when inputs were delivered, by the tick that their verdicts say was next
    /// due.
    std::multimap<Tick, Instant> deliveries;
  };

  [[nodiscard]] bool frames_date(const Clock& clock, Tick tick) const {
    return clock.ungated && tick + window_ticks(tick_rate_) >= clock.known_from;
  }
  void note_delivery(const InputFact& input, Instant at);
  [[nodiscard]] std::optional<Instant> origin_by_inputs(const Clock& clock, Tick tick) const;
  [[nodiscard]] Duration length_of(Tick ticks) const { return Duration{1s} * ticks.value / tick_rate_; }

  std::uint32_t tick_rate_;
  std::map<Epoch, Clock> clocks_;
};

}  // namespace tw::check
