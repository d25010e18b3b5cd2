// A relay's outgoing link, which its players and its trunks share: a rate, a queue that drops at its
// tail, and any loss or delay of its own.
#pragma once

#include <mutex>

#include "audit/live/basics.h"

namespace audit {

// Any thread may call it.
class Line {
 public:
  struct Damage {
    uint32_t loss_percent = 0;
    Time delay{};
  };

  void degrade(Damage damage, uint64_t seed) {
    const std::lock_guard lock(mutex_);
    damage_ = damage;
    dice_ = Dice(seed);
  }
  void restore() { degrade({}, 0); }

  void narrow(uint64_t bytes_per_s, Time buffer) {
    const std::lock_guard lock(mutex_);
    bytes_per_s_ = bytes_per_s;
    buffer_ = buffer;
  }
  void widen() { narrow(0, {}); }

  // How long the datagram is held up, or nothing if it is lost.
  std::optional<Time> carry(size_t bytes) {
    constexpr size_t kHeaderBytes = 28;
    const std::lock_guard lock(mutex_);
    bytes_offered_ += bytes + kHeaderBytes;
    if (dice_.below(100) < damage_.loss_percent) return std::nullopt;
    if (bytes_per_s_ == 0) return damage_.delay;
    const Time wait = std::max(free_at_ - now(), Time{});
    if (wait > buffer_) return std::nullopt;
    free_at_ = now() + wait +
               Time(1s) * static_cast<int64_t>(bytes + kHeaderBytes) / static_cast<int64_t>(bytes_per_s_);
    return wait + damage_.delay;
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
  Damage damage_;
  Dice dice_{0};
};

}  // namespace audit
