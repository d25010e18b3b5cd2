#include "net/xdp/send_queue.h"

#include <fmt/format.h>
#include <net/ethernet.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/check.h"
#include "base/prefetch.h"
#include "net/clock.h"
#include "net/descriptor.h"
#include "net/xdp/packet.h"

namespace tw::net {
namespace {

/// Some drivers go without copying only if a frame is a page.
constexpr std::uint32_t kFrameBytes = 4096;
/// Such a driver receives all of the queue's packets in our frames, so the longest must fit one.
constexpr int kZeroCopyMtuMax = 3498;
/// Enough for the largest of their rings, which is `ice`'s of 8,160.
constexpr std::uint32_t kReceiveFrames = 8192;
constexpr std::uint32_t kSendFrames = 2048;

/// Packets that all began at the start of their frames would share a few cache sets.
constexpr std::uint32_t kStaggerBytes = 64;
constexpr std::uint32_t kStaggers = 32;
static_assert(kStaggerBytes * (kStaggers - 1) + kIpv6HeadersBytes + kPayloadBytesMax <= kFrameBytes);

constexpr std::ptrdiff_t kFramesAhead = 3;
constexpr std::size_t kUsualPacketBytes = 192;

/// The kernel frees a dead process's queue in the background, so a quick restart can find it still taken.
constexpr Duration kBindPatience = 3s;

/// libxdp returns its errors, negated.
void check_xsk(int result, const std::string& what) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), what);
}

}  // namespace

