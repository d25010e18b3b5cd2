// Finds out that a path swallows large datagrams: no frame can be decoded, while smaller ones keep coming
// with gaps in their numbers. A spell of heavy loss looks the same, so a lowered limit is tested again and
// again.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/pieces.h"
#include "protocol/up.h"

namespace tw::client {

class SizeLimit {
 public:
  [[nodiscard]] std::uint16_t bytes() const { return kSteps[step_]; }
  /// Relays must be told the limit, even if it has gone back up.
  [[nodiscard]] bool was_lowered() const { return test_gap_ > Duration{}; }

  /// The size to test now, or 0.
  [[nodiscard]] std::uint16_t start_test(Instant now) {
    if (step_ == 0 || now < test_at_) return 0;
    test_gap_ = std::min(test_gap_ * 3 / 2, kTestGapMax);
    test_at_ = now + test_gap_;
    return kSteps[step_ - 1U];
  }
  /// Whether that raised the limit.
  bool take_filler(std::size_t size) {
    if (step_ == 0 || size < kSteps[step_ - 1U]) return false;
    --step_;
    carried_full_ = true;
    largest_ = size;
    gaps_ = 0;
    test_gap_ = kTestGapMin;
    test_at_ = kLongAgo;
    return true;
  }

  /// `lost` is how many before it are missing on its link.
  void take_datagram(std::size_t size, std::int64_t lost, Instant arrived) {
    largest_ = std::max(largest_, size);
    after_gap_ = lost > 0;
    if (size + kFullWithin >= bytes()) {
      carried_full_ = true;
      after_gap_ = false;
      gaps_ = 0;
    }
    // Any lossy line has gaps. By themselves they count only if nothing larger than the next step has come
    // since the last frame.
    if (step_ + 1U < kSteps.size() && largest_ <= kSteps[step_ + 1U]) count_gap(arrived);
    // All the pieces of a message that needs larger ones than the least size.
    if (gaps_ == 0) vanished_ = 0;
    if (step_ + 1U == kSteps.size() && lost >= std::int64_t{Piece::kCountMax}) {
      take_fragment(arrived);
      ++vanished_;
    }
    heard_at_ = arrived;
  }
  /// That datagram held a frame, or a piece of some message, that was of no use by itself.
  void take_fragment(Instant arrived) {
    fragment_at_ = arrived;
    count_gap(arrived);
  }
  /// The pieces of a paced one are smaller than others, and may get through where those do not.
  void take_frame(bool was_paced = false) {
    largest_ = 0;
    if (!was_paced || step_ + 1U == kSteps.size()) gaps_ = 0;
  }

  /// Whether it has just been lowered.
  [[nodiscard]] bool review(Instant now) {
    if (step_ + 1U == kSteps.size() ||
        !is_swallowing(now, carried_full_ ? kGapsOnceCarried : kGaps, kPatience))
      return false;
    ++step_;
    gaps_ = 0;
    carried_full_ = false;
    largest_ = 0;
    test_gap_ = kTestGapMin;
    test_at_ = now + test_gap_;
    return true;
  }
  /// Even the least size is too large, though the authority is sending.
  [[nodiscard]] bool is_hopeless(Instant now) const {
    if (step_ + 1U != kSteps.size()) return false;
    // It tries such a large message ever more seldom.
    if (vanished_ >= kGaps && is_swallowing(now, kGaps, kLastPatience))
      return now < heard_at_ + kFragmentFresh;
    return is_swallowing(now, kGapsOnceCarried, kLastPatience) && now < fragment_at_ + kFragmentFresh;
  }

 private:
  static constexpr auto kSteps = up::kDatagramSteps;
  static constexpr std::size_t kFullWithin = 24;
  static constexpr unsigned kGaps = 3;
  /// A path that has carried this size must show more.
  static constexpr unsigned kGapsOnceCarried = 8;
  static constexpr Duration kPatience = 500ms;
  static constexpr Duration kLastPatience = 8s;
  static constexpr Duration kFragmentFresh = 2s;
  static constexpr Duration kTestGapMin = 300ms;
  static constexpr Duration kTestGapMax = 3s;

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
  unsigned gaps_ = 0;      ///< Since the last frame, or the last datagram of about this size.
  unsigned vanished_ = 0;  ///< Of those, the ones that took all the pieces of a message.
  Instant heard_at_ = kLongAgo;
  Instant first_gap_at_ = kNever;
  Instant fragment_at_ = kLongAgo;
  Instant test_at_ = kNever;
  Duration test_gap_{};
};

}  // namespace tw::client
