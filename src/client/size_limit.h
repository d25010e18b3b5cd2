// Finds out that a path swallows large datagrams: no frame can be decoded, while smaller ones keep coming
// with gaps in their numbers.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/up.h"

namespace tw::client {

class SizeLimit {
 public:
  [[nodiscard]] std::uint16_t bytes() const { return kSteps[step_]; }
  [[nodiscard]] bool is_lowered() const { return step_ > 0; }

  /// `lost` is how many before it are missing on its link.
  void take_datagram(std::size_t size, std::int64_t lost, Instant arrived) {
    largest_ = std::max(largest_, size);
    after_gap_ = lost > 0;
    if (size + kFullWithin >= bytes()) {
      carried_full_ = true;
      after_gap_ = false;
      gaps_ = 0;
    }
    // Any lossy line has gaps. By themselves they count only if nothing larger than the next step has ever
    // come.
    if (step_ + 1U < kSteps.size() && largest_ <= kSteps[step_ + 1U]) count_gap(arrived);
  }
  /// That datagram held a frame, or a piece of some message, that was of no use by itself.
  void take_fragment(Instant arrived) {
    fragment_at_ = arrived;
    count_gap(arrived);
  }
  void take_frame() { gaps_ = 0; }

  /// Whether it has just been lowered.
  [[nodiscard]] bool review(Instant now) {
    if (step_ + 1U == kSteps.size() ||
        !is_swallowing(now, carried_full_ ? kGapsOnceCarried : kGaps, kPatience))
      return false;
    ++step_;
    gaps_ = 0;
    carried_full_ = false;
    largest_ = 0;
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

  void count_gap(Instant arrived) {
    if (std::exchange(after_gap_, false) && gaps_++ == 0) first_gap_at_ = arrived;
  }
  [[nodiscard]] bool is_swallowing(Instant now, unsigned gaps, Duration patience) const {
    return gaps_ >= gaps && now >= first_gap_at_ + patience;
  }

  std::uint8_t step_ = 0;
  bool carried_full_ = false;
  bool after_gap_ = false;  ///< The last datagram was, and that has not been counted.
  std::size_t largest_ = 0;
  unsigned gaps_ = 0;  ///< Since the last frame, or the last datagram of about this size.
  Instant first_gap_at_ = kNever;
  Instant fragment_at_ = kLongAgo;
};

}  // namespace tw::client
