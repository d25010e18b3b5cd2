#pragma once

#include <array>
#include <functional>

#include "base/bytes.h"
#include "base/time.h"
#include "net/xdp/divert.h"

namespace tw::net {

/// Sends packets in the buffers of packets that arrive.
///
/// An AF_XDP socket that copies has the kernel allocate, clear and free a buffer for all that it sends. But a
/// relay receives about as many packets as it sends. So a packet waits in a berth, and the XDP program puts
/// it in the buffer of the next one that comes in and turns that round, at no allocation and no system call.
class Quay {
 public:
  /// Takes a finished packet that must leave some other way, and its deadline.
  using Send = std::function<void(ByteView, Instant)>;

  Quay(tw_quay& shared, Send send) : shared_(shared), send_(std::move(send)) {}

  /// Room for a packet, to be filled but for finish_checksum(). Empty if it is too big or no berth is free.
  ByteSpan add(std::size_t size, Instant not_after);
  /// Lets all that has been added since the last call wait until `latest`.
  void close_group(Instant now, Instant latest);
  /// Notes what has left, and takes back what the program refused or has waited until `now`.
  void settle(Instant now);
  void recall_all();

  /// As far as settle() has seen: when the oldest group that is still waiting was closed, or kNever; how many
  /// packets have left from here; and when the last did.
  [[nodiscard]] Instant oldest_waiting() const { return oldest_ == newest_ ? kNever : group(oldest_).closed; }
  [[nodiscard]] std::uint64_t sent() const { return sent_; }
  [[nodiscard]] Instant last_left() const { return last_left_; }

 private:
  struct Group {
    std::uint64_t end = 0;
    Instant closed;
    Instant latest;
  };
  static constexpr std::size_t kGroupsMax = 32;

  tw_berth& berth(std::uint64_t number) { return shared_.berths[number % TW_BERTHS]; }
  [[nodiscard]] const Group& group(std::uint64_t number) const { return groups_[number % kGroupsMax]; }
  void post();
  void recall_until(std::uint64_t end);
  void note_departures();

  tw_quay& shared_;
  Send send_;
  // In this order: berths that are free again, that the program may have, and that are being filled.
  std::uint64_t settled_ = 0;
  std::uint64_t posted_ = 0;
  std::uint64_t added_ = 0;
  std::uint64_t grouped_ = 0;
  std::uint64_t oldest_ = 0;  ///< Of the groups.
  std::uint64_t newest_ = 0;
  std::uint64_t sent_ = 0;
  Instant last_left_ = kLongAgo;
  std::array<Group, kGroupsMax> groups_;
};

}  // namespace tw::net
