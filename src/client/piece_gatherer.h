// Puts a link's pieces together, and tells its relay which of a slow message it need not send again.
#pragma once

#include "protocol/up.h"

namespace tw::client {

class PieceGatherer {
 public:
  /// As Assembler::add.
  std::optional<ByteView> add(const Piece& piece, Instant arrived) {
    Instant& began = began_[piece.message % began_.size()];
    if (assembler_.held(piece.message) == 0) began = arrived;
    if (arrived - began >= kSlowAfter) untold_ = piece.message;
    return assembler_.add(piece);
  }

  [[nodiscard]] Instant report_due_at() const {
    return untold_ ? told_at_ + up::PiecesHeld::kPeriod : kNever;
  }
  std::optional<up::PiecesHeld> take_report(Instant now) {
    if (!untold_ || now < report_due_at()) return std::nullopt;
    const up::PiecesHeld report{*untold_, assembler_.held(*untold_)};
    untold_.reset();
    told_at_ = now;
    return report;
  }

 private:
  /// A burst is over sooner, unless the line is thin.
  static constexpr Duration kSlowAfter = 20ms;

  Assembler assembler_;
  std::array<Instant, Assembler::kMessagesMax> began_{};
  std::optional<std::uint32_t> untold_;
  Instant told_at_ = kLongAgo;
};

}  // namespace tw::client
