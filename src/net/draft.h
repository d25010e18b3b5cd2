#pragma once

#include <array>
#include <utility>

#include "base/check.h"
#include "net/port.h"

namespace tw::net {

/// Holds one datagram while it is written, for a port that chooses each one's way by its first byte.
class Draft {
 public:
  /// The last must have been passed on.
  ByteSpan begin(const Address& to, std::size_t size, Instant not_after) {
    TW_CHECK(size <= buffer_.size());
    to_ = to;
    size_ = size;
    not_after_ = not_after;
    return std::span(buffer_).first(size);
  }

  /// Copies it, if there is one, to what `room_for(first_byte, to, size, not_after)` gives.
  void pass_on(auto&& room_for) {
    const std::size_t size = std::exchange(size_, 0);
    if (size > 0) std::copy_n(buffer_.begin(), size, room_for(buffer_[0], to_, size, not_after_).begin());
  }

 private:
  Address to_;
  std::size_t size_ = 0;
  Instant not_after_;
  std::array<std::uint8_t, kPayloadBytesMax> buffer_{};
};

}  // namespace tw::net
