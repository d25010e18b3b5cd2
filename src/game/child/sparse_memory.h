// A long stretch of zeros that is quick to make so again, since faults show which parts have ever been
// written.
#pragma once

#include <array>

#include "base/bytes.h"

namespace tw::child {

class SparseMemory {
 public:
  static constexpr std::size_t kBytes = 256 << 20;

  void reserve();
  [[nodiscard]] std::uint8_t* data() const { return start_; }
  [[nodiscard]] bool holds(std::uintptr_t address) const {
    return start_ != nullptr && address - reinterpret_cast<std::uintptr_t>(start_) < kBytes;
  }

  /// For a write that faulted there. False if zeroing more would cost as much as a process for each match.
  [[nodiscard]] bool open(std::uintptr_t address);
  /// Nothing can be zeroed afterwards.
  void open_for_good(std::size_t bytes) const;
  void zero(std::size_t from = 0, std::size_t until = kBytes) const;

 private:
  static constexpr std::size_t kPartBytes = 8 << 10;

  std::uint8_t* start_ = nullptr;
  std::size_t count_ = 0;
  std::array<std::uint32_t, (1 << 20) / kPartBytes> parts_{};  ///< Where those that are open start, in order.
};

}  // namespace tw::child
