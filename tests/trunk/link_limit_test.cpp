#include "trunk/link_limit.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "tests/base/known_bug.h"

namespace tw {
namespace {

/// A sender that keeps to what LinkLimit allows, behind a queue that drops at its tail.
class Line {
 public:
  static constexpr double kDemand = 1e6;
  static constexpr double kThinnedMax = 0.25;

  void run_for(Duration span) {
    sent_share = 0;
    longest_queue = {};
    const std::uint64_t before = useful_;
    for (const Instant end = now_ + span; now_ < end; now_ += kStep) step();
    sent_share = static_cast<double>(useful_ - before) / to_seconds(span) / kDemand;
  }
  void probe(double extra) { limit.probe(extra * kDemand, now_); }

  double capacity = 100;  ///< As a share of the demand.
  Duration buffer = 100ms;
  Duration own_delay{};
  double own_loss = 0;
  LinkLimit limit;
  /// In the last run. Padding does not count.
  double sent_share = 0;
  Duration longest_queue{};

 private:
  static constexpr Duration kStep = 1ms;
  void step() {
    const double allowed = limit.limit() > 0 ? limit.allowed() : kDemand;
    const auto useful =
        static_cast<std::uint64_t>(std::clamp(allowed, kThinnedMax * kDemand, kDemand) * to_seconds(kStep));
    useful_ += useful;
    const std::uint64_t bytes = useful + limit.padding_due(sent_ + useful, now_);
    sent_ += bytes;
    const double load = static_cast<double>(bytes) / (capacity * kDemand);
    const double uncut = std::max(queue_ + load - to_seconds(kStep), 0.0);
    queue_ = std::min(uncut, to_seconds(buffer));
    const Duration queue{static_cast<std::int64_t>(queue_ * 1e9)};
    longest_queue = std::max(longest_queue, queue);
    in_flight_.push_back(
        {now_ + queue + 10ms, {queue + own_delay, 1 - (1 - (uncut - queue_) / load) * (1 - own_loss)}});
    for (; in_flight_.front().first <= now_; in_flight_.pop_front()) {
      heard_.push_front(in_flight_.front().second);
      heard_.resize(100);
    }
    if (now_.time_since_epoch() % LinkLimit::kReviewPeriod != Duration{} || heard_.empty()) return;
    Evidence evidence{std::min(heard_[0].queueing, heard_[20].queueing)};
    for (const Evidence& one : heard_) evidence.loss += one.loss / 100;
    limit.review({sent_, kDemand, allowed <= kThinnedMax * kDemand, evidence}, now_);
  }

