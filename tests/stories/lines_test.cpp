// Players whose own lines stall, are too thin, are long, or swallow large datagrams.
#include "tests/base/known_bug.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// A match whose first player is on the line in question.
class Line {
 public:
  explicit Line(const lab::Link& access = {.delay = 20ms}, const WitnessRules& rules = {},
                std::uint64_t seed = 1)
      : story(layout(rules), seed) {
    MatchPlan plan = wired(3);
    plan.entrants[0].access = access;
    match_ = &story.play(plan);
    story.run_for(4s);
  }

  struct Second {
    double frames = 0;
    double on_tick = 0;
    double bytes_down = 0;  ///< This and the next, with headers.
    double bytes_up = 0;
  };

  /// The mean second of the next few.
  Second measure(int seconds = 2) {
    const tw_client_stats before = player().stats();
    const Player::Experience had = story.during(seconds * 1s, player());
    const tw_client_stats after = player().stats();
    const auto mean = [&](std::uint64_t count) { return static_cast<double>(count) / seconds; };
    return {mean(had.frames), mean(had.on_tick),
            mean(after.bytes_received - before.bytes_received +
                 kPacketHeaderBytes * (after.datagrams_received - before.datagrams_received)),
            mean(after.bytes_sent - before.bytes_sent +
                 kPacketHeaderBytes * (after.datagrams_sent - before.datagrams_sent))};
  }

  /// Each way, behind a buffer of ten seconds.
  void limit(double bytes_per_s) { story.network.set_line(player().node(), {8 * bytes_per_s, 10s}); }

  void black_out(Duration span) {
    for (Node relay = 0; relay < static_cast<Node>(story.machines.size()); ++relay)
      fault::cut(story, player().node(), relay, span);
  }

  Player& player() { return *match_->players[0]; }

  Story story;

 private:
  static Layout layout(const WitnessRules& rules) {
    Layout layout = region();
    layout.rules = rules;
    return layout;
  }

  Fixture* match_ = nullptr;
};

TEST_OVER_SEEDS(PlayersLine, IsSentLessInABlackoutAndIsBackWithinTwoSeconds) {
  for (const std::uint32_t tick_rate : {20U, 60U, 128U}) {
    SCOPED_TRACE(tick_rate);
    Line line({.delay = 20ms}, {.tick_rate = tick_rate});
    const Line::Second roomy = line.measure();
    line.limit(2 * std::max(roomy.bytes_down, roomy.bytes_up));
    line.story.run_for(6s);
    const Line::Second usual = line.measure();
    line.black_out(3s);
    const double bytes_up = line.measure(3).bytes_up;
    EXPECT_LT(bytes_up, 1.5 * usual.bytes_up + 1000);
    MISSES_AT_MOST(2) EXPECT_LT(bytes_up, 1.25 * usual.bytes_up + 1000);
    line.story.run_for(2s);
    MISSES_AT_MOST(6) line.story.expect_smooth_play(line.player());
    EXPECT_LT(line.measure().bytes_down, 1.2 * usual.bytes_down);
    EXPECT_GT(line.measure(1).frames, tick_rate / 2);
  }
}

TEST_OVER_SEEDS(PlayersLine, ThatIsTooThinGetsFreshFramesAndEveryVerdict) {
  Line line;
  const Line::Second usual = line.measure();
  line.limit(usual.bytes_down * 0.6);
  line.story.run_for(6s);
  const Line::Second thin = line.measure(4);
  EXPECT_GT(thin.frames, 10);
  EXPECT_GT(thin.on_tick, 48);
  MISSES_AT_MOST(6) EXPECT_GT(thin.on_tick, 57);
  const tw_client_stats stats = line.player().stats();
  MISSES_AT_MOST(3) EXPECT_EQ(stats.downlink_limited, 1U);
  EXPECT_LT(stats.open_inputs, 64U);
  MISSES_AT_MOST(3) EXPECT_LT(stats.open_inputs, 32U);

  line.limit(0);
  line.story.run_for(3s);
  line.story.expect_smooth_play(line.player());
  EXPECT_EQ(line.player().stats().downlink_limited, 0U);
}

/// Of 60 a second.
double on_tick_with_an_uplink_of(double kbit_s, std::uint64_t seed = 1) {
  Line line({.delay = 25ms}, {}, seed);
  line.story.network.free_inward(line.player().node());
  line.limit(kbit_s * 1000 / 8);
  line.story.run_for(6s);
  return line.measure(30).on_tick;
}

TEST_OVER_SEEDS(PlayersLine, ThatIsTooThinOnTheWayUpKeepsItsInputsOnTheirTicks) {
  for (const double kbit_s : {24, 28}) {
    const double on_tick = on_tick_with_an_uplink_of(kbit_s);
    EXPECT_GT(on_tick, 53) << kbit_s;
    MISSES_AT_MOST(9) EXPECT_GT(on_tick, 59) << kbit_s;
  }
}

TEST(PlayersLine, ThatIsTooThinOnTheWayUpKeepsThemThereOnEverySeed) {
  double worst = 60;
  for (std::uint64_t seed = 2; seed <= 24 && worst > 59; ++seed)
    worst = std::min(worst, on_tick_with_an_uplink_of(24, seed));
  KNOWN_BUG("F200") EXPECT_GT(worst, 59);
}

TEST(PlayersLine, ThatIsThinShallowAndJitteryGetsItsLargeFramesWhole) {
  constexpr double kBytesPerS = 150'000;
  Line line({.delay = 50ms, .jitter = 8ms, .down_kbit_s = kBytesPerS * 8 / 1000, .buffer_kb = 8},
            {.tick_rate = 128, .ballast_bytes = 2500});
  // Every frame holds the ballast, and what fits is a little over 50 of them a second.
  EXPECT_GT(line.measure(10).frames, 35);
}

