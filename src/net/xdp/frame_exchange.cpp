#include "net/xdp/frame_exchange.h"

#include <atomic>
#include <utility>

#include "base/prefetch.h"
#include "net/xdp/packet.h"

namespace tw::net {
namespace {

static_assert(sizeof(tw_berth) % kCacheLineBytes == 0 && sizeof(tw_exchange) % kCacheLineBytes == 0);

constexpr std::uint64_t kBerthsAhead = 4;
/// Few, because a packet that arrives while none is posted is a buffer wasted.
constexpr std::uint64_t kPostBatch = 8;
/// A frame is still on time this long after the end of its wait.
constexpr Duration kSpare = 800us;
/// The process's own mark, beside TW_BERTH_WAITING and TW_BERTH_REFUSED.
constexpr __s64 kRecalled = -2;

ByteSpan packet_in(tw_berth& berth) {
  return {berth.packet, berth.bytes};
}

}  // namespace

ByteSpan FrameExchange::add(std::size_t size, Instant not_after) {
  if (size > TW_BERTH_BYTES || added_ - settled_ == TW_BERTHS) return {};
  if (added_ - posted_ == kPostBatch) post();
  // Ciphers read what they have just written, so a cold berth would hold them up for a whole miss.
  prefetch_bytes(&berth(added_ + kBerthsAhead), 3 * kCacheLineBytes);
  tw_berth& free = berth(added_++);
  free.left_ns = TW_BERTH_WAITING;
  free.not_after_ns = not_after.time_since_epoch().count();
  free.bytes = size;
  return {free.packet, size};
}

void FrameExchange::post() {
  for (; posted_ != added_; ++posted_) finish_checksum(packet_in(berth(posted_)));
  std::atomic_ref(shared_.posted).store(posted_, std::memory_order_release);
}

Lingering FrameExchange::close_group(Instant latest) {
  if (std::exchange(grouped_, added_) == added_) return {};
  post();
  if (closed_ - dated_ < kGroupsMax / 2) group(closed_++) = {.latest = latest};
  Group& last = group(closed_ - 1);
  last = {added_, std::min(last.latest, latest)};
  return Lingering{closed_ - 1};
}

void FrameExchange::settle(Instant until) {
  std::uint64_t overdue = 0;
  for (std::uint64_t number = vacated_; number != closed_; ++number) {
    if (group(number).latest <= until) overdue = group(number).end;
  }
  recall_until(overdue);
}

void FrameExchange::recall_all() {
  post();
  recall_until(grouped_ = added_);
}

void FrameExchange::recall_until(std::uint64_t end) {
  const std::atomic_ref claimed(shared_.claimed);
  __u64 first = claimed.load(std::memory_order_relaxed);
  while (first < end && !claimed.compare_exchange_weak(first, end)) {
  }
  for (; first < end; ++first) {
    send_(packet_in(berth(first)), Instant{Duration{berth(first).not_after_ns}});
    berth(first).left_ns = kRecalled;
  }
  note_departures();
}

void FrameExchange::note_departures() {
  while (settled_ != posted_) {
    tw_berth& next = berth(settled_);
    const __s64 left_ns = std::atomic_ref(next.left_ns).load(std::memory_order_acquire);
    if (left_ns == TW_BERTH_WAITING) break;
    if (left_ns == TW_BERTH_REFUSED) send_(packet_in(next), Instant{Duration{next.not_after_ns}});
    taken_back_ |= left_ns < 0;
    sent_ += left_ns > 0 ? 1 : 0;
    last_left_ = std::max(last_left_, Instant{Duration{left_ns}});
    ++settled_;
    if (vacated_ == closed_ || group(vacated_).end != settled_) continue;
    ++vacated_;
    if (!taken_back_) date_next_group(last_left_);
  }
}

void FrameExchange::date_next_group(Instant left) {
  Group& next = group(dated_);
  next.left = left;
  if (dated_++ >= slept_ || left - kSpare <= next.latest) return;
  forgiven_at_ = std::max(forgiven_at_, left) + kLossPeriod;
  slept_ = 0;
}

void FrameExchange::sent_the_rest(Instant now) {
  if (!std::exchange(taken_back_, false)) return;
  last_left_ = now;
  while (dated_ != vacated_) date_next_group(now);
}

Instant FrameExchange::left_at(Lingering group) const {
  const auto number = static_cast<std::uint64_t>(group);
  return closed_ - number <= kGroupsMax ? groups_[number % kGroupsMax].left : last_left_;
}

}  // namespace tw::net
