#pragma once

#include <xdp/xsk.h>

#include <cstdint>
#include <vector>

namespace tw::net {

/// Keeps an AF_XDP fill ring stocked with receive frames, the warmest first.
///
/// The ring has to be deep, to ride out a stall. But it is a queue, so a frame would wait its whole length
/// between uses, and each packet would be copied into memory that had long left the cache. So a frame just
/// read takes the place of one near the front, and the deep part is touched only in a stall.
///
/// The kernel may be reading that very slot. It gets one frame or the other, so neither is used again until
/// one of them has come back with a packet.
class FrameOffers {
 public:
  /// How far from the front a frame may be put: a turn's packets, on a full shard.
  static constexpr std::uint32_t kWarmFrames = 384;

  /// Offers the first `frames` of the packet memory. The ring has room for twice as many.
  FrameOffers(xsk_ring_prod& ring, std::uint32_t frames, std::uint32_t frame_bytes);

  /// Addresses are offsets in the packet memory, anywhere within their frame.
  void arrived(std::uint64_t address);
  /// For a frame that has arrived, once its packet has been read.
  void offer(std::uint64_t address);
  void publish();

 private:
  static constexpr std::uint32_t kNone = ~0U;

  struct Frame {
    std::uint32_t slot = 0;
    std::uint32_t rival = kNone;  ///< The other frame that has been in that slot.
    bool offered = false;
  };

  bool jump_the_queue(std::uint32_t frame);
  void append(std::uint32_t frame);
  void put(std::uint32_t frame, std::uint32_t slot);

  xsk_ring_prod& ring_;
  int frame_bits_;
  std::vector<Frame> frames_;
  std::uint32_t warm_end_ = 0;  ///< No slot before this is written again, so a frame has one rival at most.
  std::uint32_t unpublished_ = 0;
};

}  // namespace tw::net
