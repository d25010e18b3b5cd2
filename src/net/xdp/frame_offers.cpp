#include "net/xdp/frame_offers.h"

#include <bit>
#include <utility>

#include "base/check.h"

namespace tw::net {
namespace {

/// Slots are numbered for ever, and wrap.
bool before(std::uint32_t slot, std::uint32_t other) {
  return static_cast<std::int32_t>(slot - other) < 0;
}

}  // namespace

FrameOffers::FrameOffers(xsk_ring_prod& ring, std::uint32_t frames, std::uint32_t frame_bytes)
    : ring_(ring), frame_bits_(std::countr_zero(frame_bytes)), frames_(frames), warm_end_(ring.cached_prod) {
  TW_CHECK(std::has_single_bit(frame_bytes));
  for (std::uint32_t frame = 0; frame < frames; ++frame) append(frame);
  publish();
}

void FrameOffers::arrived(std::uint64_t address) {
  Frame& frame = frames_[address >> frame_bits_];
  frame.offered = false;
  const std::uint32_t loser = std::exchange(frame.rival, kNone);
  if (loser == kNone) return;
  frames_[loser].rival = kNone;
  append(loser);
}

void FrameOffers::offer(std::uint64_t address) {
  const auto frame = static_cast<std::uint32_t>(address >> frame_bits_);
  if (!jump_the_queue(frame)) append(frame);
}

void FrameOffers::publish() {
  xsk_ring_prod__submit(&ring_, std::exchange(unpublished_, 0));
}

bool FrameOffers::jump_the_queue(std::uint32_t frame) {
  const std::uint32_t front = __atomic_load_n(ring_.consumer, __ATOMIC_ACQUIRE);
  if (before(warm_end_, front)) warm_end_ = front;
  if (warm_end_ - front >= kWarmFrames || !before(warm_end_, ring_.cached_prod)) return false;

  const std::uint32_t slot = warm_end_++;
  const auto rival = static_cast<std::uint32_t>(*xsk_ring_prod__fill_addr(&ring_, slot) >> frame_bits_);
  // The kernel is slow to say what it has taken: that frame may have been and gone.
  if (!frames_[rival].offered || frames_[rival].slot != slot) return false;
  frames_[rival].rival = frame;
  frames_[frame].rival = rival;
  put(frame, slot);
  return true;
}

void FrameOffers::append(std::uint32_t frame) {
  std::uint32_t slot = 0;
  TW_CHECK(xsk_ring_prod__reserve(&ring_, 1, &slot) == 1);
  put(frame, slot);
  ++unpublished_;
}

void FrameOffers::put(std::uint32_t frame, std::uint32_t slot) {
  frames_[frame].slot = slot;
  frames_[frame].offered = true;
  __atomic_store_n(xsk_ring_prod__fill_addr(&ring_, slot), std::uint64_t{frame} << frame_bits_,
                   __ATOMIC_RELEASE);
}

}  // namespace tw::net
