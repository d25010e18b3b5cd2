// Which units of a parcel go to a client next.
#pragma once

#include <algorithm>
#include <array>

#include "protocol/world.h"

namespace tw {

/// Each round sends what the client lacks. The next begins when its word on all of that has had time to come.
class ParcelRounds {
 public:
  struct Units {
    std::uint32_t first = 0;
    std::uint32_t count = 0;
  };

  explicit ParcelRounds(const WorldParcel& parcel) : parcel_(parcel) {}

  [[nodiscard]] const WorldParcel& parcel() const { return parcel_; }

  void take(const up::ParcelProgress& progress) {
    if (progress.parcel != parcel_) return;
    progressed_ =
        progressed_ || progress.first_missing != first_missing_ || !std::ranges::equal(progress.held, held_);
    first_missing_ = progress.first_missing;
    held_.assign(progress.held.begin(), progress.held.end());
  }

  /// What should go beside that frame, if anything. Frames are the clock, since they take the same path.
  std::optional<Units> next(FrameNumber frame, FrameNumber acknowledged) {
    if (ended_with_) {
      if (acknowledged < *ended_with_ + kFramesForAReport) return std::nullopt;
      ended_with_.reset();
      next_ = 0;
      if (!std::exchange(progressed_, false) && step_ + 1 < kUnitsPerPart.size()) ++step_;
    }
    const std::uint32_t end = std::min(parcel_.units(), first_missing_ == 0 && held_.empty()
                                                            ? kTrialUnits
                                                            : first_missing_ + up::ParcelProgress::kUnitsMax);
    for (next_ = std::max(next_, first_missing_); next_ < end && is_held(next_);) ++next_;
    Units units{next_};
    for (; next_ < end && !is_held(next_) && units.count < kUnitsPerPart[step_]; ++next_) ++units.count;
    if (units.count > 0) return units;
    ended_with_ = frame;
    return std::nullopt;
  }

 private:
  static constexpr std::int64_t kFramesForAReport = 3;
  /// A round has no more until some unit has arrived.
  static constexpr std::uint32_t kTrialUnits = 20;
  /// As up::kDatagramSteps. Small frames do not show that a path swallows large datagrams, but a vain round
  /// may.
  static constexpr std::array<std::uint32_t, 3> kUnitsPerPart{5, 2, 1};

  [[nodiscard]] bool is_held(std::uint32_t unit) const {
    const std::uint32_t bit = unit - first_missing_;
    return bit / 8 < held_.size() && (held_[bit / 8] >> bit % 8 & 1) != 0;
  }

  WorldParcel parcel_;
  std::uint32_t first_missing_ = 0;
  Bytes held_;
  std::uint32_t next_ = 0;
  std::optional<FrameNumber> ended_with_;
  bool progressed_ = false;  ///< In this round.
  std::size_t step_ = 0;
};

}  // namespace tw
