#include "group/peer_health.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "group/timing.h"

namespace tw {
namespace {

/// Two shards, whose clocks differ by `offset` and whose second runs `drift` fast, on a line that a test
/// sets.
struct Pair {
  explicit Pair(std::uint32_t seed = 1) : random(seed) {}

  [[nodiscard]] Instant clock(std::size_t end) const {
    return end == 0 ? now
                    : Instant{std::chrono::duration_cast<Duration>(now.time_since_epoch() * drift)} + offset;
  }

  void run(Duration span) {
    for (const Instant stop = now + span; now < stop; now += 1ms) {
      while (!in_flight.empty() && in_flight.begin()->first <= now) {
        const auto [to, bytes] = in_flight.extract(in_flight.begin()).mapped();
        ends[to].hear(decode<Pulse>(bytes).value(), clock(to));
      }
      for (std::size_t end = 0; end < 2; ++end) {
        ends[end].want(clock(end));
        ends[end].review({clock(end), clock(end)}, stall, forbearance);
        const std::optional<Pulse> pulse = ends[end].pulse(clock(end), stall);
        if (!pulse || random() % 100 < loss_pct[end]) continue;
        in_flight.emplace(now + one_way + 1ms * (random() % (jitter_ms + 1)),
                          std::pair{1 - end, encode(*pulse)});
      }
    }
  }

