// A relay's outgoing link, which its players and its trunks share: a rate, and a queue that drops at its
// tail.
#pragma once

#include <mutex>

#include "audit/live/basics.h"

namespace audit {

// Any thread may call it.
class Line {
 public:
  void narrow(uint64_t bytes_per_s, Time buffer) {
    const std::lock_guard lock(mutex_);
    bytes_per_s_ = bytes_per_s;
    buffer_ = buffer;
  }
  void widen() { narrow(0, {}); }

  // How long the datagram waits in the queue, or nothing if that is full.
  std::optional<Time> carry(size_t bytes) {
    constexpr size_t kHeaderBytes = 28;
    const std::lock_guard lock(mutex_);
    bytes_offered_ += bytes + kHeaderBytes;
    if (bytes_per_s_ == 0) return Time{};
    const Time wait = std::max(free_at_ - now(), Time{});
    if (wait > buffer_) return std::nullopt;
    free_at_ = now() + wait +
               Time(1s) * static_cast<int64_t>(bytes + kHeaderBytes) / static_cast<int64_t>(bytes_per_s_);
    return wait;
  }

  uint64_t bytes_offered() const {
    const std::lock_guard lock(mutex_);
    return bytes_offered_;
  }

 private:
  mutable std::mutex mutex_;
  uint64_t bytes_per_s_ = 0;  // 0 while it has no limit.
  Time buffer_{};
  Time free_at_{};
  uint64_t bytes_offered_ = 0;
};

}  // namespace audit
