#include "net/in_turn.h"

#include <gtest/gtest.h>

#include <array>

namespace tw::net {
namespace {

constexpr Instant kRead{1s};

auto giving(Port::Batch batch) {
  return [batch] { return batch; };
}

Port::Batch never_read() {
  ADD_FAILURE() << "that would overwrite the datagrams that wait";
  return {};
}

TEST(InTurn, WhatCameBetweenTheTwoReadsWaitsForTheOtherSource) {
  for (const Duration between : {Duration{10us}, Duration{50ms}}) {
    InTurn in_turn(4);
    const std::array<Datagram, 2> quiet{{{.arrival = kRead - 1ms}, {.arrival = kRead + between / 2}}};
    const Port::Batch first =
        in_turn.receive(giving({.heard_until = kRead}), giving({quiet, kRead + between}));
    EXPECT_EQ(first.datagrams.size(), 1U);
    EXPECT_EQ(first.heard_until, kRead);
    EXPECT_TRUE(first.more);

    const std::array<Datagram, 1> earlier{{{.arrival = kRead + between / 4}}};
    const Port::Batch second = in_turn.receive(giving({earlier, kRead + 2 * between}), never_read);
    ASSERT_EQ(second.datagrams.size(), 2U);
    EXPECT_EQ(second.datagrams[0].arrival, earlier[0].arrival);
    EXPECT_EQ(second.heard_until, kRead + between);
  }
}

TEST(InTurn, NothingFromTheBusySourceWaitsForAnEmptyOne) {
  const std::array<Datagram, 1> came{{{.arrival = kRead}}};
  const Port::Batch batch = InTurn(4).receive(giving({came, kRead}), giving({.heard_until = kRead + 1us}));
  EXPECT_EQ(batch.datagrams.size(), 1U);
  EXPECT_FALSE(batch.more);
}

}  // namespace
}  // namespace tw::net