  std::array<PeerHealth, 2> ends{PeerHealth({RelayId{2}, 1}, 11, 10ms),
                                 PeerHealth({RelayId{1}, 1}, 22, 10ms)};
  std::minstd_rand random;
  Instant now{1h};
  Duration offset{};
  double drift = 1;
  Duration one_way = 5ms;
  Duration stall{};  ///< This and the next, of both threads.
  Duration forbearance{};
  std::uint32_t jitter_ms = 0;
  std::array<std::uint32_t, 2> loss_pct{};  ///< Of what each end sends.
  std::multimap<Instant, std::pair<std::size_t, Bytes>> in_flight;
};

/// An authority asks a standby for its pledge only if the one that it has is not to the granted term.
TEST(Support, IsGrantedInTheNewestTermThoughAnOldPulseComesLast) {
  Pair pair;
  pair.run(200ms);
  pair.one_way = 150ms;
  for (int round = 0; round < 2; ++round) {
    static_cast<void>(pair.ends[1].withdraw(pair.ends[1].term()));
    pair.run(20ms);
    pair.one_way -= 70ms;
  }
  pair.one_way = 5ms;
  pair.run(500ms);
  EXPECT_EQ(pair.ends[0].granted_term(), pair.ends[1].term());
  EXPECT_GT(pair.ends[0].granted_until(pair.ends[1].term()), pair.now);
}

TEST(Support, NeverOutlastsItsPromiseOnAnyLineOrClock) {
  int withdrawals_that_mattered = 0;
  for (std::uint32_t seed = 1; seed <= 300; ++seed) {
    Pair pair(seed);
    // Some runs cross the point at which stamps wrap.
    pair.now = Instant{(Pulse::kStampMask + 1) * Pulse::kUnit * 2 - 1ms * (pair.random() % 3000)};
    pair.offset = 1ms * (pair.random() % 10'000'000);
    pair.drift = 0.97 + 0.01 * static_cast<double>(pair.random() % 7);
    pair.one_way = 1ms * (pair.random() % 120);
    pair.jitter_ms = static_cast<std::uint32_t>(pair.random() % 3 * 40);
    pair.loss_pct = {static_cast<std::uint32_t>(pair.random() % 40),
                     static_cast<std::uint32_t>(pair.random() % 40)};
    pair.run(1ms * (500 + pair.random() % 2000));

    const Term term = pair.ends[1].term();
    withdrawals_that_mattered += pair.ends[0].granted_until(term) > pair.now ? 1 : 0;
    const Instant free_at = pair.ends[1].withdraw(term);
    for (int step = 0; step < 1500; ++step) {
      ASSERT_FALSE(pair.clock(1) >= free_at && pair.clock(0) < pair.ends[0].granted_until(term)) << seed;
      pair.run(1ms);
    }
  }
  EXPECT_GT(withdrawals_that_mattered, 200);
}

TEST(Support, IsTakenBackAfterStarvationButNeverFromUnderALeaseOrAFrame) {
  int taken_back = 0;
  for (std::uint32_t seed = 1; seed <= 600; ++seed) {
    Pair pair(seed);
    pair.drift = 0.97 + 0.01 * static_cast<double>(pair.random() % 7);
    pair.jitter_ms = static_cast<std::uint32_t>(pair.random() % 3 * 100);
    pair.stall = 60ms;
    Instant starved_until;
    for (int spell = 0; spell < 3; ++spell) {
      pair.forbearance = timing::kForbearanceMax;
      pair.loss_pct = {};
      pair.run(1ms * (pair.random() % 800));
      starved_until = pair.clock(1);
      pair.forbearance = {};
      pair.loss_pct[pair.random() % 2] = static_cast<std::uint32_t>(pair.random() % 3 * 50);
      if (spell < 2) pair.run(1ms * (pair.random() % 200));
    }

    const Term term = pair.ends[1].term();
    const auto withdrawal = static_cast<int>(pair.random() % 400);
    Instant free_at = kNever;
    Instant frames_until = kLongAgo;
    for (int step = 0; step < 2500; ++step, pair.run(1ms)) {
      const Instant lease_end = pair.ends[0].granted_until(term);
      frames_until = std::max(frames_until, std::min(lease_end, pair.now + timing::kMarginMax));
      if (step == withdrawal) free_at = pair.ends[1].withdraw(term);
      ASSERT_FALSE(pair.clock(1) >= free_at && pair.clock(0) < frames_until) << seed;
    }
    taken_back += free_at < starved_until + 1s ? 1 : 0;
  }
  EXPECT_GT(taken_back, 200);
}

TEST(Support, IsUnbrokenOnAQuietLineOfAnyLength) {
  for (const Duration one_way : {0ms, 5ms, 70ms, 150ms}) {
    Pair pair;
    pair.one_way = one_way;
    pair.run(2s);
    for (int step = 0; step < 3000; ++step) {
      pair.run(1ms);
      ASSERT_GT(pair.ends[0].granted_until(pair.ends[1].term()), pair.now) << to_ms(one_way);
    }
    EXPECT_LE(pair.ends[1].support_length(), 2 * one_way + timing::kMarginMin + 3ms);
  }
}

TEST(Support, FollowsAQueueAsItGrows) {
  Pair pair;
  pair.run(1s);
  for (int step = 0; step < 150; ++step) {
    pair.one_way += 1ms;
    pair.run(4ms);
    ASSERT_NE(pair.ends[1].state(), PeerHealth::State::kLost);
  }
  pair.run(400ms);
  EXPECT_GT(pair.ends[0].granted_until(pair.ends[1].term()), pair.now);
}

TEST(Support, EndsForAPeerThatSpeaksButDoesNotHear) {
  Pair pair;
  pair.run(1s);
  pair.loss_pct[1] = 100;
  pair.run(2 * pair.ends[1].support_length());
  EXPECT_EQ(pair.ends[1].state(), PeerHealth::State::kLost);
  EXPECT_FALSE(pair.ends[1].is_silent());
  pair.loss_pct[1] = 0;
  pair.run(50ms);
  EXPECT_EQ(pair.ends[1].state(), PeerHealth::State::kSound);
}

TEST(Support, F651OfATermEndsWhenItWasPromisedToThoughLaterTermsHaveEndedToo) {
  Pair pair;
  pair.stall = 200ms;
  pair.run(1s);
  std::vector<std::pair<Term, Instant>> ends;
  for (int count = 0; count < 2; ++count) {
    const Term term = pair.ends[0].term();
    ends.emplace_back(term, pair.ends[0].withdraw(term));
    pair.run(100ms);
    EXPECT_LE(pair.ends[1].granted_until(term), ends.back().second);
  }
  ASSERT_LT(ends[0].second, ends[1].second);
  for (const auto& [term, end] : ends) EXPECT_EQ(pair.ends[0].withdraw(term), end);
}

}  // namespace
}  // namespace tw