TEST(PlayersLine, ThatTakesLongOverALargeFrameIsNotTakenToQueue) {
  // Most frames are small, and one in eight takes 100 ms to pass.
  Line line({.delay = 2ms}, {.tick_rate = 20, .ballast_bytes = 2500});
  line.limit(30'000);
  line.story.run_for(4s);
  EXPECT_GT(line.measure(10).frames, 19.5);
}

TEST(PlayersLine, ThatCarriesAWholeViewATickGetsEveryFrameThoughAnotherPlayerIsLate) {
  constexpr WitnessRules kRules{.ballast_bytes = 2500};
  Layout layout = region();
  layout.rules = kRules;
  Story story(layout);
  MatchPlan plan = wired(3);
  plan.entrants[0].access = {.delay = 20ms,
                             .down_kbit_s = 8e-3 * 60 * 1.1 * (sizeof(Witness) + kRules.ballast_bytes + 200),
                             .buffer_kb = 32};
  plan.entrants[1].habits.late_by = 135ms;
  Player& player = *story.play(plan).players[0];
  story.run_for(4s);
  const Player::Experience had = story.during(5s, player);
  EXPECT_GT(had.frames, 5 * 58);
  EXPECT_LT(had.longest_gap, 150ms);
}

TEST(PlayersLine, ThatIsLongCostsFramesAndFewBytes) {
  const Line::Second near = Line({.delay = 20ms}).measure();
  const Line::Second far = Line({.delay = 300ms}).measure();
  // This game's deltas grow in step with their baseline's age, which is the worst case.
  EXPECT_LT(far.bytes_down, 1.25 * near.bytes_down);
  EXPECT_GE(far.frames, 19);
  EXPECT_GT(far.on_tick, 57);
}

TEST(PlayersLine, IsNotSentALargeChangeInEveryFrameOfARoundTrip) {
  const Line::Second near = Line({.delay = 2ms}, {.ballast_bytes = 2500}).measure();
  const Line::Second far = Line({.delay = 25ms}, {.ballast_bytes = 2500}).measure();
  EXPECT_LT(far.bytes_down, 1.5 * near.bytes_down);
  EXPECT_GT(far.frames, 59);
}

TEST(PlayersLine, ThatIsLossyButRoomyIsSentEveryFrame) {
  Line line({.delay = 20ms, .jitter = 30ms, .loss_pct = 5, .loss_burst = 2});
  const std::uint64_t before = line.player().stats().frames + line.player().stats().frames_missed;
  EXPECT_GT(line.measure(10).on_tick, 59);
  EXPECT_GT(line.player().stats().frames + line.player().stats().frames_missed - before, 590U);
}

TEST(PlayersLine, ConfirmsTicksThoughItsFramesAreFewAndOftenLost) {
  for (std::uint32_t frames_per_s = 9; frames_per_s <= 30; frames_per_s += 7) {
    Line line({.delay = 20ms, .loss_pct = 10, .loss_burst = 1.5});
    line.player().set_frame_rate(frames_per_s);
    line.story.run_for(30s);
    EXPECT_LT(line.player().experience().longest_gap, 1s) << frames_per_s;
  }
}

TEST(PlayersLine, ThatSwallowsLargeDatagramsGetsSmallerOnes) {
  for (const std::size_t mtu : {1200U, 576U, 400U}) {
    SCOPED_TRACE(mtu);
    Line line({.delay = 20ms, .mtu = mtu}, {.ballast_bytes = 2000});
    line.story.expect_smooth_play(line.player());
    EXPECT_LE(line.player().stats().datagram_bytes_max + kPacketHeaderBytes, mtu);
  }
}

TEST(PlayersLine, ThatPassesLargeDatagramsAgainGetsThemAgain) {
  Line line({.delay = 20ms}, {.ballast_bytes = 2000});
  fault::degrade(line.story, line.player().node(), {.mtu = 400}, 6s);
  line.story.run_for(5s);
  ASSERT_EQ(line.player().stats().datagram_bytes_max, up::Shrink::kBytesMin);
  line.story.run_for(5s);
  EXPECT_EQ(line.player().stats().datagram_bytes_max, kDatagramBytesMax);
}

TEST(PlayersLine, ThatIsOnlyLossyKeepsItsLargeDatagramsThroughAnOutage) {
  Line line({.delay = 20ms, .loss_pct = 20}, {.ballast_bytes = 2000});
  for (Node relay = 0; relay < static_cast<Node>(line.story.machines.size()); ++relay)
    fault::isolate(line.story, relay, 4s, fault::From::kRelays, fault::Way::kOutOnly);
  line.story.run_for(8s);
  EXPECT_EQ(line.player().stats().datagram_bytes_max, kDatagramBytesMax);
}

TEST(PlayersLine, GetsTheFrameRateThatTheGameAsksFor) {
  Line line;
  line.player().set_frame_rate(20);
  line.story.run_for(500ms);
  const Line::Second slow = line.measure(5);
  EXPECT_NEAR(slow.frames, 20, 1);
  EXPECT_GT(slow.on_tick, 59);
  EXPECT_EQ(line.player().stats().frame_stride, 3U);
  EXPECT_EQ(line.player().stats().downlink_limited, 0U);

  line.player().set_frame_rate(0);
  line.story.run_for(500ms);
  line.story.expect_smooth_play(line.player());
}

}  // namespace
}  // namespace tw::sim
