#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "net/xdp/divert.h"

namespace tw::net {

/// Sends packets in the buffers of packets that arrive.
///
/// An AF_XDP socket that copies has the kernel allocate, clear and free a buffer for all that it sends. But a
/// relay receives about as many packets as it sends. So a packet waits in a berth, and the XDP program swaps
/// it with the next one that comes in and turns the buffer round, at no allocation and no system call.
class Quay {
 public:
  explicit Quay(tw_quay& shared) : shared_(shared) {}

  /// Room for a packet, to be filled but for finish_checksum(). Empty if it is too big or no berth is free.
  ByteSpan add(std::size_t size, Instant not_after);
  /// Lets the program have all that has been added. It may have some already.
  void post();
  /// Takes back all that has not left, and hands `send` each finished packet and its deadline, the oldest
  /// first.
  void recall(auto&& send) {
    const std::uint32_t end = added_;
    withdraw();
    for (std::uint32_t number = added_; number != end; ++number) {
      const tw_berth& recalled = berth(number);
      send(ByteView(recalled.out, recalled.out_bytes), Instant{Duration{recalled.not_after_ns}});
    }
  }

  /// The next packet that was left in exchange, if it arrived by then. It is good until release().
  ByteSpan take(Instant arrived_by);
  void release() { released_ = taken_; }

  /// Every packet has been recalled, or has left and had its exchange taken.
  [[nodiscard]] bool idle() const { return taken_ == added_; }
  /// As far as take() has seen: how many have left, and when the last did.
  [[nodiscard]] std::uint64_t sent() const { return sent_; }
  [[nodiscard]] Instant last_left() const { return last_left_; }

 private:
  tw_berth& berth(std::uint32_t number) { return shared_.berths[number % TW_BERTHS]; }
  void withdraw();

  tw_quay& shared_;
  // Berths are numbered for ever. In order: lent to the reader, with the program, and being filled.
  std::uint32_t released_ = 0;
  std::uint32_t taken_ = 0;
  std::uint32_t posted_ = 0;
  std::uint32_t added_ = 0;
  std::uint64_t sent_ = 0;
  Instant last_left_ = kLongAgo;
};

}  // namespace tw::net
