#pragma once

#include <vector>

#include "base/footprint.h"
#include "group/record.h"

namespace tw {

/// One seat's copy of the recent records, kept as they travel: end to end, each after its length.
class Log {
 public:
  /// Empties the log, so that it continues from a snapshot of everything up to `index`.
  void restart_after(LogIndex index, Epoch epoch, Seating seating);

  /// `written` is for the authority that wrote the record. False if the record is malformed.
  [[nodiscard]] bool append(const Record& record, ByteView encoded, Instant written = kLongAgo);
  /// Takes another seat's records, in place of any of ours that differ. Returns how far the two logs are now
  /// known to agree, or nothing if the run does not follow from this log.
  [[nodiscard]] std::optional<LogIndex> merge(const RecordRun& run);
  void commit_through(LogIndex index);
  /// May forget `index` and all before it, all of them committed.
  void cut_through(LogIndex index);

  /// The record before the oldest that is held. Only its epoch is known.
  [[nodiscard]] LogIndex base() const { return base_; }
  [[nodiscard]] LogIndex last() const { return base_ + static_cast<std::int64_t>(slots_.size()); }
  [[nodiscard]] LogIndex committed() const { return committed_; }
  [[nodiscard]] Position end() const { return {epoch_at(last()), last()}; }
  [[nodiscard]] Epoch epoch_at(LogIndex index) const {
    return index == base_ ? base_epoch_ : slot(index).epoch;
  }
  [[nodiscard]] Instant written_at(LogIndex index) const { return slot(index).written; }
  [[nodiscard]] Record record(LogIndex index) const;
  /// Whether a log that ends there is a prefix of this one.
  [[nodiscard]] bool contains(Position position) const {
    return position.index >= base_ && position.index <= last() && epoch_at(position.index) == position.epoch;
  }

  struct Run {
    ByteView bytes;
    LogIndex last;
  };
  /// Records from `first` on: at least one, and no more than fit.
  [[nodiscard]] Run run_from(LogIndex first, std::size_t bytes_max) const;

  [[nodiscard]] std::size_t bytes_after(LogIndex index) const { return bytes_.size() - end_of(index); }

  /// It has no seats until the first snapshot.
  [[nodiscard]] const Seating& seating() const { return seatings_.back(); }
  [[nodiscard]] const Seating& seating_at(LogIndex index) const;
  /// Whether it has ever held a kClosed record. That needs no commit: it is written only once true. The
  /// match's conclusion is then committed here too, whichever way that record came.
  [[nodiscard]] bool closed() const { return closed_; }

  /// The newest record that it has held which says that the clock slipped, or a snapshot that may stand for
  /// one.
  [[nodiscard]] Position last_slip() const { return last_slip_; }

  /// What the next append will touch.
  void trace(Footprint& footprint) const {
    footprint.add_end(slots_);
    footprint.add_end(bytes_);
    footprint.add_object(seating());
  }
  void prefetch_end() const {
    tw::prefetch_end(slots_);
    tw::prefetch_end(bytes_);
    prefetch_object(seating());
  }

 private:
  struct Slot {
    std::uint32_t end;  ///< In bytes_.
    Epoch epoch;
    Instant written;
  };

  /// Drops `index` and all after it, none of them committed.
  void truncate_from(LogIndex index);
  [[nodiscard]] const Slot& slot(LogIndex index) const;
  [[nodiscard]] std::uint32_t end_of(LogIndex index) const { return index == base_ ? 0 : slot(index).end; }

  LogIndex base_;
  Epoch base_epoch_;
  LogIndex committed_;  ///< base_ <= committed_ <= last().
  bool closed_ = false;
  Position last_slip_;
  std::vector<Slot> slots_;
  Bytes bytes_;
  std::vector<Seating> seatings_{1};  ///< The one in force at base_, then every later one.
};

}  // namespace tw
