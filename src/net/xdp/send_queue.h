#pragma once

#include <xdp/xsk.h>

#include <memory>
#include <vector>

#include "net/port.h"
#include "net/xdp/interface.h"
#include "net/xdp/mapping.h"

namespace tw::net {

/// An AF_XDP socket on one queue of an interface, with its rings and its packet memory. It sends whole
/// Ethernet packets, without copying where the driver can.
class SendQueue {
 public:
  /// What the kernel sends in one call when it copies.
  static constexpr std::uint32_t kSendBatch = 32;

  /// Going without copies needs an XDP program in the driver. Throws std::system_error.
  SendQueue(const Interface& interface, std::uint32_t index, bool may_spare_copies);
  SendQueue(const SendQueue&) = delete;
  SendQueue& operator=(const SendQueue&) = delete;

  [[nodiscard]] bool zero_copy() const { return receive_frames_ != 0; }
  /// The kernel takes packets from it. One that has no sending side, or is down, gives no other sign of that.
  [[nodiscard]] bool moves() const { return fruitless_flushes_ < kFruitlessFlushesMax; }
  /// Sends a packet that no host accepts. It does not count as moving until that has gone.
  void try_out(const Mac& own);
  [[nodiscard]] const PortCounters& counters() const { return counters_; }

  /// Room for a packet, to be filled before the next call but for finish_checksum(). Empty if all the room
  /// is in flight. It leaves by the next flush(), or later if the device is busy, but not after `not_after`.
  ByteSpan add(std::size_t size, Instant not_after);
  /// The same for a packet whose checksum is finished. It is lost if there is no room.
  void add_copy(ByteView packet, Instant not_after);
  void flush();

 private:
  struct Outgoing {
    ByteSpan packet;
    Instant not_after;
    bool finished = false;
  };

  static constexpr std::uint32_t kFruitlessFlushesMax = 64;

  /// Returns libxdp's result.
  int bind(const Interface& interface, std::uint32_t index, std::uint32_t receive_frames);
  void lend_to_driver();
  [[nodiscard]] int descriptor() const { return xsk_socket__fd(socket_.get()); }
  void submit();
  void spoil_expired();
  void reclaim();
  [[nodiscard]] std::uint32_t unread_by_kernel() const;
  [[nodiscard]] std::uint64_t offset_of(ByteView packet) const;

  xsk_ring_prod fill_{};
  xsk_ring_prod transmit_{};
  xsk_ring_cons completed_{};
  Mapping<std::uint8_t> memory_;
  std::unique_ptr<xsk_umem, decltype(&xsk_umem__delete)> umem_{nullptr, xsk_umem__delete};
  std::unique_ptr<xsk_socket, decltype(&xsk_socket__delete)> socket_{nullptr, xsk_socket__delete};

  std::vector<std::uint64_t> free_frames_;  ///< A stack, so that a few frames stay in the cache.
  std::vector<Outgoing> waiting_;
  std::vector<Outgoing> in_ring_;  ///< By slot of the transmit ring.
  std::uint32_t receive_frames_ = 0;
  std::uint32_t read_by_kernel_ = 0;  ///< At the end of the last flush.
  std::uint32_t fruitless_flushes_ = 0;
  PortCounters counters_;
};

}  // namespace tw::net
