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

  /// `lease_end` is for the authority that wrote the record. False if the record is malformed.
  [[nodiscard]] bool append(const Record& record, ByteView encoded, Instant lease_end = kLongAgo);
  /// Drops `index` and all after it, none of them committed.
  void truncate_from(LogIndex index);
  void commit_through(LogIndex index);
  /// May forget `index` and all before it, all of them committed.
  void cut_through(LogIndex index);

  /// The record before the oldest that is held. Only its epoch is known.
  [[nodiscard]] LogIndex base() const { return base_; }
  [[nodiscard]] LogIndex last() const { return base_ + static_cast<std::int64_t>(slots_.size()); }
  [[nodiscard]] LogIndex committed() const { return committed_; }
  [[nodiscard]] Epoch epoch_at(LogIndex index) const {
    return index == base_ ? base_epoch_ : slot(index).epoch;
  }
  [[nodiscard]] Instant lease_end(LogIndex index) const { return slot(index).lease_end; }
  [[nodiscard]] Record record(LogIndex index) const;

  struct Run {
    ByteView bytes;
    LogIndex last;
  };
  /// Records from `first` on: at least one, and no more than fit.
  [[nodiscard]] Run run_from(LogIndex first, std::size_t bytes_max) const;

  [[nodiscard]] const Seating& seating() const { return seatings_.back(); }
  [[nodiscard]] const Seating& seating_at(LogIndex index) const;
  /// Whether it has ever held a kClosed record. That needs no commit: it is written only once true.
  [[nodiscard]] bool closed() const { return closed_; }

  /// What the next append will touch.
  void trace(Footprint& footprint) const {
    footprint.add_end(slots_);
    footprint.add_end(bytes_);
    footprint.add_object(seating());
    footprint.add_elements(seating().seats);
  }

 private:
  struct Slot {
    std::uint32_t end;  ///< In bytes_.
    Epoch epoch;
    Instant lease_end;
  };

  [[nodiscard]] const Slot& slot(LogIndex index) const;
  [[nodiscard]] std::uint32_t end_of(LogIndex index) const { return index == base_ ? 0 : slot(index).end; }

  LogIndex base_;
  Epoch base_epoch_;
  LogIndex committed_;  ///< base_ <= committed_ <= last().
  bool closed_ = false;
  std::vector<Slot> slots_;
  Bytes bytes_;
  std::vector<Seating> seatings_{1};  ///< The one in force at base_, then every later one.
};

}  // namespace tw
