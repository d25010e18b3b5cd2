#include "client/input_clock.h"
#include "tests/client/player.h"

namespace tw::client::testing {
namespace {

/// Runs five seconds, in which every tick must get an input that needs no rewind, with little lead.
void expect_steady(Player& player, double lead_ms_max = 6) {
  player.forget();
  player.run(5s);
  EXPECT_NEAR(static_cast<double>(player.verdicts.size()), 300, 3);
  EXPECT_EQ(player.share_on_tick(), 1);
  EXPECT_EQ(player.share_late(), 0);
  EXPECT_LE(player.median_lead_ms(), lead_ms_max);
}

TEST(Clock, OnAPerfectNetworkNoInputIsLate) {
  FakeMesh mesh({.interfaces = {{}}, .distances = {}, .trunk = 0s});
  Player player(mesh);
  player.run(1s);
  EXPECT_EQ(player.share_late(), 0);
  expect_steady(player, 2.5);
  EXPECT_LE(player.calls, 305U);
}

TEST(Clock, FollowsADriftingClock) {
  for (const double rate : {0.999, 1.001}) {
    FakeMesh mesh({});
    Player player(mesh);
    player.clock_rate = rate;
    player.run(60s);
    expect_steady(player);
  }
}

TEST(Clock, LeadGrowsWithJitterUpToACap) {
  for (const auto& [jitter, late_max] : {std::pair{12ms, 0.02}, {35ms, 0.02}, {150ms, 0.45}}) {
    FakeMesh mesh({.interfaces = {{.delay = 6ms, .jitter = jitter}}});
    Player player(mesh);
    player.run(3s);
    player.forget();
    player.run(30s);
    EXPECT_EQ(player.share_on_tick(), 1);
    EXPECT_LE(player.share_late(), late_max);
    EXPECT_LE(player.median_lead_ms(), std::min<double>(30, static_cast<double>(jitter.count())));
  }
}

TEST(Clock, ConvergesAfterARouteChange) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(2s);
  for (const Duration longer : {10ms, 80ms, -90ms}) {
    for (FakeMesh::Relay& relay : mesh.relays) relay.distance += longer;
    player.run(3s);
    EXPECT_EQ(player.share_on_tick(), 1);
    expect_steady(player);
  }
}

// By that round trip the heads put the clock far ahead. Leads set it back, and it then has no tick to give
// for so long that more heads could pass for a reason to do it again.
TEST(Clock, SettlesThoughItsRoundTripWasMeasuredThroughAQueueThatHasGone) {
  constexpr Duration kOneWay = 5ms;
  constexpr Duration kStaleRtt = 800ms;
  const TickRate rate(128);
  const Instant origin{1h};
  InputClock clock(rate, std::nullopt);
  clock.start(origin + kOneWay - kStaleRtt, Tick{1}, origin);
  int punctual = 0;
  for (Tick head{1}; head <= Tick{3 * 128}; ++head) {
    const Instant now = origin + rate.time_of(head) + kOneWay;
    clock.take_head(head, now, kStaleRtt);
    while (const std::optional<Tick> tick = clock.take_tick(now)) {
      const Duration lead = origin + rate.time_of(*tick) - (now + kOneWay);
      clock.take_lead(*tick, now, lead);
      punctual += head > Tick{2 * 128} && lead > -rate.period() && lead < 40ms ? 1 : 0;
    }
  }
  EXPECT_GE(punctual, 127);
}

TEST(Clock, GivesTicksAgainWithinASecondThoughItsProbesSatOutAStandstill) {
  constexpr Duration kStandstill = 4500ms;
  const TickRate rate(60);
  const Instant origin{1h};
  InputClock clock(rate, std::nullopt);
  clock.start(origin, Tick{1}, origin);
  std::int64_t furthest = 0;
  for (Tick head{1}; head <= Tick{20}; ++head) {
    const Instant now = origin + kStandstill + rate.time_of(head);
    clock.take_head(head, now, kStandstill);
    while (const std::optional<Tick> tick = clock.take_tick(now)) furthest = std::max(furthest, *tick - head);
  }
  EXPECT_GT(furthest, 0);
  EXPECT_LE(furthest, ahead_ticks_max(60))
      << "No tick is given twice, so the player waits as long for its next";
}

TEST(Clock, BelievesNoLeadThatPutsTheMatchFarPastItsHead) {
  const TickRate rate(60);
  const Instant origin{1h};
  InputClock clock(rate, std::nullopt);
  clock.start(origin, Tick{1}, origin);
  std::int64_t furthest = 0;
  for (Tick head{1}; head <= Tick{20}; ++head) {
    const Instant now = origin + rate.time_of(head);
    clock.take_head(head, now, {});
    // These were measured after the authority's clock had jumped, and before the match's had slipped.
    clock.take_lead(head, now, head > Tick{2} ? -6500ms : 0ms);
    while (const std::optional<Tick> tick = clock.take_tick(now)) furthest = std::max(furthest, *tick - head);
  }
  EXPECT_LE(furthest, 1);
}

TEST(Clock, StallsDoNotMoveIt) {
  FakeMesh mesh({.interfaces = {{.delay = 3ms, .stall_every = 2s, .stall = 220ms}}});
  Player player(mesh);
  player.run(2s);
  for (int look = 0; look < 200; ++look) {
    player.run(100ms);
    ASSERT_LE(player.stats().target_lead_us, 20'000);
  }
  EXPECT_LE(player.median_lead_ms(), 4);
}

TEST(Clock, ConvergesAfterTheMatchClockSlips) {
  for (const bool submits_meanwhile : {true, false}) {
    FakeMesh mesh({});
    Player player(mesh);
    player.run(2s);
    player.submits = submits_meanwhile;
    mesh.relays[0].up = false;
    player.run(10s);
    mesh.match.origin += 9s;
    mesh.promote(1, {1, 2, 3});
    player.run(1s);
    player.submits = true;
    player.run(1s);
    expect_steady(player);
  }
}

TEST(Clock, RecoversFromAMinuteInADebugger) {
  for (const Duration clock_lost : {0s, 60s}) {
    FakeMesh mesh({});
    Player player(mesh);
    player.run(2s);
    player.pause(60s);
    player.clock_lost = clock_lost;
    for (std::size_t relay = 0; relay < mesh.relays.size(); ++relay) mesh.restart(relay);
    player.run(2500ms);
    expect_steady(player);
  }
}

TEST(Clock, AllowsForTheGamesFrameRate) {
  for (const Duration frame_time :
       std::initializer_list<Duration>{1ms, 6944us, 16'666'667ns, 16'900us, 33'400us}) {
    SCOPED_TRACE(frame_time.count());
    FakeMesh mesh({});
    Player player(mesh);
    player.frame_time = frame_time;
    player.run(5s);
    player.forget();
    const std::uint64_t sent = player.stats().datagrams_sent;
    player.run(30s);
    EXPECT_NEAR(static_cast<double>(player.verdicts.size()), 1800, 4);
    EXPECT_EQ(player.share_on_tick(), 1);
    EXPECT_LE(player.share_late(), 0.01);
    EXPECT_LE(player.stats().datagrams_sent - sent, 1900U);
  }
}

TEST(Clock, HoldsAFixedLeadEvenANegativeOne) {
  for (const std::int32_t lead_ms : {40, -135}) {
    FakeMesh mesh({});
    Player player(mesh, {.fixed_lead_us = lead_ms * 1000});
    player.run(2s);
    player.forget();
    player.run(5s);
    EXPECT_NEAR(player.median_lead_ms(), lead_ms, 1);
    EXPECT_EQ(player.share_on_tick(), 1);
    EXPECT_EQ(player.stats().datagrams_duplicated, 0U);
  }
}

TEST(Clock, WorksAtEveryTickRate) {
  for (const std::uint32_t tick_rate : {20U, 30U, 128U}) {
    FakeMesh mesh({.tick_rate = tick_rate});
    Player player(mesh);
    player.run(2s);
    player.forget();
    player.run(5s);
    EXPECT_NEAR(static_cast<double>(player.verdicts.size()), 5 * tick_rate, 2);
    EXPECT_EQ(player.share_late(), 0);
    EXPECT_EQ(player.stats().datagrams_duplicated, 0U);
  }
}

TEST(Clock, CountersPassTheirShortWraps) {
  for (const std::uint32_t wrap : {1U << 14, 1U << 16, 1U << 21, 1U << 31}) {
    // The start is where a probe's 32-bit count of microseconds wraps.
    FakeMesh mesh(
        {.first_tick = {wrap - 200}, .first_seq = {wrap - 200}, .start = Instant{(1LL << 32) * 1us - 20ms}});
    mesh.match.number = {wrap - 200};
    Player player(mesh);
    player.run(1s);
    expect_steady(player);
    EXPECT_NEAR(player.stats().rtt_us, 12'000, 2'000);
  }
}

}  // namespace
}  // namespace tw::client::testing
