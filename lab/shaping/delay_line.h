#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "base/time.h"

namespace tw::lab {

/// How finely the lab's threads keep time. They poll at this period, and never wake for a datagram: that
/// would be charged to the relay that sent it.
inline constexpr Duration kSlot = 500us;

/// Holds packets until their time, give or take half a slot. It is a timing wheel whose slots store their
/// packets end to end, so a packet costs a few sequential copies and, once the slots have grown, no
/// allocation.
template <class Label>
class DelayLine {
 public:
  /// Like a router, it drops what it has no room for.
  static constexpr std::size_t kBytesMax = std::size_t{256} << 20;

  /// Slots are counted from `start`, so threads that started at different times do not all wake at once.
  explicit DelayLine(Instant start) : start_(start) {}

  /// False if the line is full. A label with no bytes, such as a timer, always fits.
  bool push(Instant due, const Label& label, ByteView bytes = {}) {
    if (bytes_held_ + bytes.size() > kBytesMax) return false;
    bytes_held_ += bytes.size();
    fresh_.add({due, label, bytes.size()}, bytes);
    return true;
  }

  /// When the next slot is to be released.
  [[nodiscard]] Instant next_release() const { return start_ + next_ * kSlot; }

  /// Calls `take(due, label, bytes)` for the packets of every slot that is due, in the order pushed within
  /// a slot. It may push.
  void release(Instant now, auto&& take) {
    while (next_release() <= now) release_slot(take);
  }

 private:
  void release_slot(auto& take) {
    file_fresh();
    const std::int64_t current = next_++;
    std::swap(leaving_, slots_[static_cast<std::size_t>(current) % kSlots]);
    bytes_held_ -= leaving_.bytes.size();
    leaving_.empty_into([&](const Entry& entry, ByteView bytes) {
      if (slot_of(entry.due) > current) {
        push(entry.due, entry.label, bytes);  // It waits for a later turn of the wheel.
      } else {
        take(entry.due, entry.label, bytes);
      }
    });
  }

  /// The slots are out of cache, and one push at a time would wait for each in turn.
  void file_fresh() {
    const auto slot_for = [this](const Entry& entry) -> Slot& {
      return slots_[static_cast<std::size_t>(std::max(slot_of(entry.due), next_)) % kSlots];
    };
    for (const Entry& entry : fresh_.entries) {
      const Slot& slot = slot_for(entry);
      prefetch_bytes(slot.entries.data() + slot.entries.size(), sizeof entry);
      prefetch_bytes(slot.bytes.data() + slot.bytes.size(), entry.size);
    }
    fresh_.empty_into([&](const Entry& entry, ByteView bytes) { slot_for(entry).add(entry, bytes); });
  }

  static constexpr std::size_t kSlots = 256;

  struct Entry {
    Instant due;
    Label label;
    std::size_t size;
  };
  struct Slot {
    std::vector<Entry> entries;
    Bytes bytes;

    void add(const Entry& entry, ByteView its_bytes) {
      entries.push_back(entry);
      bytes.insert(bytes.end(), its_bytes.begin(), its_bytes.end());
    }
    void empty_into(auto&& take) {
      const std::uint8_t* next = bytes.data();
      for (const Entry& entry : entries)
        take(entry, ByteView{std::exchange(next, next + entry.size), entry.size});
      entries.clear();
      bytes.clear();
    }
  };

  [[nodiscard]] std::int64_t slot_of(Instant at) const { return (at - start_ + kSlot / 2) / kSlot; }

  std::vector<Slot> slots_{kSlots};
  Slot fresh_;  ///< Pushed since the last slot was released.
  Slot leaving_;
  Instant start_;
  std::int64_t next_ = 0;
  std::size_t bytes_held_ = 0;
};

}  // namespace tw::lab
