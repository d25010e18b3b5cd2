#include "relay/channel.h"

#include <gtest/gtest.h>

#include <memory>
#include <thread>

namespace tw {
namespace {

using Numbers = Channel<std::unique_ptr<std::size_t>>;

TEST(Channel, WhatOverflowsTheRingStillComesInOrder) {
  Numbers channel;
  constexpr std::size_t kCount = 3 * Numbers::kRingSlots;
  for (std::size_t number = 0; number < kCount; ++number) channel.send(std::make_unique<std::size_t>(number));
  EXPECT_FALSE(channel.push_backlog());

  std::size_t expected = 0;
  const auto take = [&](std::unique_ptr<std::size_t> number) { EXPECT_EQ(*number, expected++); };
  channel.receive(take, 10);
  EXPECT_EQ(expected, 10U);
  channel.send(std::make_unique<std::size_t>(kCount));  // The ring has room, but others are ahead.
  while (!channel.push_backlog()) channel.receive(take);
  channel.receive(take);
  EXPECT_EQ(expected, kCount + 1);
}

TEST(Channel, CarriesEverythingBetweenTwoThreads) {
  Numbers channel;
  constexpr std::size_t kCount = 100'000;
  const std::jthread sender([&] {
    for (std::size_t number = 0; number < kCount; ++number)
      channel.send(std::make_unique<std::size_t>(number));
    while (!channel.push_backlog()) std::this_thread::yield();
  });
  for (std::size_t expected = 0; expected < kCount; std::this_thread::yield()) {
    channel.receive([&](std::unique_ptr<std::size_t> number) { EXPECT_EQ(*number, expected++); });
  }
}

}  // namespace
}  // namespace tw