SendQueue::SendQueue(const Interface& interface, std::uint32_t index, bool may_spare_copies)
    : in_ring_(kSendFrames) {
  if (!may_spare_copies || interface.mtu > kZeroCopyMtuMax || bind(interface, index, kReceiveFrames) < 0)
    check_xsk(bind(interface, index, 0), fmt::format("cannot use queue {} of {}", index, interface.name));
  pollfd wake_the_driver{.fd = descriptor(), .events = POLLIN};
  poll(&wake_the_driver, 1, 0);

  // Copied packets count against the send buffer until the device is done with them.
  const int buffer_bytes = kSendFrames * kFrameBytes;
  checked(setsockopt(descriptor(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof buffer_bytes),
          "cannot size the AF_XDP send buffer");
  for (std::uint64_t frame = receive_frames_; frame < receive_frames_ + kSendFrames; ++frame) {
    free_frames_.push_back(frame * kFrameBytes + frame % kStaggers * kStaggerBytes);
  }
  waiting_.reserve(kSendBatch);
}

int SendQueue::bind(const Interface& interface, std::uint32_t index, std::uint32_t receive_frames) {
  receive_frames_ = receive_frames;
  const std::size_t bytes = std::size_t{receive_frames + kSendFrames} * kFrameBytes;
  umem_.reset();
  memory_ = map_memory<std::uint8_t>(bytes);
  madvise(memory_.get(), bytes, MADV_HUGEPAGE);
  // The kernel is slow to publish what it has taken from a ring, so ours have room for every frame twice.
  const xsk_umem_config memory{
      .fill_size = 2 * kReceiveFrames, .comp_size = kSendFrames, .frame_size = kFrameBytes};
  const xsk_socket_config rings{.tx_size = 2 * kSendFrames,
                                .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD,
                                .bind_flags = static_cast<std::uint16_t>(
                                    XDP_USE_NEED_WAKEUP | (zero_copy() ? XDP_ZEROCOPY : XDP_COPY))};
  for (const Instant give_up = now() + kBindPatience;; sleep_until(now() + 20ms)) {
    xsk_umem* umem = nullptr;
    umem_.reset();
    check_xsk(xsk_umem__create(&umem, memory_.get(), bytes, &fill_, &completed_, &memory),
              "cannot register packet memory, which needs CAP_NET_RAW and CAP_IPC_LOCK");
    umem_.reset(umem);
    lend_to_driver();
    xsk_socket* socket = nullptr;
    const int result =
        xsk_socket__create(&socket, interface.name.c_str(), index, umem, nullptr, &transmit_, &rings);
    socket_.reset(socket);
    if (result != -EBUSY || now() > give_up) return result;
  }
}

/// Before the bind, since Intel's drivers take their buffers then. The XDP program never hands one of these
/// frames to us, so the driver keeps them for good.
void SendQueue::lend_to_driver() {
  std::uint32_t slot = 0;
  TW_CHECK(xsk_ring_prod__reserve(&fill_, receive_frames_, &slot) == receive_frames_);
  for (std::uint64_t frame = 0; frame < receive_frames_; ++frame)
    *xsk_ring_prod__fill_addr(&fill_, slot++) = frame * kFrameBytes;
  xsk_ring_prod__submit(&fill_, receive_frames_);
}

void SendQueue::try_out(const Mac& own) {
  std::array<std::uint8_t, ETH_ZLEN> packet{};
  std::ranges::copy(own, std::ranges::copy(own, packet.begin()).out);
  spoil(packet);
  add_copy(packet, kNever);
  fruitless_flushes_ = kFruitlessFlushesMax;
  flush();
}

ByteSpan SendQueue::add(std::size_t size, Instant not_after) {
  if (waiting_.size() == kSendBatch || free_frames_.empty()) flush();
  if (free_frames_.empty()) return {};
  const ByteSpan room(memory_.get() + free_frames_.back(), size);
  free_frames_.pop_back();
  // Ciphers read what they have just written, so a cold frame would hold them up for a whole miss.
  if (std::ssize(free_frames_) >= kFramesAhead) {
    prefetch_bytes(memory_.get() + free_frames_.end()[-kFramesAhead], kUsualPacketBytes);
  }
  waiting_.emplace_back() = {room, not_after};
  return room;
}

void SendQueue::add_copy(ByteView packet, Instant not_after) {
  const ByteSpan room = add(packet.size(), not_after);
  if (room.empty()) return void(++counters_.unsent);
  std::ranges::copy(packet, room.begin());
  waiting_.back().finished = true;
}

void SendQueue::flush() {
  submit();
  // Goes on for as long as the device takes packets. What it does not take waits for the next flush.
  for (std::uint32_t unread = unread_by_kernel(); unread > 0;) {
    if (xsk_ring_prod__needs_wakeup(&transmit_) == 0) break;
    spoil_expired();
    // It ends at a packet that the device drops, which is then behind it.
    if (::send(descriptor(), nullptr, 0, MSG_DONTWAIT) < 0 && errno == EBUSY) {
      --counters_.sent;
      ++counters_.unsent;
    }
    const std::uint32_t before = std::exchange(unread, unread_by_kernel());
    if (unread == before) break;
  }
  const std::uint32_t unread = unread_by_kernel();
  const std::uint32_t before = std::exchange(read_by_kernel_, transmit_.cached_prod - unread);
  fruitless_flushes_ =
      unread == 0 || read_by_kernel_ != before ? 0 : std::min(fruitless_flushes_ + 1, kFruitlessFlushesMax);
  reclaim();
}

void SendQueue::submit() {
  if (waiting_.empty()) return;
  const Instant leaving = now();
  std::uint32_t count = 0;
  for (const Outgoing& outgoing : waiting_) {
    if (outgoing.not_after < leaving) {
      free_frames_.push_back(offset_of(outgoing.packet));
      ++counters_.expired;
      continue;
    }
    if (!outgoing.finished) finish_checksum(outgoing.packet);
    std::uint32_t slot = 0;
    TW_CHECK(xsk_ring_prod__reserve(&transmit_, 1, &slot) == 1);
    *xsk_ring_prod__tx_desc(&transmit_, slot) = {.addr = offset_of(outgoing.packet),
                                                 .len = static_cast<std::uint32_t>(outgoing.packet.size())};
    in_ring_[slot % kSendFrames] = outgoing;
    ++count;
  }
  xsk_ring_prod__submit(&transmit_, count);
  counters_.sent += count;
  waiting_.clear();
}

/// A packet cannot be taken out of the ring, but until the kernel reads it, it can be changed.
void SendQueue::spoil_expired() {
  const Instant leaving = now();
  const std::uint32_t unread = unread_by_kernel();
  for (std::uint32_t index = 0; index < unread; ++index) {
    Outgoing& outgoing = in_ring_[(transmit_.cached_prod - unread + index) % kSendFrames];
    if (outgoing.not_after >= leaving) continue;
    spoil(outgoing.packet);
    outgoing.not_after = kNever;
    --counters_.sent;
    ++counters_.expired;
  }
}

void SendQueue::reclaim() {
  std::uint32_t first = 0;
  const std::uint32_t count = xsk_ring_cons__peek(&completed_, kSendFrames, &first);
  for (std::uint32_t index = 0; index < count; ++index) {
    free_frames_.push_back(*xsk_ring_cons__comp_addr(&completed_, first + index));
  }
  xsk_ring_cons__release(&completed_, count);
}

std::uint32_t SendQueue::unread_by_kernel() const {
  return transmit_.cached_prod - __atomic_load_n(transmit_.consumer, __ATOMIC_ACQUIRE);
}

std::uint64_t SendQueue::offset_of(ByteView packet) const {
  return static_cast<std::uint64_t>(packet.data() - memory_.get());
}

}  // namespace tw::net
