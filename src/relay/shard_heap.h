#pragma once

#include <array>
#include <atomic>
#include <thread>

#include "net/doorbell.h"

namespace tw {

/// Memory for one shard's heap to grow into, which another thread has already faulted in.
///
/// The heap is on huge pages, and the first touch of one stops a thread while it is cleared. In a virtual
/// machine, whose host has to find the memory too, that takes longer than a frame may be late.
class ShardHeap {
 public:
  static constexpr std::size_t kChunkBytes = 2 << 20;

  ShardHeap();
  ShardHeap(const ShardHeap&) = delete;
  ShardHeap& operator=(const ShardHeap&) = delete;
  ~ShardHeap();

  /// The calling thread's allocations draw on it from now on. That thread has to end first.
  void adopt();

  /// A chunk of zeros that is the caller's for good, or null if none is ready. It never waits.
  void* take();

 private:
  void restock(const std::stop_token& stop);

  std::array<std::atomic<void*>, 2> ready_{};
  std::atomic<unsigned> node_;  ///< The NUMA node on which the last chunk was taken.
  net::Doorbell taken_;
  std::jthread thread_;
};

}  // namespace tw
