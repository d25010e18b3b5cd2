#include <gtest/gtest.h>

#include "tests/congestion/model.h"

namespace tw::congestion {
namespace {

constexpr Tuning kTuning;
constexpr double kNeeded = 200 * 60;

Model<Controller> settled(const Conditions& conditions, const Traffic& traffic = {}) {
  Model model(Controller(kTuning), traffic);
  model.run(5s, conditions);
  return model;
}

TEST(Controller, HoldsNothingBackOnARoomyPath) {
  for (const Duration round_trip : {1ms, 50ms, 600ms}) {
    auto model = settled({.round_trip = round_trip});
    EXPECT_EQ(model.run(10s, {.round_trip = round_trip}).sent, 1);
    EXPECT_FALSE(model.law().is_limiting());
    EXPECT_FALSE(model.law().is_worsening());
    EXPECT_LT(std::chrono::abs(model.law().round_trip() - round_trip), 1ms);
  }
}

TEST(Controller, TellsALossyPathFromAFullOne) {
  for (const double loss : {0.02, 0.1, 0.3})
    EXPECT_GT(settled({.loss = loss}).run(60s, {.loss = loss}).sent, 0.97) << loss;

  const Conditions shallow{.rate = kNeeded / 2, .buffer = 10ms};
  const Outcome full = settled(shallow).run(60s, shallow);
  EXPECT_LT(full.sent, 0.7);
  EXPECT_GT(full.arrived, 0.35);
}

TEST(Controller, BearsLessLossWhereAMessageIsInPieces) {
  // A tenth too much would take the last piece of half the messages.
  const Traffic large{.bytes = 1200, .pieces = 5};
  for (const double share : {0.6, 0.9}) {
    const Conditions shallow{.rate = 6000 * 60 * share, .buffer = 40ms};
    EXPECT_GT(settled(shallow, large).run(60s, shallow).arrived, 0.75 * share) << share;
  }
  EXPECT_GT(settled({.loss = 0.05}, large).run(60s, {.loss = 0.05}).sent, 0.97);
}

TEST(Controller, TestsAgainWhetherHeavyLossIsThePathsOwn) {
  auto model = settled({.loss = 0.5});
  ASSERT_GT(model.run(5s, {.loss = 0.5}).sent, 0.9);
  const Conditions shallow{.rate = kNeeded / 2, .buffer = 10ms};
  model.run(15s, shallow);
  EXPECT_LT(model.run(10s, shallow).sent, 0.7);
}

TEST(Controller, ComesBackSoonFromARateThatLossHasSet) {
  const Conditions shallow{.rate = kNeeded / 4, .buffer = 10ms};
  for (Duration full = 5s; full < 8s; full += 370ms) {
    auto model = settled(shallow);
    model.run(full, shallow);
    model.run(3s, Conditions{});
    EXPECT_EQ(model.run(1s, Conditions{}).sent, 1) << to_ms(full);
  }
}

TEST(Controller, IsNotHeldDownByARouteThatIsBothLongerAndLossy) {
  auto model = settled(Conditions{});
  const Conditions worse{.round_trip = 200ms, .loss = 0.3};
  model.run(6s, worse);
  EXPECT_GT(model.run(20s, worse).sent, 0.9);
}

TEST(Controller, FillsAThinPathAndKeepsItsQueueShort) {
  for (const double share : {0.25, 0.5, 0.9}) {
    const Conditions thin{.rate = kNeeded * share};
    auto model = settled(thin);
    const Outcome outcome = model.run(30s, thin);
    EXPECT_GT(outcome.arrived, 0.85 * share);
    EXPECT_LT(outcome.queue_p95, 130ms) << share;
    model.run(2s, Conditions{});
    EXPECT_EQ(model.run(1s, Conditions{}).sent, 1) << share;
  }
}

TEST(Controller, SendsOnlyProbesIntoAStallAndComesBackAtOnce) {
  for (const Conditions& stall : {Conditions{.rate = 0}, Conditions{.loss = 1}}) {
    const Conditions line{.rate = kNeeded * 1.5};
    auto model = settled(line);
    EXPECT_LT(model.run(3s, stall).sent, 0.3);
    model.run(1s, line);
    const Outcome after = model.run(1s, line);
    EXPECT_EQ(after.sent, 1);
    EXPECT_LT(after.queue_p95, 40ms);
  }
}

TEST(Controller, KeepsProbingAfterConfirmationsThatWereFarApart) {
  Controller controller(kTuning);
  Instant now;
  for (Mark oldest = controller.sent(100, now); now < Instant{20s}; now += 1s)
    controller.confirmed(std::exchange(oldest, controller.sent(100, now)), {}, now);
  now -= 1s;
  while (!controller.is_stalled()) controller.sent(100, now);
  EXPECT_LE(controller.ready_at(), now + kTuning.probe_gap_max);
}

TEST(Controller, TakesALongerRouteAsNormal) {
  auto model = settled(Conditions{});
  model.run(2500ms, {.round_trip = 250ms});
  EXPECT_EQ(model.run(5s, {.round_trip = 250ms}).sent, 1);
  EXPECT_LT(model.law().queue_delay(), 5ms);
}

TEST(Controller, TakesALongerRouteAsNormalAsSoonWhereItWasLongAlready) {
  auto model = settled({.round_trip = 290ms});
  model.run(2s, {.round_trip = 365ms});
  EXPECT_EQ(model.run(2s, {.round_trip = 365ms}).sent, 1);
}

TEST(Controller, IsNotHeldDownByADelayThatIsNearItsTarget) {
  for (Duration longer = 15ms; longer <= 75ms; longer += 5ms) {
    auto model = settled(Conditions{});
    model.run(3s, {.rate = kNeeded / 3});
    model.run(6s, {.round_trip = 50ms + longer});
    EXPECT_EQ(model.run(2s, {.round_trip = 50ms + longer}).sent, 1) << to_ms(longer);
  }
}

TEST(Controller, IsNotHeldDownByJitterOnceARateHasThinnedItsSamples) {
  const Conditions rough{.jitter = 150ms};
  auto model = settled(rough);
  model.run(3s, {.rate = kNeeded / 3, .jitter = 150ms});
  model.run(4s, rough);
  EXPECT_GT(model.run(60s, rough).sent, 0.85);
}

TEST(Controller, SharesOneQueueEvenly) {
  const Conditions shared{.rate = kNeeded * 25};
  auto model = settled(Conditions{}, {.senders = 50});
  model.run(2s, shared);
  const Outcome outcome = model.run(20s, shared);
  EXPECT_GT(outcome.least_arrived, 0.45);
  EXPECT_LT(outcome.queue_p95, 100ms);

  // One who begins behind a queue takes it for part of the route, and gets more than its share.
  const Outcome cold = settled(shared, {.senders = 50}).run(20s, shared);
  EXPECT_GT(cold.least_arrived, 0.3);
  EXPECT_LT(cold.queue_p95, 100ms);
}

TEST(Controller, IgnoresAMarkThatIsOldOrWasNeverSent) {
  Controller controller(kTuning);
  const Mark first = controller.sent(100, Instant{});
  const Mark second = controller.sent(100, Instant{10ms});
  controller.sent(100, Instant{20ms});
  controller.confirmed(second, 5ms, Instant{65ms});
  controller.confirmed(first, {}, Instant{70ms});
  controller.confirmed({.bytes = 301, .sent = Instant{69ms}}, {}, Instant{70ms});
  EXPECT_EQ(controller.in_flight(), 100);
  EXPECT_EQ(controller.round_trip(), 50ms);
}

}  // namespace
}  // namespace tw::congestion
