// A seat that is new, far behind or unfit is sent the committed state, in parts.
#pragma once

#include <optional>
#include <vector>

#include "group/group.h"

namespace tw {

struct Snapshot {
  LogIndex index;  ///< It stands for every record up to this one.
  Epoch epoch;     ///< That record's.
  Seating seating;
  Bytes content;
  Bytes pieces{};  ///< Those of the match's recording that have such records, and may be on no disk.

  void fields(auto& io) {
    io(index, epoch, seating, content);
    ByteView rest = pieces;
    io(Rest{rest});
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) pieces.assign(rest.begin(), rest.end());
    io.require(seating.revision <= index);
  }
};

class SnapshotSender {
 public:
  explicit SnapshotSender(const Snapshot& snapshot);

  /// Sends as much as the trunk admits, and says if that was any. After the last part it waits for
  /// `patience`, then goes over those that were not acknowledged.
  bool pump(Group& group, const Correspondent& to, const seat::Heading& heading, Duration patience,
            Instant now);
  /// Whether that was news.
  bool acknowledge(const seat::PartAck& ack);

  [[nodiscard]] LogIndex index() const { return index_; }
  [[nodiscard]] bool done() const { return missing_ == 0; }
  [[nodiscard]] double share_done() const {
    return 1 - static_cast<double>(missing_) / static_cast<double>(acknowledged_.size());
  }

 private:
  LogIndex index_;
  Bytes bytes_;
  std::vector<bool> acknowledged_;
  std::size_t missing_;
  std::size_t cursor_ = 0;
  Instant resume_at_ = kLongAgo;
};

class SnapshotReceiver {
 public:
  /// The snapshot, if this was its last missing part.
  std::optional<Snapshot> add(const seat::SnapshotPart& part);

 private:
  std::pair<Epoch, LogIndex> name_;
  Bytes bytes_;
  std::vector<bool> held_;
};

}  // namespace tw
