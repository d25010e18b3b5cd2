#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "net/doorbell.h"

namespace tw {

/// Memory for one shard's heap to grow into, which another thread has already faulted in.
///
/// The heap is on huge pages, and the first touch of one stops a thread while it is cleared. In a virtual
/// machine, whose host has to find the memory too, that takes longer than a frame may be late. So
/// the stock is up to half as large as the heap, and 128 MiB, for the matches that a failure brings. And
/// once the shard is busy it is topped up with small pages, since the two threads may share a core.
class ShardHeap {
 public:
  static constexpr std::size_t kChunkBytes = 2 << 20;
  static constexpr std::size_t kChunksMax = 64;

  /// The stock of a heap that takes so many bytes together with it.
  static constexpr std::size_t stock_within(std::size_t bytes) {
    return std::min(bytes / 3, kChunksMax * kChunkBytes);
  }

  /// In chunks. A shard that is nearly full of work has room for few more matches.
  static std::size_t stock_for(std::size_t taken, double busy);

  ShardHeap();
  ShardHeap(const ShardHeap&) = delete;
  ShardHeap& operator=(const ShardHeap&) = delete;
  ~ShardHeap();

  /// The calling thread's allocations draw on it from now on. That thread has to end first.
  void adopt();

  /// The share of its time that the shard has lately been busy.
  void note_load(double busy);

  /// A chunk of zeros that is the caller's for good, or null if none is ready. It never waits. For one
  /// thread only.
  void* take();

 private:
  void restock(const std::stop_token& stop);

  std::array<void*, kChunksMax> stock_{};  ///< A ring, from taken_ up to made_.
  std::atomic<std::size_t> taken_ = 0;
  std::atomic<std::size_t> made_ = 0;
  std::atomic<double> busy_ = 0;
  std::atomic<unsigned> node_;  ///< The NUMA node on which the last chunk was taken.
  net::Doorbell wanted_;
  std::jthread thread_;
};

}  // namespace tw
