#include "net/xdp/frame_offers.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

namespace tw::net {
namespace {

constexpr std::uint32_t kFrames = 2048;
constexpr std::uint32_t kFrameBytes = 2048;
/// So that slot numbers wrap during each test.
constexpr std::uint32_t kFirstSlot = ~0U - 5000;

/// The kernel's side of the ring, and the reader's loop, a step at a time.
class Offers : public ::testing::Test {
 protected:
  /// Says how many frames there were to take. The reader is not told.
  std::size_t fill(std::size_t wanted) {
    std::size_t count = 0;
    for (; count < wanted && next != producer; ++count) {
      const std::uint64_t address = slots[next++ % slots.size()];
      EXPECT_TRUE(in_use.insert(address).second) << "two packets in one frame";
      touched.insert(address);
      filled.push_back(address);
    }
    return count;
  }

  void read(std::size_t wanted) {
    std::vector<std::uint64_t> batch;
    for (; batch.size() < wanted && !filled.empty(); filled.pop_front()) {
      batch.push_back(filled.front());
      offers.arrived(filled.front() + 256);
    }
    for (const std::uint64_t address : batch) {
      in_use.erase(address);
      offers.offer(address + 256);
    }
    offers.publish();
  }

  void calm_turns(int turns) {
    for (int turn = 0; turn < turns; ++turn) {
      ASSERT_EQ(fill(200), 200U);
      consumer = next;
      while (!filled.empty()) read(64);
    }
  }

  std::vector<__u64> slots = std::vector<__u64>(std::size_t{2} * kFrames);
  std::uint32_t producer = kFirstSlot;
  std::uint32_t consumer = kFirstSlot;
  std::uint32_t next = kFirstSlot;
  xsk_ring_prod ring{.cached_prod = kFirstSlot,
                     .cached_cons = kFirstSlot + 2 * kFrames,
                     .mask = 2 * kFrames - 1,
                     .size = 2 * kFrames,
                     .producer = &producer,
                     .consumer = &consumer,
                     .ring = slots.data()};
  FrameOffers offers{ring, kFrames, kFrameBytes};
  std::deque<std::uint64_t> filled;
  std::set<std::uint64_t> in_use;
  std::set<std::uint64_t> touched;
};

TEST_F(Offers, SteadyTrafficUsesFewFramesBeforeAndAfterAStall) {
  calm_turns(100);
  EXPECT_LE(touched.size(), FrameOffers::kWarmFrames);

  EXPECT_GE(fill(kFrames), kFrames - FrameOffers::kWarmFrames);
  consumer = next;
  while (!filled.empty()) read(64);
  touched.clear();
  calm_turns(100);
  EXPECT_LE(touched.size(), FrameOffers::kWarmFrames);
}

TEST_F(Offers, NoFrameIsSharedOrLostHoweverLateTheKernelSaysWhatItTook) {
  std::mt19937 dice(5);
  for (int step = 0; step < 20'000; ++step) {
    fill(dice() % (step % 500 == 0 ? kFrames : 60));
    if (dice() % 8 == 0 || next - consumer > kFrames / 2) consumer = next;
    // A driver that does not copy may hand frames back in any order.
    if (!filled.empty()) std::swap(filled.front(), filled[dice() % filled.size()]);
    read(dice() % 100);
  }
  touched.clear();
  for (int lap = 0; lap < 3; ++lap) {
    fill(kFrames);
    consumer = next;
    for (const std::uint64_t address : std::exchange(filled, {})) offers.arrived(address);
    offers.publish();
  }
  EXPECT_EQ(touched.size(), kFrames);
}

}  // namespace
}  // namespace tw::net
