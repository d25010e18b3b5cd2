// A frame that a link's line did not take in one burst, and whose pieces now go round, one at a time.
#pragma once

#include <bit>
#include <vector>

#include "base/time.h"
#include "protocol/up.h"

namespace tw {

class PacedFrame {
 public:
  /// The last is slow enough for 32 kbit/s.
  static constexpr std::uint8_t kRoundsMax = 24;

  /// Nobody knows how fast the line is, so each round is slower than the last.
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
    turn_of_.resize(pieces_.size());
  }
  PacedFrame(const PacedFrame&) = delete;
  PacedFrame& operator=(const PacedFrame&) = delete;

  /// Another size would begin it afresh, which is needless once pieces of this size have arrived.
  [[nodiscard]] bool is(ByteView message, std::size_t piece_bytes) const {
    return (piece_bytes == piece_bytes_ || std::popcount(held_) > 1) && std::ranges::equal(message, message_);
  }
  /// A client that got a piece of that message would drop what it has gathered of this one.
  [[nodiscard]] bool is_displaced_by(std::uint32_t number) const {
    return (number - pieces_.front().message) % Assembler::kMessagesMax == 0;
  }
  [[nodiscard]] bool is_done() const { return turns_ == kRoundsMax * pieces_.size(); }

  /// The link has sent something else. That counts twice, since the first rounds are too fast for a thin
  /// line, and events do not get through a buffer that is always full.
  void yield_to(std::size_t bytes) { yielded_bytes_ += 2 * bytes; }

  /// From now on a piece goes again only if it seems lost. Clients of 0.6 and earlier never say.
  void take(const up::PiecesHeld& report, Instant arrival) {
    if (report.message != pieces_.front().message || (report.held & ~held_) == 0) return;
    held_ |= report.held;
    stirred_at_ = std::max(stirred_at_, arrival);
    for (const Piece& piece : pieces_) {
      if (is_held(piece.index)) arrived_turn_ = std::max(arrived_turn_, turn_of_[piece.index]);
    }
  }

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
    began_at_ = std::min(began_at_, now);
    return now < lease_end ? take_wanted(now) : nullptr;
  }

  Instant lease_end = kLongAgo;  ///< Of the frame's authority.

 private:
  static constexpr std::size_t kGapsYieldedMax = 3;
  /// No later piece shows that the last ones were lost. They are tried after a silence of this share of the
  /// time so far, which on a thin line outlasts the gaps between its reports.
  static constexpr int kTimePerSilence = 5;

  [[nodiscard]] bool is_held(std::size_t index) const { return (held_ >> index & 1) != 0; }

  const Piece* take_wanted(Instant now) {
    const bool is_blind = held_ == 0;
    const bool is_silent = now - stirred_at_ > (now - began_at_) / kTimePerSilence;
    for (std::size_t looked = 0; looked < pieces_.size(); ++looked) {
      const std::size_t index = next_piece_++ % pieces_.size();
      const bool is_under_way = turn_of_[index] > arrived_turn_;
      if (is_held(index) || (is_under_way && !is_blind && !is_silent)) continue;
      // If the earlier copy arrives, it must not show that those sent between the two were lost.
      if (!is_under_way) turn_of_[index] = turns_;
      stirred_at_ = now;
      return &pieces_[index];
    }
    return nullptr;
  }

  Bytes message_;
  std::size_t piece_bytes_;
  std::vector<Piece> pieces_;
  std::vector<std::size_t> turn_of_;  ///< In which each piece was sent, or 0.
  std::uint64_t held_ = 0;
  std::size_t arrived_turn_ = 0;  ///< The latest of a piece that is held.
  Instant began_at_ = kNever;
  Instant stirred_at_ = kLongAgo;  ///< When a piece last left, or was first said to be held.
  std::size_t turns_ = 0;
  std::size_t next_piece_ = 0;
  std::size_t yielded_bytes_ = 0;  ///< Since the last piece.
  Instant next_at_ = kLongAgo;
};

}  // namespace tw
