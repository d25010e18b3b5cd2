// Finds out that a path swallows large datagrams: no frame can be decoded, while smaller ones keep coming
// with gaps in their numbers.
#pragma once

#include <array>

#include "protocol/up.h"

namespace tw::client {

class SizeLimit {
 public:
  [[nodiscard]] std::uint16_t bytes() const { return kSteps[step_]; }
  [[nodiscard]] bool is_lowered() const { return step_ > 0; }

  /// `lost` is how many before it are missing on its link.
  void take_datagram(std::size_t size, std::int64_t lost, Instant arrived) {
    if (size + kFullWithin >= bytes()) {
      carried_full_ = true;
      gaps_ = 0;
    } else if (lost > 0 && gaps_++ == 0) {
      first_gap_at_ = arrived;
    }
  }
  /// A frame, or a piece of some message, that was of no use by itself.
  void take_fragment(Instant arrived) { fragment_at_ = arrived; }
  void take_frame() { gaps_ = 0; }

  /// Whether it has just been lowered.
  [[nodiscard]] bool review(Instant now) {
    if (step_ + 1U == kSteps.size() ||
        !is_swallowing(now, carried_full_ ? kGapsOnceCarried : kGaps, kPatience))
      return false;
    ++step_;
    gaps_ = 0;
    carried_full_ = false;
    return true;
  }
  /// Even the least size is too large, though the authority is sending.
  [[nodiscard]] bool is_hopeless(Instant now) const {
    return step_ + 1U == kSteps.size() && is_swallowing(now, kGapsOnceCarried, kLastPatience) &&
           now < fragment_at_ + kFragmentFresh;
  }

 private:
  /// The second fits the packets that all of IPv4 must carry.
  static constexpr std::array<std::uint16_t, 3> kSteps{kDatagramBytesMax, 548, up::Shrink::kBytesMin};
  static constexpr std::size_t kFullWithin = 24;
  static constexpr unsigned kGaps = 3;
  /// It is never raised again, so a path that has carried this size must show more.
  static constexpr unsigned kGapsOnceCarried = 8;
  static constexpr Duration kPatience = 500ms;
  static constexpr Duration kLastPatience = 8s;
  static constexpr Duration kFragmentFresh = 2s;

  [[nodiscard]] bool is_swallowing(Instant now, unsigned gaps, Duration patience) const {
    return gaps_ >= gaps && now >= first_gap_at_ + patience;
  }

  std::uint8_t step_ = 0;
  bool carried_full_ = false;
  unsigned gaps_ = 0;  ///< Since the last frame, or the last datagram of about this size.
  Instant first_gap_at_ = kNever;
  Instant fragment_at_ = kLongAgo;
};

}  // namespace tw::client
