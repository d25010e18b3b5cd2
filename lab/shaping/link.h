// What a network link does to packets, as a scenario describes it.
#pragma once

#include <memory>
#include <vector>

#include "lab/shaping/bottleneck.h"

namespace tw::lab {

/// Round trips measured on a real network, to be replayed in a loop.
class Trace {
 public:
  struct Sample {
    Duration sent{};
    Duration round_trip{};
    bool lost = false;
  };

  /// `samples` are in order of sending, and at least one was not lost.
  explicit Trace(std::vector<Sample> samples);

  /// The sample that was sent last before this long into the loop.
  [[nodiscard]] const Sample& at(Duration elapsed) const;
  [[nodiscard]] Duration period() const { return period_; }
  [[nodiscard]] Duration median_round_trip() const { return median_round_trip_; }

 private:
  std::vector<Sample> samples_;
  Duration period_{};
  Duration median_round_trip_{};
};

inline constexpr Duration kReorderHold = 20ms;

/// A trunk has no up or down, and is held to the lower of the two rates.
enum class Direction : std::uint8_t { kUp, kDown, kAcross };

/// Applies to each direction on its own.
struct Link {
  Duration delay{};
  Duration jitter{};  ///< Uniform from zero, per packet.
  double loss_pct = 0;
  double loss_burst = 0;  ///< The mean run of lost packets; 0 if losses are independent.
  double reorder_pct = 0;
  double duplicate_pct = 0;
  Duration stall_every{};  ///< The mean time from the start of one stall to the next; 0 for none.
  Duration stall{};
  std::shared_ptr<const Trace> trace;
  double up_kbit_s = 0;  ///< This and the next are 0 for no limit.
  double down_kbit_s = 0;
  double buffer_kb = 0;  ///< Before each rate; 0 for 100 ms of it.
  std::size_t mtu = 0;   ///< The largest packet, headers included; 0 for any.

  [[nodiscard]] Bottleneck bottleneck(Direction direction) const;

  /// What the link adds to a player's base round trip.
  [[nodiscard]] Duration base_round_trip() const {
    return 2 * delay + (trace ? trace->median_round_trip() : Duration{});
  }
};

}  // namespace tw::lab
