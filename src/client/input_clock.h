// Decides when each tick's input is sent.
//
// An input that left at time `s` and arrived `lead` early could have left at `s + lead`: that is its
// tick's *deadline* on our clock. It depends on the path and the match clock, and not on when we chose to
// send, so steering by it cannot feed on itself. Deadlines are kept as that of tick 0, the *origin*.
#pragma once

#include <array>
#include <optional>

#include "base/prefetch.h"
#include "client/estimates.h"

namespace tw::client {

class InputClock {
 public:
  /// The most that the median input is sent ahead of its deadline.
  static constexpr Duration kLeadMax = 28ms;
  /// A longer one sat out a standstill. Ticks that were given so far ahead would be as long in coming round.
  static constexpr Duration kRoundTripMax = 1s;

  InputClock(TickRate rate, std::optional<Duration> fixed_lead) : rate_(rate), fixed_lead_(fixed_lead) {}

  /// `origin` is a first guess.
  void start(Instant origin, Tick first_tick, Instant now);
  /// The guess rests on this. If it could be wrong by enough to have inputs refused, no tick is given until a
  /// second measurement has had time to come.
  void take_first_round_trip(Duration rtt, Tick first_tick, Instant now);

  /// The input stamped `tick`, first sent at `sent`, arrived `lead` early.
  void take_lead(Tick tick, Instant sent, Duration lead);
  /// A new head arrived. It corrects a clock that no reported lead does: one that stood still, or that of
  /// a player who submits nothing. A head that is `held_back` may be a window old.
  void take_head(Tick head, Instant arrived, Duration rtt, bool held_back = false);

  /// Each tick once, when its time has come.
  std::optional<Tick> take_tick(Instant now);
  /// kNever while it waits for a head. A match that makes none may be standing still, and ticks that were
  /// given ahead of it could not be given again.
  [[nodiscard]] Instant next_tick_at() const {
    const Instant due = send_origin_ + rate_.time_of(next_);
    return due <= wait_from_ && !doubt_ ? due : kNever;
  }

  /// The newest tick that has been given, and when its time came.
  [[nodiscard]] Tick given() const { return next_ - 1; }
  [[nodiscard]] Instant given_at() const { return send_origin_ + rate_.time_of(given()); }

  /// Inputs may wait this long to share a datagram, so they are stamped that much sooner.
  void set_batching(Duration wait) { batching_ = wait; }

  [[nodiscard]] Duration target_lead() const;

  void prefetch_fields() const { prefetch_between(this, &samples_); }
  void prefetch_samples() const {
    if ((sample_count_ + 1) % kSamplesPerSummary == 0) return prefetch_elements(samples_);
    prefetch_object(samples_[sample_count_ % kSamplesKept]);
  }

 private:
  static constexpr std::size_t kSamplesPerSummary = 8;
  static constexpr std::size_t kSamplesKept = 64;

  struct Doubt {
    Instant until;
    Tick first_tick;
  };

  void reset(Instant origin);
  void add_sample(Instant origin);
  void summarise();
  void note_game_delay(Duration delay);
  /// How long it goes on giving ticks with no new head.
  [[nodiscard]] Duration patience() const;
  [[nodiscard]] Instant target() const { return origin_ - target_lead() - usual_game_delay_ - batching_; }

  TickRate rate_;
  std::optional<Duration> fixed_lead_;
  Duration batching_{};
  Tick next_;
  Tick head_;
  Instant wait_from_;    ///< Unless a new head comes first.
  Instant send_origin_;  ///< When tick 0 would be stamped. It glides toward target().
  Instant origin_;       ///< The median of the samples.
  Duration jitter_{};    ///< How much earlier than that a bad sample is.

  /// The time between the game's calls: the last, and the median.
  Instant asked_at_ = kLongAgo;
  Duration frame_{};
  Duration usual_frame_{};
  /// How long after next_tick_at() the game gets round to asking: usually, and nearly at worst.
  Duration usual_game_delay_{};
  Duration long_game_delay_{};

  int strays_ = 0;  ///< Samples in a row far from the median: positive if later, negative if earlier.
  std::size_t sample_count_ = 0;

  /// Heads that arrived since a lead was last reported, and the earliest origin that they imply.
  unsigned unled_heads_ = 0;
  Instant head_origin_ = kNever;
  Instant slipped_at_ = kLongAgo;  ///< When a head last showed that the match's clock had slipped.
  bool guessing_ = false;          ///< The origin rests on heads that may have been held up.
  Duration usual_rtt_{};           ///< Falls at once and rises slowly.
  std::optional<Doubt> doubt_;

  std::array<Instant, kSamplesKept> samples_{};
};

}  // namespace tw::client
