#include "net/xdp/quay.h"

#include <atomic>

#include "base/prefetch.h"
#include "net/xdp/packet.h"

namespace tw::net {
namespace {

static_assert(sizeof(tw_berth) % kCacheLineBytes == 0 && sizeof(tw_quay) % kCacheLineBytes == 0);

constexpr std::uint32_t kBerthsAhead = 4;
/// Few, because a packet that arrives while none is posted is a buffer wasted.
constexpr std::uint32_t kPostBatch = 8;

ByteSpan packet_in(tw_berth& berth) {
  return {berth.out, berth.out_bytes};
}

}  // namespace

ByteSpan Quay::add(std::size_t size, Instant not_after) {
  if (size > TW_BERTH_OUT_BYTES || added_ - released_ == TW_BERTHS) return {};
  if (added_ - posted_ == kPostBatch) post();
  // Ciphers read what they have just written, so a cold berth would hold them up for a whole miss.
  prefetch_bytes(&berth(added_ + kBerthsAhead), 3 * kCacheLineBytes);
  tw_berth& free = berth(added_++);
  free.not_after_ns = not_after.time_since_epoch().count();
  free.out_bytes = static_cast<std::uint32_t>(size);
  return {free.out, size};
}

void Quay::post() {
  for (; posted_ != added_; ++posted_) {
    tw_berth& filled = berth(posted_);
    finish_checksum(packet_in(filled));
    std::atomic_ref(filled.state).store(TW_BERTH_WAITING, std::memory_order_release);
  }
}

/// From the newest back, while the program works from the oldest on. It resumes where the two meet.
void Quay::withdraw() {
  for (std::uint32_t number = posted_; number != added_; ++number) finish_checksum(packet_in(berth(number)));
  for (; posted_ != taken_; --posted_) {
    __u64 expected = TW_BERTH_WAITING;
    if (!std::atomic_ref(berth(posted_ - 1).state).compare_exchange_strong(expected, TW_BERTH_EMPTY)) break;
  }
  added_ = posted_;
}

ByteSpan Quay::take(Instant arrived_by) {
  tw_berth& next = berth(taken_);
  if (taken_ == posted_ ||
      std::atomic_ref(next.state).load(std::memory_order_acquire) != TW_BERTH_EXCHANGED) {
    return {};
  }
  const ByteSpan packet(next.in, next.in_bytes);
  if (arrival_of(packet) > arrived_by) return {};
  prefetch_object(berth(taken_ + kBerthsAhead).state);
  prefetch_bytes(berth(taken_ + kBerthsAhead).in, 2 * kCacheLineBytes);
  last_left_ = arrival_of(packet);
  ++taken_;
  ++sent_;
  return packet;
}

}  // namespace tw::net
