#pragma once

#include <array>

#include "lab/shaping/dice.h"
#include "lab/shaping/link.h"

namespace tw::lab {

/// When the copies of one packet come out of a link: none if it was lost, two if it was duplicated.
struct Passage {
  std::array<Instant, 2> times{};
  std::size_t copies = 0;

  [[nodiscard]] const Instant* begin() const { return times.data(); }
  [[nodiscard]] const Instant* end() const { return times.data() + copies; }
};

/// One direction of a link. It holds no packets: it only says when each comes out.
class Shaper {
 public:
  /// `link` must outlive this. A trace is `trace_phase` into its loop at `start`: give both directions
  /// the same phase, and together they replay its round trips.
  Shaper(const Link& link, std::uint64_t seed, Instant start, Duration trace_phase = {},
         Direction direction = Direction::kAcross);

  /// The size matters only on a link with a rate or an MTU.
  Passage pass(Instant sent, std::size_t payload_bytes = 0);

 private:
  bool loses();
  Instant after_stall(Instant sent);
  Duration calm_spell();

  const Link* link_;
  Dice dice_;
  Instant trace_start_;
  Instant next_stall_ = kNever;  ///< The start of the first stall that has not ended.
  Instant queue_empty_at_;
  Direction direction_;
  bool losing_ = false;
};

/// A random start in the link's trace, if it has one.
Duration draw_trace_phase(const Link& link, Dice& dice);

}  // namespace tw::lab
