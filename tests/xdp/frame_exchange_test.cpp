#include "net/xdp/frame_exchange.h"

#include <gtest/gtest.h>

#include <memory>

#include "net/xdp/packet.h"

namespace tw::net {
namespace {

/// The test stands in for the XDP program, and for the clock.
class LongSleeps : public testing::Test {
 protected:
  static constexpr Duration kWait = 3200us;

  void let_wait(Instant now) {
    const Address somebody = Address::from_v4({192, 0, 2, 1}, 9);
    write_headers({{}, {}, somebody, somebody}, exchange_.add(100, now + 1h));
    exchange_.close_group(now + kWait);
  }

  void wake(Instant now) {
    exchange_.settle(now);
    exchange_.sent_the_rest(now);
  }

  /// Two groups wait through it, and nothing arrives.
  void sleep(Instant from, Duration span) {
    let_wait(from);
    let_wait(from);
    exchange_.note_sleep();
    wake(from + span);
  }

  std::unique_ptr<tw_exchange> shared_ = std::make_unique<tw_exchange>();
  FrameExchange exchange_{*shared_, [](ByteView, Instant) {}};
};

TEST_F(LongSleeps, OneInFiveSecondsChangesNothing) {
  for (Instant now{100s}; now < Instant{200s}; now += 5s) {
    sleep(now, 20ms);
    EXPECT_TRUE(exchange_.may_wait_through_sleep(now + 20ms));
  }
}

TEST_F(LongSleeps, HoweverManyThereAreOnlyOneInFiveSecondsMakesPacketsLate) {
  int late = 0;
  for (Instant now{100s}; now < Instant{200s}; now += 100ms) {
    if (!exchange_.may_wait_through_sleep(now)) continue;
    sleep(now, 20ms);
    ++late;
  }
  EXPECT_EQ(late, 21);
}

TEST_F(LongSleeps, OneThatLeavesPacketsInTimeDoesNotCount) {
  for (Instant now{100s}; now < Instant{101s}; now += 100ms) sleep(now, 4ms);
  EXPECT_TRUE(exchange_.may_wait_through_sleep(Instant{101s}));
}

TEST_F(LongSleeps, NorOneDuringWhichTheProgramSentThem) {
  for (Instant now{100s}; now < Instant{101s}; now += 100ms) {
    let_wait(now);
    exchange_.note_sleep();
    shared_->berths[shared_->claimed++].left_ns = (now + 1ms).time_since_epoch().count();
    wake(now + 20ms);
  }
  EXPECT_EQ(exchange_.sent(), 10U);
  EXPECT_TRUE(exchange_.may_wait_through_sleep(Instant{101s}));
}

TEST_F(LongSleeps, NorDoesALongTurn) {
  for (Instant now{100s}; now < Instant{101s}; now += 100ms) {
    exchange_.note_sleep();
    let_wait(now);
    wake(now + 20ms);
  }
  EXPECT_TRUE(exchange_.may_wait_through_sleep(Instant{101s}));
}

}  // namespace
}  // namespace tw::net
