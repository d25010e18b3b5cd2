#include "relay/shard_heap.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "net/clock.h"

namespace tw {
namespace {

constexpr std::size_t kChunkBytes = ShardHeap::kChunkBytes;

void* wait_for_chunk(ShardHeap& heap) {
  for (const Instant give_up = net::now() + 30s; net::now() < give_up; net::sleep_until(net::now() + 1ms)) {
    if (void* const chunk = heap.take()) return chunk;
  }
  return nullptr;
}

TEST(ShardHeap, AFullShardKeepsLessInStock) {
  EXPECT_EQ(ShardHeap::stock_for(40, 0), 22U);
  EXPECT_EQ(ShardHeap::stock_for(40, 0.4), 22U);
  EXPECT_EQ(ShardHeap::stock_for(40, 0.6), 12U);
  EXPECT_EQ(ShardHeap::stock_for(40, 0.8), 7U);
}

TEST(ShardHeap, KeepsMakingChunksThatAreAlignedAndResident) {
  ShardHeap heap;
  for (int count = 0; count < 5; ++count) {
    void* const chunk = wait_for_chunk(heap);
    ASSERT_NE(chunk, nullptr);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(chunk) % kChunkBytes, 0U);
    std::vector<unsigned char> resident(kChunkBytes / getpagesize());
    ASSERT_EQ(mincore(chunk, kChunkBytes, resident.data()), 0);
    EXPECT_TRUE(std::ranges::all_of(resident, [](unsigned char page) { return (page & 1) != 0; }));
    munmap(chunk, kChunkBytes);
  }
}

TEST(ShardHeap, AThreadMayOutgrowItsStockAndLeaveItsMemoryToOthers) {
  std::vector<std::vector<std::size_t>> blocks;
  {
    ShardHeap heap;
    std::jthread([&] {
      heap.adopt();
      // Some are larger than a chunk.
      for (std::size_t index = 0; index < 200; ++index)
        blocks.emplace_back(index % 50 == 0 ? kChunkBytes / 4 : 20'000, index);
    }).join();
  }
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    EXPECT_EQ(std::ranges::count(blocks[index], index), std::ssize(blocks[index]));
  }
}

/// The main thread has jemalloc's first arena, as some shard does once there are more threads than arenas.
[[noreturn]] void free_on_a_fresh_thread_after_adopting() {
  alarm(30);
  ShardHeap heap;
  heap.adopt();
  std::vector<std::vector<char>> blocks(4, std::vector<char>(100'000));
  std::jthread([&] { blocks.clear(); }).join();
  _exit(0);
}

TEST(ShardHeap, AThreadWhoseFirstActIsToFreeDoesNotDeadlock) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(free_on_a_fresh_thread_after_adopting(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tw
