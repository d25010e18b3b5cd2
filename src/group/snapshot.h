// A seat that is new, far behind or unfit is sent the committed state, in parts.
#pragma once

#include <optional>
#include <vector>

#include "group/group.h"

namespace tw {

/// Pieces of the match's recording that a seat has skipped, and that may be on no disk. Play may be waiting
/// for a snapshot, so that takes only the first sheaf. Any others follow it, one by one.
struct Sheaf {
  std::uint32_t more_from = 0;  ///< Unless 0, pieces that begin at this item or later were left out.
  Bytes pieces;

  bool operator==(const Sheaf&) const = default;
  void fields(auto& io) {
    ByteView rest = pieces;
    io(more_from, Rest{rest});
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) pieces.assign(rest.begin(), rest.end());
  }
};

struct Snapshot {
  LogIndex index;  ///< It stands for every record up to this one.
  Epoch epoch;     ///< That record's.
  Seating seating;
  Bytes content;
  Sheaf sheaf{};

  void fields(auto& io) {
    io(index, epoch, seating, content, sheaf);
    io.require(seating.revision <= index);
  }
};

class SnapshotSender {
 public:
  explicit SnapshotSender(const Snapshot& snapshot)
      : SnapshotSender(snapshot.index, false, encode(snapshot)) {}
  /// `number` names the sheaf, and is above any before it in this epoch.
  SnapshotSender(LogIndex number, const Sheaf& sheaf) : SnapshotSender(number, true, encode(sheaf)) {}

  /// Sends as much as the trunk admits, and says if that was any. `patience` is as for a BlobSender.
  bool pump(Group& group, const Correspondent& to, const seat::Heading& heading, Duration patience,
            Instant now);
  /// Whether that was news.
  bool acknowledge(const seat::PartAck& ack, Instant now) {
    return ack.index == index_ && parts_.acknowledge(ack.receipt, now);
  }

  [[nodiscard]] LogIndex index() const { return index_; }
  [[nodiscard]] bool done() const { return parts_.done(); }
  [[nodiscard]] double share_done() const { return parts_.share_done(); }

 private:
  SnapshotSender(LogIndex index, bool of_sheaf, Bytes bytes)
      : index_(index), of_sheaf_(of_sheaf), bytes_(std::move(bytes)), parts_(bytes_.size()) {}

  LogIndex index_;
  bool of_sheaf_;
  Bytes bytes_;
  BlobSender parts_;
};

class SnapshotReceiver {
 public:
  /// Answers the part. The Snapshot or Sheaf, if this was the last that it lacked.
  template <class Whole>
  std::optional<Whole> add(Group& group, const Correspondent& from, const seat::SnapshotPart& part,
                           Instant now) {
    return completes(group, from, part, now) ? decode<Whole>(parts_.take()) : std::nullopt;
  }

 private:
  bool completes(Group& group, const Correspondent& from, const seat::SnapshotPart& part, Instant now);

  std::pair<Epoch, LogIndex> name_;
  BlobReceiver parts_;
};

}  // namespace tw
