// Puts a parcel together from its parts, in any order.
#pragma once

#include <vector>

#include "protocol/world.h"

namespace tw::client {

class ParcelGatherer {
 public:
  explicit ParcelGatherer(const WorldParcel& parcel)
      : parcel_(parcel), bytes_(parcel.bytes), held_(parcel.units()) {}

  [[nodiscard]] const WorldParcel& parcel() const { return parcel_; }
  [[nodiscard]] bool is_whole() const { return first_missing_ == held_.size(); }
  [[nodiscard]] ByteView bytes() const { return bytes_; }

  /// It is of this parcel.
  void add(const down::WorldPart& part) {
    copy_bytes(part.bytes, bytes_.data() + std::size_t{part.first_unit} * WorldParcel::kUnitBytes);
    for (std::size_t unit = 0; unit * WorldParcel::kUnitBytes < part.bytes.size(); ++unit)
      held_[part.first_unit + unit] = true;
    while (!is_whole() && held_[first_missing_]) ++first_missing_;
  }

  /// Good until the next call.
  up::ParcelProgress progress() {
    bitmap_.clear();
    const std::size_t count =
        std::min<std::size_t>(held_.size() - first_missing_, up::ParcelProgress::kUnitsMax);
    for (std::size_t bit = 0; bit < count; ++bit) {
      if (!held_[first_missing_ + bit]) continue;
      bitmap_.resize(bit / 8 + 1);
      bitmap_.back() |= 1U << bit % 8;
    }
    return {parcel_, first_missing_, bitmap_};
  }

 private:
  WorldParcel parcel_;
  Bytes bytes_;
  std::vector<bool> held_;
  std::uint32_t first_missing_ = 0;
  Bytes bitmap_;
};

}  // namespace tw::client
