// A seat's part in recording: it copies committed records out of the log before the log forgets them.
#pragma once

#include <functional>
#include <map>

#include "group/log.h"
#include "group/snapshot.h"
#include "recording/format.h"

namespace tw::recording {

/// Every seat of a recorded match has one, so whatever is committed is on as many tapes as logs. A seat that
/// begins at a snapshot gets the earlier pieces with it or after it, unless they are placed. So every seat's
/// relay has all of the recording that is on no disk.
class Tape {
 public:
  /// A piece is cut before it would pass this. Only a single record can make a longer one.
  static constexpr std::size_t kPieceBytesMax = 16 * 1024;
  /// In one sheaf. The match may be waiting for the first. It is four minutes of ten players' inputs.
  static constexpr std::size_t kHandedBytesMax = 1U << 20;

  /// Cuts the opening at once.
  Tape(const MatchId& match, const Opening& opening, const Log& log, bool leading,
       std::function<void(Cut)> deliver);

  /// Call it before the log is cut.
  void follow(const Log& log, bool leading);
  /// The end is committed, and the record that closes the log may never come.
  void conclude(const Log& log);
  /// The match may now be saved without this tape: its seat is going.
  void flush(const Log& log);

  /// For a snapshot of that record. Asked again, it gives the same bytes, since an index names a snapshot.
  const Sheaf& unplaced_through(LogIndex index, const Log& log);
  /// For a sheaf that follows.
  Sheaf unplaced_between(Position from, LogIndex index, const Log& log);
  /// Takes what those gave another seat.
  void inherit(ByteView pieces);

 private:
  void take(const Log& log);
  void add(ByteView item);
  void cut(bool last = false);
  void deliver(const Label& label, ByteView items, bool leading);

  std::function<void(Cut)> deliver_;
  struct {
    Label label;
    Bytes items;
  } open_;
  bool leading_;
  bool ended_ = false;
  std::map<Label, std::weak_ptr<const Bytes>> unplaced_;
  LogIndex handed_through_;
  Sheaf handed_;
};

}  // namespace tw::recording
