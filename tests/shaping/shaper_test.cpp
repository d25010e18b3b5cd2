#include "lab/shaping/shaper.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace tw::lab {
namespace {

constexpr int kPackets = 200'000;
constexpr Instant kStart{100s};

Instant sent_at(int packet) {
  return kStart + packet * 5ms;
}

std::vector<Passage> send_through(const Link& link, std::uint64_t seed = 1) {
  Shaper shaper(link, seed, kStart);
  std::vector<Passage> passages;
  for (int packet = 0; packet < kPackets; ++packet) passages.push_back(shaper.pass(sent_at(packet)));
  return passages;
}

double pct_with_copies(const std::vector<Passage>& passages, std::size_t copies) {
  return 100.0 * static_cast<double>(std::ranges::count(passages, copies, &Passage::copies)) / kPackets;
}

TEST(Shaper, AnEmptyLinkChangesNothing) {
  const auto passages = send_through({});
  for (int packet = 0; packet < kPackets; ++packet) {
    ASSERT_EQ(passages[packet].copies, 1U);
    ASSERT_EQ(passages[packet].times[0], sent_at(packet));
  }
}

TEST(Shaper, JitterIsUniformAboveTheDelay) {
  const auto passages = send_through({.delay = 3ms, .jitter = 10ms});
  std::map<std::int64_t, int> by_ms;
  for (int packet = 0; packet < kPackets; ++packet)
    ++by_ms[to_ms(passages[packet].times[0] - sent_at(packet))];
  ASSERT_EQ(by_ms.size(), 10U);
  for (std::int64_t ms = 3; ms < 13; ++ms) EXPECT_NEAR(by_ms[ms], kPackets * 0.1, kPackets * 0.005);
}

TEST(Shaper, LossesComeAtTheRateAndInRunsOfTheMeanLength) {
  const auto passages = send_through({.loss_pct = 5, .loss_burst = 8});
  int runs = 0;
  for (int packet = 1; packet < kPackets; ++packet) {
    if (passages[packet].copies < passages[packet - 1].copies) ++runs;
  }
  EXPECT_NEAR(pct_with_copies(passages, 0), 5, 0.5);
  EXPECT_NEAR(pct_with_copies(passages, 0) / 100 * kPackets / runs, 8, 0.6);
}

TEST(Shaper, KeepsTheLossRateAtItsExtremes) {
  EXPECT_EQ(pct_with_copies(send_through({.loss_pct = 100, .loss_burst = 3}), 0), 100);
  EXPECT_NEAR(pct_with_copies(send_through({.loss_pct = 80, .loss_burst = 1}), 0), 80, 0.5);
  EXPECT_EQ(pct_with_copies(send_through({.loss_burst = 4}), 0), 0);
}

TEST(Shaper, DuplicatesAndHoldsBackItsShare) {
  EXPECT_NEAR(pct_with_copies(send_through({.duplicate_pct = 30}), 2), 30, 0.5);
  const auto passages = send_through({.reorder_pct = 10});
  int held = 0;
  for (int packet = 0; packet < kPackets; ++packet) {
    if (passages[packet].times[0] == sent_at(packet) + kReorderHold) ++held;
  }
  EXPECT_NEAR(held, kPackets * 0.1, kPackets * 0.005);
}

TEST(Shaper, AStallReleasesItsPacketsTogether) {
  std::map<Instant, int> released;
  for (const Passage& passage : send_through({.stall_every = 2s, .stall = 100ms}))
    ++released[passage.times[0]];
  const auto stalls = std::ranges::count_if(released, [](const auto& batch) { return batch.second == 20; });
  EXPECT_NEAR(static_cast<double>(stalls), 500, 60);
}

TEST(Shaper, LoopsATraceWithHalfOfEachRoundTrip) {
  const Link link{.trace = std::make_shared<Trace>(
                      std::vector<Trace::Sample>{{0ms, 20ms}, {10ms, 60ms}, {20ms, {}, true}, {30ms, 30ms}})};
  EXPECT_EQ(link.base_round_trip(), 30ms);
  Shaper shaper(link, 1, kStart, 10ms);
  EXPECT_EQ(shaper.pass(kStart).times[0], kStart + 30ms);
  EXPECT_EQ(shaper.pass(kStart + 12ms).copies, 0U);
  EXPECT_EQ(shaper.pass(kStart + 31ms).times[0], kStart + 41ms);
}

TEST(Shaper, ARateCountsHeadersAndItsQueueDropsAtTheTail) {
  const Link link{.delay = 5ms, .up_kbit_s = 800, .down_kbit_s = 8000, .buffer_kb = 3};
  for (const auto& [direction, each] :
       {std::pair{Direction::kUp, 10ms}, {Direction::kDown, 1ms}, {Direction::kAcross, 10ms}}) {
    Shaper shaper(link, 1, kStart, {}, direction);
    for (int packet = 1; packet <= 3; ++packet)
      EXPECT_EQ(shaper.pass(kStart, 972).times[0], kStart + 5ms + packet * each);
    EXPECT_EQ(shaper.pass(kStart, 972).copies, 0U);
    EXPECT_EQ(shaper.pass(kStart + each, 972).times[0], kStart + 5ms + 4 * each);
  }
}

TEST(Shaper, WhatAStallHeldStillLeavesAtTheRate) {
  const Link link{.stall_every = 2s, .stall = 500ms, .up_kbit_s = 400, .buffer_kb = 5};
  Shaper shaper(link, 1, kStart);
  Instant last = kStart;
  int dropped = 0;
  for (int packet = 0; packet < kPackets; ++packet) {
    const Passage passage = shaper.pass(sent_at(packet), 72);
    dropped += passage.copies == 0 ? 1 : 0;
    for (const Instant at : passage) ASSERT_GE(at - std::exchange(last, at), 2ms);
  }
  EXPECT_NEAR(dropped, kPackets / 8.0, kPackets / 40.0);
}

TEST(Shaper, PacketsOverTheMtuVanish) {
  const Link link{.mtu = 576};
  Shaper shaper(link, 1, kStart);
  EXPECT_EQ(shaper.pass(kStart, 548).copies, 1U);
  EXPECT_EQ(shaper.pass(kStart, 549).copies, 0U);
}

TEST(Shaper, TheSeedDecidesEverything) {
  const Link link{.jitter = 20ms, .loss_pct = 5, .duplicate_pct = 5, .stall_every = 3s, .stall = 400ms};
  const auto same = [&](std::uint64_t a, std::uint64_t b) {
    return std::ranges::equal(send_through(link, a), send_through(link, b), {}, &Passage::times,
                              &Passage::times);
  };
  EXPECT_TRUE(same(7, 7));
  EXPECT_FALSE(same(7, 8));
}

}  // namespace
}  // namespace tw::lab
