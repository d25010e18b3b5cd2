// Tells the authority what it cannot see for itself: loss on the way down, and the frame rate that the game
// wants. A client with neither sends nothing.
#pragma once

#include "client/paths.h"

namespace tw::client {

class Reports {
 public:
  void set_stride(std::uint8_t stride) {
    if (std::exchange(stride_, stride) == stride) return;
    repeats_ = kRepeatsOfChange;
    wish_at_ = kLongAgo;
  }
  [[nodiscard]] std::uint8_t stride() const { return stride_; }
  [[nodiscard]] std::uint32_t loss_permille() const { return loss_permille_; }

  /// `lost` is how many before it are missing on its link, or -1 if it was one of those.
  void take_datagram(std::int64_t lost) {
    ++arrived_;
    lost_ += static_cast<std::int32_t>(std::min<std::int64_t>(lost, kCounted));
    // A full path drops here and there. A run of losses is a fade or a blackout, and counts once.
    gaps_ += static_cast<std::int32_t>(std::min<std::int64_t>(lost, 1));
  }

  void update(const Paths& paths, Epoch epoch, Instant now) {
    if (std::exchange(epoch_, epoch) != epoch) wish_at_ = kLongAgo;
    up::Report report{stride_};
    if (arrived_ + gaps_ >= kCounted) {
      const std::int32_t lost = std::max(lost_, 0);
      loss_permille_ = (7 * loss_permille_ + 1000 * lost / (arrived_ + lost)) / 8;
      if (gaps_ >= kNotableLoss) report = {stride_, saturated(arrived_), saturated(gaps_)};
      arrived_ = lost_ = 0;
      gaps_ = std::min(gaps_, 0);  // Stragglers make up for the gaps that they seemed to be.
    }
    const bool wishes = (stride_ > 1 || repeats_ > 0) && now >= wish_at_;
    if ((!wishes && report.lost == 0) || paths.primary() == nullptr) return;
    paths.primary()->link.send(encode_into(encoded_, up::Message{report}), now);
    repeats_ = std::max(repeats_ - 1, 0);
    wish_at_ = now + (repeats_ > 0 ? kRepeatGap : up::Report::kStrideLasts / 4);
  }

 private:
  static constexpr std::int32_t kCounted = up::Report::kDatagramsCounted;
  static constexpr std::int32_t kNotableLoss = 3;
  static constexpr int kRepeatsOfChange = 3;
  static constexpr Duration kRepeatGap = 100ms;

  static std::uint8_t saturated(std::int32_t count) {
    return static_cast<std::uint8_t>(std::min(count, 255));
  }

  std::int32_t arrived_ = 0;
  std::int32_t lost_ = 0;
  std::int32_t gaps_ = 0;
  std::uint32_t loss_permille_ = 0;
  std::uint8_t stride_ = 1;
  int repeats_ = 0;
  Epoch epoch_;
  Instant wish_at_ = kLongAgo;
  Bytes encoded_;
};

}  // namespace tw::client