  Instant now_{};
  std::uint64_t sent_ = 0;
  std::uint64_t useful_ = 0;
  double queue_ = 0;
  std::deque<std::pair<Instant, Evidence>> in_flight_;
  std::deque<Evidence> heard_;
};

TEST(LinkLimit, FillsANarrowedLinkWithoutQueueingAndTakesAllOfItBack) {
  for (const Duration buffer : {3ms, 20ms, 100ms, 1000ms}) {
    for (const double capacity : {0.3, 0.5, 0.8, 0.95}) {
      SCOPED_TRACE(testing::Message() << to_ms(buffer) << " ms at " << capacity);
      Line line;
      line.run_for(1s);
      line.buffer = buffer;
      line.capacity = capacity;
      line.run_for(3s);
      line.run_for(10s);
      EXPECT_NEAR(line.sent_share, capacity, 0.12 * capacity);
      EXPECT_LT(line.longest_queue, 50ms);
      line.capacity = 1.25;
      line.run_for(1s);
      line.run_for(1s);
      EXPECT_GT(line.sent_share, 0.999);
    }
  }
}

TEST(LinkLimit, StaysThinnedOnALinkThatEvenTheLeastOverfills) {
  for (const Duration buffer : {3ms, 20ms, 100ms, 1000ms}) {
    for (const double capacity : {0.05, 0.15, 0.22}) {
      Line line;
      line.run_for(1s);
      line.buffer = buffer;
      line.capacity = capacity;
      line.run_for(3s);
      line.run_for(10s);
      EXPECT_LT(line.sent_share, 1.05 * Line::kThinnedMax) << to_ms(buffer) << " ms at " << capacity;
    }
  }
}

TEST(LinkLimit, IsThinnedASecondAfterTheLeastOverfillsALink) {
  Line line;
  line.run_for(1s);
  line.capacity = 0.15;
  line.run_for(1s);
  line.run_for(10s);
  EXPECT_LT(line.sent_share, 1.05 * Line::kThinnedMax);
}

TEST(LinkLimit, TakesDelayOrLossThatSendingLessDoesNotCureForThePathsOwn) {
  for (const auto& [delay, loss] :
       {std::pair{20ms, 0.0}, {200ms, 0.0}, {0ms, 0.08}, {0ms, 0.4}, {50ms, 0.2}}) {
    SCOPED_TRACE(testing::Message() << to_ms(delay) << " ms and " << loss);
    Line line;
    line.run_for(1s);
    line.own_delay = delay;
    line.own_loss = loss;
    line.run_for(1500ms);
    line.run_for(10s);
    EXPECT_GT(line.sent_share, 0.999);
    EXPECT_EQ(line.limit.limit(), 0);
  }
}

// It is never steady for long enough to show that sending less is futile, nor clear for long enough to be
// excused as a short queue.
TEST(LinkLimit, ALongerRouteThatWaversAboutAFullLinksQueueKeepsNoLimit) {
  Line line;
  line.run_for(1s);
  const auto waver_for = [&](Duration span) {
    for (Duration time{}; time < span; time += 400ms) {
      line.own_delay = 15ms;
      line.run_for(150ms);
      line.own_delay = 9ms;
      line.run_for(250ms);
    }
  };
  waver_for(6s);
  EXPECT_GT(line.sent_share, 0.99);
  waver_for(6s);
  EXPECT_GT(line.sent_share, 0.99);
}

/// TCP keeps any buffer filling and emptying, and takes whatever room the relay gives up.
TEST(LinkLimit, F1302DoesNotGiveWayToAnotherSendersQueue) {
  for (const Duration buffer : {20ms, 30ms, 60ms, 150ms}) {
    for (const Duration tooth : {100ms, 400ms, 1500ms}) {
      SCOPED_TRACE(testing::Message() << to_ms(buffer) << " ms every " << to_ms(tooth));
      Line line;
      line.run_for(1s);
      const auto share_in = [&](Duration span) {
        double sum = 0;
        for (Duration time{}; time < span; time += 10ms) {
          line.own_delay = buffer / 4 + buffer * 3 / 4 * (time % tooth / 1ms) / (tooth / 1ms);
          line.run_for(10ms);
          sum += line.sent_share;
        }
        return sum / static_cast<double>(span / 10ms);
      };
      share_in(6s);
      const double share = share_in(12s);
      if (buffer <= 75ms) {
        EXPECT_GT(share, 0.99);
        EXPECT_EQ(line.limit.limit(), 0);
      } else {
        KNOWN_BUG("F1302") EXPECT_GT(share, 0.99);
      }
      line.capacity = 0.5;
      share_in(3s);
      EXPECT_LT(share_in(6s), 0.6);
    }
  }
}

/// Several TCP flows fill a buffer unevenly. While the relay believes in a limit near its use, it refuses
/// matches.
TEST(LinkLimit, F1870FindsNoLimitInAnotherSendersUnevenQueue) {
  std::mt19937 random(1);
  Line line;
  line.run_for(1s);
  const auto limited_in = [&](Duration span) {
    Duration limited{};
    for (Duration time{}; time < span;) {
      const int steps = 5 + static_cast<int>(random() % 60);
      const Duration low = 1ms * (random() % 15);
      const Duration high = 15ms + 1ms * (random() % 16);
      for (int step = 0; step < steps; ++step, time += 10ms) {
        line.own_delay = low + (high - low) * step / steps;
        line.run_for(10ms);
        if (line.limit.limit() > 0 && line.limit.limit() < 2 * Line::kDemand) limited += 10ms;
      }
    }
    return limited;
  };
  limited_in(6s);
  const Duration limited = limited_in(120s);
  KNOWN_BUG("F1870") EXPECT_EQ(to_ms(limited), 0);
}

TEST(LinkLimit, ASlightlyLongerRouteDoesNotKeepALimitThatHasBeenLifted) {
  Line line;
  line.run_for(1s);
  line.capacity = 0.5;
  line.run_for(2s);
  line.capacity = 100;
  line.own_delay = 9ms;
  line.run_for(2s);
  line.run_for(1s);
  EXPECT_GT(line.sent_share, 0.999);
  EXPECT_FALSE(line.limit.is_tight());
}

TEST(LinkLimit, AProbeFindsTheLimitAtTheCostOfABriefQueueAndNoFrame) {
  for (const Duration buffer : {3ms, 100ms}) {
    for (const double capacity : {1.2, 2.0, 3.0}) {
      SCOPED_TRACE(testing::Message() << to_ms(buffer) << " ms at " << capacity);
      Line line;
      line.buffer = buffer;
      line.capacity = capacity;
      line.run_for(1s);
      line.probe(3);
      line.run_for(2s);
      EXPECT_NEAR(line.limit.limit() / Line::kDemand, capacity, 0.12 * capacity);
      EXPECT_LT(line.longest_queue, 30ms);
      EXPECT_GT(line.sent_share, 0.999);
    }
  }
}

/// Admission holds it against what the probe has proven.
TEST(LinkLimit, TheUseFollowsTheDemandDuringAProbe) {
  LinkLimit limit;
  Instant now;
  const auto review_for = [&](Duration span, double demand) {
    for (const Instant end = now + span; now < end; now += LinkLimit::kReviewPeriod)
      limit.review({.demand = demand, .evidence = Evidence{}}, now);
  };
  review_for(1s, 1e5);
  limit.probe(1e7, now);
  review_for(100ms, 1e6);
  ASSERT_TRUE(limit.is_probing());
  EXPECT_EQ(limit.use(), 1e6);
}

TEST(LinkLimit, FramesTakeTheRoomThatAProbeIsTrying) {
  Line line;
  line.run_for(1s);
  line.capacity = 0.5;
  line.run_for(3s);
  line.capacity = 100;
  line.run_for(100ms);
  line.probe(3);
  line.run_for(250ms);
  line.run_for(100ms);
  ASSERT_TRUE(line.limit.is_probing());
  EXPECT_GT(line.sent_share, 0.999);
}

TEST(LinkLimit, ALimitThatNothingMeetsAgainIsForgotten) {
  Line line;
  line.capacity = 0.9;
  line.run_for(3s);
  line.capacity = 100;
  line.run_for(10s);
  EXPECT_GT(line.limit.limit(), 0);
  line.run_for(6s);
  EXPECT_EQ(line.limit.limit(), 0);
}

TEST(LinkLimit, ALimitThatFramesHaveOutgrownGivesWayToTheOneBeforeAtOnce) {
  Line line;
  line.capacity = 2;
  line.run_for(1s);
  line.probe(3);
  line.run_for(1s);
  line.capacity = 0.5;
  line.run_for(3s);
  line.capacity = 2;
  line.run_for(1s);
  EXPECT_NEAR(line.limit.limit() / Line::kDemand, 2, 0.25);
}

TEST(LinkLimit, ALinkThatFramesHaveOutgrownIsUntriedUntilAProbeEndsOrNoneComes) {
  for (const bool probes : {true, false}) {
    Line line;
    line.run_for(1s);
    line.capacity = 0.5;
    line.run_for(3s);
    line.capacity = 100;
    while (line.limit.limit() > 0) line.run_for(10ms);
    if (probes) line.probe(2);
    line.run_for(300ms);
    EXPECT_TRUE(line.limit.is_untried());
    line.run_for(500ms);
    EXPECT_EQ(line.limit.is_untried(), !probes);
    line.run_for(1s);
    EXPECT_FALSE(line.limit.is_untried());
  }
}

TEST(LinkLimit, AProbeFindsThatALimitHasBeenLifted) {
  Line line;
  line.capacity = 0.9;
  line.run_for(3s);
  line.capacity = 100;
  line.run_for(3s);
  ASSERT_GT(line.limit.limit(), 0);
  line.probe(3);
  line.run_for(1s);
  EXPECT_EQ(line.limit.limit(), 0);
  EXPECT_GT(line.limit.proven(), 3.5 * Line::kDemand);
}

}  // namespace
}  // namespace tw
