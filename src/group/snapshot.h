// A seat that is new, far behind or unfit is sent the committed state, in parts.
#pragma once

#include <optional>
#include <vector>

#include "group/group.h"

namespace tw {

/// Pieces of the match's recording that a seat has skipped, and that may be on no disk. Play may be waiting
/// for a snapshot, so that takes only the first sheaf. The seat fetches any others.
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
      : index_(snapshot.index), bytes_(encode(snapshot)), parts_(bytes_.size()) {}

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
  LogIndex index_;
  Bytes bytes_;
  BlobSender parts_;
};

class SnapshotReceiver {
 public:
  /// Answers the part. The snapshot, if this was the last that it lacked.
  std::optional<Snapshot> add(Group& group, const Correspondent& from, const seat::SnapshotPart& part,
                              Instant now);

 private:
  std::pair<Epoch, LogIndex> name_;
  BlobReceiver parts_;
};

}  // namespace tw
