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
    missing_ += static_cast<std::int32_t>(std::min<std::int64_t>(lost, kCounted));
    // A straggler is missing only for a moment, so what is really lost is the least that was missing lately.
    lost_ = ++arrived_ <= kCounted - kStragglersWithin ? missing_ : std::min(lost_, missing_);
    // A full path drops the ends of frames. A longer run is a fade or a blackout, and counts as one frame.
    in_runs_ += static_cast<std::int32_t>(std::clamp<std::int64_t>(lost, 0, pieces_));
  }
  /// That datagram was one of `count` that make a message.
  void take_piece(std::uint8_t count) { pieces_ = std::max(pieces_, count); }

  void update(const Paths& paths, Epoch epoch, Instant now) {
    if (std::exchange(epoch_, epoch) != epoch) wish_at_ = kLongAgo;
    up::Report report{stride_};
    if (arrived_ >= kCounted) {
      const std::int32_t lost = std::max(lost_, 0);
      loss_permille_ = (7 * loss_permille_ + 1000 * lost / (arrived_ + lost)) / 8;
      if (const std::int32_t told = std::min(lost, in_runs_); told * pieces_ >= kNotableLoss)
        report = {stride_, saturated(arrived_), saturated(told)};
      missing_ -= lost;
      arrived_ = lost_ = in_runs_ = 0;
      pieces_ = 1;
    }
    const bool wishes = (stride_ > 1 || repeats_ > 0) && now >= wish_at_;
    if ((!wishes && report.lost == 0) || paths.primary() == nullptr) return;
    paths.primary()->link.send(encode_into(encoded_, up::Message{report}), now);
    repeats_ = std::max(repeats_ - 1, 0);
    wish_at_ = now + (repeats_ > 0 ? kRepeatGap : up::Report::kStrideLasts / 4);
  }

 private:
  static constexpr std::int32_t kCounted = up::Report::kDatagramsCounted;
  static constexpr std::int32_t kStragglersWithin = 6;
  static constexpr std::int32_t kNotableLoss = 3;
  static constexpr int kRepeatsOfChange = 3;
  static constexpr Duration kRepeatGap = 100ms;

  static std::uint8_t saturated(std::int32_t count) {
    return static_cast<std::uint8_t>(std::min(count, 255));
  }

  std::int32_t arrived_ = 0;
  std::int32_t lost_ = 0;
  std::int32_t missing_ = 0;
  std::int32_t in_runs_ = 0;
  std::uint32_t loss_permille_ = 0;
  std::uint8_t pieces_ = 1;
  std::uint8_t stride_ = 1;
  int repeats_ = 0;
  Epoch epoch_;
  Instant wish_at_ = kLongAgo;
  Bytes encoded_;
};

}  // namespace tw::client
