#include "net/xdp/receive_ring.h"

#include <bpf/bpf.h>
#include <unistd.h>

#include <cstring>

#include "base/prefetch.h"
#include "net/xdp/divert.h"

namespace tw::net {
namespace {

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kAheadBytes = 1024;
/// Most packets fit this, and a copy of a fixed size takes no branch.
constexpr std::size_t kUsualBytes = 128;

}  // namespace

ReceiveRing::ReceiveRing(std::size_t bytes)
    : bytes_(bytes),
      map_(checked(
          bpf_map_create(BPF_MAP_TYPE_RINGBUF, "tw_ring", 0, 0, static_cast<std::uint32_t>(bytes), nullptr),
          "cannot make a BPF ring, which needs CAP_BPF")),
      consumed_(map_memory<std::uint64_t>(kPageBytes, map_.get())),
      produced_(map_memory<const std::uint64_t>(kPageBytes, map_.get(), kPageBytes)),
      records_(map_memory<const std::uint8_t>(2 * bytes, map_.get(), 2 * kPageBytes)),
      copies_(kBatch * (TW_PACKET_BYTES_MAX + kCacheLineBytes)) {
  packets_.reserve(kBatch);
}

ReceiveRing::Batch ReceiveRing::receive() {
  packets_.clear();
  const std::uint64_t end = __atomic_load_n(produced_.get(), __ATOMIC_ACQUIRE);
  std::uint64_t next = consumed_[0];
  for (std::uint8_t* copy = copies_.data(); next != end && packets_.size() < kBatch;) {
    const std::uint8_t* const record = &records_[next & (bytes_ - 1)];
    const auto room = __atomic_load_n(reinterpret_cast<const std::uint32_t*>(record), __ATOMIC_ACQUIRE);
    if ((room & BPF_RINGBUF_BUSY_BIT) != 0) break;
    next += BPF_RINGBUF_HDR_SZ + room;
    if (end - next > kAheadBytes) prefetch_bytes(record + kAheadBytes, kUsualBytes);

    const std::uint8_t* const packet = record + BPF_RINGBUF_HDR_SZ;
    tw_arrival arrival{};
    std::memcpy(&arrival, packet, sizeof arrival);
    const std::size_t bytes = arrival.packet_bytes;
    std::memcpy(copy, packet, kUsualBytes - BPF_RINGBUF_HDR_SZ);
    if (bytes > kUsualBytes - BPF_RINGBUF_HDR_SZ) std::memcpy(copy, packet, bytes);
    packets_.emplace_back(copy, bytes);
    copy += (bytes + kCacheLineBytes - 1) / kCacheLineBytes * kCacheLineBytes;
  }
  __atomic_store_n(consumed_.get(), next, __ATOMIC_RELEASE);
  return {packets_, packets_.size() == kBatch, next == end};
}

}  // namespace tw::net
