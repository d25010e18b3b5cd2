// A frame that a link's line did not take in one burst, and whose pieces now go round, one at a time.
#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/pieces.h"

namespace tw {

class PacedFrame {
 public:
  /// The last is slow enough for 32 kbit/s.
  static constexpr std::uint8_t kRoundsMax = 24;

  /// No client says which pieces it has, or how fast its line is. So each round is slower than the last.
  static constexpr Duration round_time(std::size_t bytes, std::size_t rounds_before) {
    constexpr std::int64_t kFirstBytesPerS = 80'000;
    Duration time =
        Duration{1s} * static_cast<std::int64_t>(std::max(bytes, 2 * Piece::kBytesMax)) / kFirstBytesPerS;
    for (; rounds_before > 0; --rounds_before) time = time * 8 / 7;
    return time;
  }

  PacedFrame(std::uint32_t number, ByteView message, std::size_t piece_bytes)
      : message_(message.begin(), message.end()), piece_bytes_(piece_bytes) {
    // The last is tiny. A client finds that its path swallows large datagrams by the small pieces that come.
    const std::size_t full_pieces = (message.size() + piece_bytes - 1) / piece_bytes;
    const std::size_t bytes = std::max<std::size_t>((message.size() - 1) / full_pieces, 1);
    for_each_piece(
        number, message_, [this](const Piece& piece) { pieces_.push_back(piece); }, bytes);
  }
  PacedFrame(const PacedFrame&) = delete;
  PacedFrame& operator=(const PacedFrame&) = delete;

  [[nodiscard]] bool is(ByteView message, std::size_t piece_bytes) const {
    return piece_bytes == piece_bytes_ && std::ranges::equal(message, message_);
  }
  /// A client that got a piece of that message would drop what it has gathered of this one.
  [[nodiscard]] bool is_displaced_by(std::uint32_t number) const {
    return (number - pieces_.front().message) % Assembler::kMessagesMax == 0;
  }
  [[nodiscard]] bool is_done() const { return turns_ == kRoundsMax * pieces_.size(); }

  /// The link has sent something else. That counts twice, since the first rounds are too fast for a thin
  /// line, and events do not get through a buffer that is always full.
  void yield_to(std::size_t bytes) { yielded_bytes_ += 2 * bytes; }

  /// Null unless a piece should leave now. One that falls due outside the lease takes the next turn. A slow
  /// game renews the lease only once in a round, so the same piece would otherwise be left out each time.
  const Piece* take_due(Instant now) {
    if (now < next_at_) return nullptr;
    const Duration gap = round_time(message_.size(), turns_ / pieces_.size()) / std::ssize(pieces_);
    const auto yielded = static_cast<std::int64_t>(std::min(yielded_bytes_, kGapsYieldedMax * piece_bytes_));
    if (now < next_at_ + gap * yielded / static_cast<std::int64_t>(piece_bytes_)) return nullptr;
    yielded_bytes_ = 0;
    next_at_ = std::max(next_at_, now - gap / 4) + gap;
    ++turns_;
    return now < lease_end ? &pieces_[next_piece_++ % pieces_.size()] : nullptr;
  }

  Instant lease_end = kLongAgo;  ///< Of the frame's authority.

 private:
  static constexpr std::size_t kGapsYieldedMax = 3;

  Bytes message_;
  std::size_t piece_bytes_;
  std::vector<Piece> pieces_;
  std::size_t turns_ = 0;
  std::size_t next_piece_ = 0;
  std::size_t yielded_bytes_ = 0;  ///< Since the last piece.
  Instant next_at_ = kLongAgo;
};

}  // namespace tw
