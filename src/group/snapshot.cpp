#include "group/snapshot.h"

namespace tw {

bool SnapshotSender::pump(Group& group, const Correspondent& to, const seat::Heading& heading,
                          Duration patience, Instant now) {
  bool sent = false;
  for (; parts_.has_next(patience, now) && group.admits(to, Traffic::kBulk, BlobPart::kBytesMax); sent = true)
    group.send(to, seat::SnapshotPart{heading, index_, parts_.next(bytes_, now)}, now, Traffic::kBulk);
  return sent;
}

std::optional<Snapshot> SnapshotReceiver::add(Group& group, const Correspondent& from,
                                              const seat::SnapshotPart& part, Instant now) {
  seat::PartAck ack{group.epoch(), part.heading.tag, part.index};
  const std::pair name{part.heading.epoch, part.index};
  const bool is_wanted = name >= name_;
  if (is_wanted) {
    if (std::exchange(name_, name) != name) parts_ = {};
    parts_.add(part.part);
  }
  // None of an older one is lacking.
  ack.receipt = is_wanted ? parts_.receipt_for(part.part) : BlobReceipt{BlobPart::kCountMax};
  group.send(from, ack, now);
  return is_wanted && parts_.is_whole() ? decode<Snapshot>(parts_.take()) : std::nullopt;
}

}  // namespace tw
