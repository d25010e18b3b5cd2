#include "group/snapshot.h"

#include "base/check.h"

namespace tw {
namespace {

constexpr std::size_t kPartBytes = seat::SnapshotPart::kBytesMax;

}  // namespace

SnapshotSender::SnapshotSender(LogIndex index, bool of_sheaf, Bytes bytes)
    : index_(index),
      of_sheaf_(of_sheaf),
      bytes_(std::move(bytes)),
      acknowledged_((bytes_.size() + kPartBytes - 1) / kPartBytes),
      missing_(acknowledged_.size()) {
  TW_CHECK(missing_ <= seat::SnapshotPart::kCountMax);
}

bool SnapshotSender::pump(Group& group, const Correspondent& to, const seat::Heading& heading,
                          Duration patience, Instant now) {
  if (now < resume_at_) return false;
  bool sent = false;
  for (; cursor_ < acknowledged_.size(); ++cursor_) {
    if (acknowledged_[cursor_]) continue;
    const ByteView rest = ByteView{bytes_}.subspan(cursor_ * kPartBytes);
    const ByteView part = rest.first(std::min(rest.size(), kPartBytes));
    if (!group.admits(to, Traffic::kBulk, part.size())) return sent;
    group.send(to,
               seat::SnapshotPart{heading, index_, static_cast<std::uint16_t>(cursor_),
                                  static_cast<std::uint16_t>(acknowledged_.size()), part, of_sheaf_},
               now, Traffic::kBulk);
    sent = true;
  }
  cursor_ = 0;
  resume_at_ = now + patience;
  return sent;
}

bool SnapshotSender::acknowledge(const seat::PartAck& ack) {
  if (ack.index != index_ || ack.part >= acknowledged_.size() || acknowledged_[ack.part]) return false;
  acknowledged_[ack.part] = true;
  --missing_;
  return true;
}

bool SnapshotReceiver::completes(const seat::SnapshotPart& part) {
  const std::pair name{part.heading.epoch, part.index};
  if (name < name_) return false;
  if (name != name_ || held_.size() != part.count) {
    name_ = name;
    held_.assign(part.count, false);
    bytes_.resize(part.count * kPartBytes);
  }
  if (held_[part.part]) return false;
  held_[part.part] = true;

  const std::size_t offset = part.part * kPartBytes;
  if (part.part + 1 == part.count) bytes_.resize(offset + part.bytes.size());
  std::ranges::copy(part.bytes, bytes_.data() + offset);
  if (std::ranges::find(held_, false) != held_.end()) return false;

  held_.clear();
  return true;
}

}  // namespace tw
