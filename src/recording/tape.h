// A seat's part in recording: it copies committed records out of the log before the log forgets them.
#pragma once

#include <functional>

#include "group/log.h"
#include "recording/format.h"

namespace tw::recording {

/// Every seat of a recorded match has one, so whatever is committed is on as many tapes as logs.
class Tape {
 public:
  /// A piece is cut before it would pass this. Only a single record can make a longer one.
  static constexpr std::size_t kPieceBytesMax = 16 * 1024;

  /// Cuts the opening at once.
  Tape(const MatchId& match, const Opening& opening, const Log& log, bool leading,
       std::function<void(Cut)> deliver);

  /// Call it before the log is cut.
  void follow(const Log& log, bool leading);
  /// The end is committed, and the record that closes the log may never come.
  void conclude(const Log& log);
  /// The match may now be saved without this tape: its seat is going, or another will skip these records.
  void flush(const Log& log);

 private:
  void take(const Log& log);
  void add(ByteView item);
  void cut(bool last = false);

  std::function<void(Cut)> deliver_;
  Cut open_;
  LogIndex hurried_for_;  ///< The newest change of seats that was seen before its commit.
  bool ended_ = false;
};

}  // namespace tw::recording
