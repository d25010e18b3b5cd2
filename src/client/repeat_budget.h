// What a client may spend on saying things again.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tw::client {

/// Grows by a share of the useful traffic, so that however long trouble lasts, it adds only that share.
class RepeatBudget {
 public:
  /// It earns one byte for every `useful_per_byte`, and saves up for as many as `datagrams` ordinary ones.
  RepeatBudget(std::int32_t useful_per_byte, std::int32_t datagrams)
      : useful_per_byte_(useful_per_byte), datagrams_(datagrams), bytes_(datagrams * kUsualBytesGuess) {}

  /// An ordinary datagram has left.
  void earn(std::size_t useful_bytes) {
    const auto bytes = static_cast<std::int32_t>(useful_bytes);
    usual_bytes_ += std::clamp(bytes - usual_bytes_, -1, 1);
    bytes_ = std::min(bytes_ + bytes / useful_per_byte_, datagrams_ * usual_bytes_);
  }

  /// The last to be allowed may overdraw it, so that a large one is not starved by small ones.
  [[nodiscard]] bool allows() const { return bytes_ > 0; }
  void spend(std::size_t bytes) {
    bytes_ = std::max(bytes_ - static_cast<std::int32_t>(bytes), -datagrams_ * usual_bytes_);
  }
  void refill() { bytes_ = datagrams_ * usual_bytes_; }

 private:
  static constexpr std::int32_t kUsualBytesGuess = 80;

  std::int32_t useful_per_byte_;
  std::int32_t datagrams_;
  std::int32_t usual_bytes_ = kUsualBytesGuess;  ///< Follows the median.
  std::int32_t bytes_;
};

}  // namespace tw::client
