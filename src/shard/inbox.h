// Routine traffic for an authority, put aside unopened until its next tick.
#pragma once

#include <algorithm>
#include <cstring>

#include "base/address.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/prefetch.h"
#include "base/time.h"

namespace tw {

/// Inputs are judged by their arrival, and nothing comes of them or of a standby's answer before the
/// next tick. Opening them all then costs one trip to the match's memory instead of five or six.
class Inbox {
 public:
  struct Label {
    Instant arrival;
    Address from;              ///< Of a player's datagram.
    RelayId relay = kNoRelay;  ///< Of a standby's message.
    std::uint8_t size = 0;
    PlayerIndex player = 0;
  };

  static constexpr std::size_t kLetterBytesMax = 255;
  static constexpr std::size_t kLettersMax = 48;

  /// Whether the room's authority can wait for its mail just now.
  bool open = false;

  /// False if it must be handled at once, after everything that is here.
  [[nodiscard]] bool put(Label label, ByteView letter) {
    if (!open || letter.size() > kLetterBytesMax || count_ == kLettersMax) return false;
    label.size = static_cast<std::uint8_t>(letter.size());
    const std::size_t end = used_ + sizeof label + letter.size();
    if (bytes_.size() < end) bytes_.resize(2 * end);
    std::memcpy(&bytes_[used_], &label, sizeof label);
    std::memcpy(&bytes_[used_ + sizeof label], letter.data(), letter.size());
    used_ = static_cast<std::uint16_t>(end);
    ++count_;
    return true;
  }

  [[nodiscard]] bool empty() const { return count_ == 0; }
  void prefetch() const { prefetch_bytes(bytes_.data(), used_); }

  /// Hands over each letter, player by player and each player's in order of arrival, which is the order
  /// that the game wants its inputs in. `take` puts nothing back.
  void drain(const auto& take) {
    std::array<std::uint32_t, kLettersMax> order;
    const std::size_t count = std::exchange(count_, 0);
    for (std::uint32_t index = 0, at = 0; index < count; ++index) {
      const Label label = label_at(at);
      order[index] = std::uint32_t{label.player} << 16 | at;
      at += static_cast<std::uint32_t>(sizeof label) + label.size;
    }
    used_ = 0;
    std::sort(order.begin(), order.begin() + static_cast<std::ptrdiff_t>(count));
    for (std::size_t index = 0; index < count; ++index) {
      const std::size_t at = order[index] & 0xffff;
      const Label label = label_at(at);
      take(label, ByteSpan{bytes_}.subspan(at + sizeof label, label.size));
    }
  }

 private:
  static_assert(kLettersMax * (sizeof(Label) + kLetterBytesMax) <= 0xffff);

  [[nodiscard]] Label label_at(std::size_t at) const {
    Label label;
    std::memcpy(&label, &bytes_[at], sizeof label);
    return label;
  }

  std::uint8_t count_ = 0;
  std::uint16_t used_ = 0;
  Bytes bytes_;
};

}  // namespace tw
