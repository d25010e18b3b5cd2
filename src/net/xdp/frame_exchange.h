#pragma once

#include <array>
#include <functional>

#include "base/outlet.h"
#include "net/xdp/divert.h"

namespace tw::net {

/// Sends packets in the buffers of packets that arrive.
///
/// An AF_XDP socket that copies has the kernel allocate, clear and free a buffer for all that it sends. But a
/// relay receives about as many packets as it sends. So a packet waits in a berth, and the XDP program puts
/// it in the buffer of the next one that comes in and turns that round, at no allocation and no system call.
class FrameExchange {
 public:
  /// Takes a finished packet that must leave some other way, and its deadline.
  using Send = std::function<void(ByteView, Instant)>;

  FrameExchange(tw_exchange& shared, Send send) : shared_(shared), send_(std::move(send)) {}

  /// Room for a packet, to be filled but for finish_checksum(). Empty if it is too big or no berth is free.
  ByteSpan add(std::size_t size, Instant not_after);
  /// Lets all that has been added since the last call wait until `latest`.
  Lingering close_group(Instant latest);
  /// Notes what has left, and takes back what the program refused or may not wait beyond `until`.
  void settle(Instant until);
  void recall_all();
  /// What was taken back has been sent.
  void sent_the_rest(Instant now);
  [[nodiscard]] bool has_taken_back() const { return taken_back_; }

  /// What waits now will wait through a sleep, which may last longer than was meant.
  void note_sleep() { slept_ = closed_; }
  /// Not for a while, if such sleeps keep making packets late. See journal/one-stall-cost-three-seconds.md.
  [[nodiscard]] bool may_wait_through_sleep(Instant now) const { return forgiven_at_ <= now + kLossPeriod; }

  [[nodiscard]] bool idle() const { return settled_ == added_; }
  /// Both as far as settle() has seen.
  [[nodiscard]] Instant left_at(Lingering group) const;
  [[nodiscard]] std::uint64_t sent() const { return sent_; }

 private:
  struct Group {
    std::uint64_t end = 0;
    Instant latest;
    Instant left = kNever;
  };
  /// Half of them may be waiting. The rest are remembered.
  static constexpr std::size_t kGroupsMax = 128;
  /// A sleep may make its packets late once in so long. That is at most one beat in 2,400, where the service
  /// level allows one in 1,000.
  static constexpr Duration kLossPeriod = 5s;

  tw_berth& berth(std::uint64_t number) { return shared_.berths[number % TW_BERTHS]; }
  Group& group(std::uint64_t number) { return groups_[number % kGroupsMax]; }
  void post();
  void recall_until(std::uint64_t end);
  void note_departures();
  void date_next_group(Instant left);

  tw_exchange& shared_;
  Send send_;
  // In this order: berths that are free again, that the program may have, and that are being filled.
  std::uint64_t settled_ = 0;
  std::uint64_t posted_ = 0;
  std::uint64_t added_ = 0;
  std::uint64_t grouped_ = 0;
  // Groups likewise: those whose time of leaving is known, those that have left their berths, and the rest.
  std::uint64_t dated_ = 1;
  std::uint64_t vacated_ = 1;
  std::uint64_t closed_ = 1;
  std::uint64_t slept_ = 0;         ///< Undated groups before this one have waited through a sleep.
  Instant forgiven_at_ = kLongAgo;  ///< Each sleep that makes packets late adds kLossPeriod.
  bool taken_back_ = false;         ///< Since sent_the_rest().
  std::uint64_t sent_ = 0;
  Instant last_left_ = kLongAgo;
  std::array<Group, kGroupsMax> groups_;
};

}  // namespace tw::net
