#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <vector>

#include "base/check.h"

namespace tw {

/// Carries messages in order from one thread to one other, and never blocks either. What does not fit
/// the ring waits on the sender's side until a later send() or push_backlog().
template <class Message>
class Channel {
 public:
  static constexpr std::size_t kRingSlots = 1024;
  /// Minutes of traffic. A thread that takes none of it is stuck, and the mesh is better off if its relay
  /// crashes than if it lingers.
  static constexpr std::size_t kBacklogMax = std::size_t{1} << 20;

  void send(Message message) {
    if (push_backlog() && push(message)) return;
    TW_CHECK(backlog_.size() < kBacklogMax);
    backlog_.push_back(std::move(message));
  }

  /// For the sender. True if nothing is left waiting on its side.
  bool push_backlog() {
    while (!backlog_.empty() && push(backlog_.front())) backlog_.pop_front();
    return backlog_.empty();
  }

  /// Hands `take` the messages that are in the ring now, or the first `limit` of them.
  void receive(auto&& take, std::size_t limit = kRingSlots) {
    std::size_t next = taken_.load(std::memory_order_relaxed);
    const std::size_t end = std::min(sent_.load(std::memory_order_acquire), next + limit);
    for (; next != end; ++next) {
      Message message = std::move(ring_[next % kRingSlots]);
      taken_.store(next + 1, std::memory_order_release);
      take(std::move(message));
    }
  }

 private:
  bool push(Message& message) {
    const std::size_t next = sent_.load(std::memory_order_relaxed);
    if (next - taken_.load(std::memory_order_acquire) == kRingSlots) return false;
    ring_[next % kRingSlots] = std::move(message);
    sent_.store(next + 1, std::memory_order_release);
    return true;
  }

  std::vector<Message> ring_ = std::vector<Message>(kRingSlots);
  std::deque<Message> backlog_;
  alignas(64) std::atomic<std::size_t> sent_{0};
  alignas(64) std::atomic<std::size_t> taken_{0};
};

}  // namespace tw
