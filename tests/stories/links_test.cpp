// A relay on a link that fills: it finds the limit, gives things up in order, and takes them all back.

#include <numeric>

#include "lab/sim/lines.h"
#include "protocol/down.h"
#include "tests/base/known_bug.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

constexpr std::size_t kMatches = 12;
constexpr std::size_t kPlayers = 6;

/// A sweep takes minutes under a sanitizer, which the story beside it already takes through the same code.
#ifdef TW_SANITIZED
constexpr bool kRunsSweeps = false;
#else
constexpr bool kRunsSweeps = true;
#endif

double mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

/// Every match is pinned to site "a", so none moves away.
class FullRelay : public Story {
 public:
  explicit FullRelay(const lab::Bottleneck& own_line = {}, std::uint64_t seed = 1) : Story(region(), seed) {
    network.set_line(0, own_line);
    MatchPlan plan = wired(kPlayers);
    plan.pin = "a";
    for (std::size_t count = 1; count < kMatches; ++count) host(plan);
    play(plan);
    run_for(1s);
    usual = Service::during(*this, 1s);
  }

  /// A line that carries this share of what "a" usually sends.
  [[nodiscard]] lab::Bottleneck line(double share, Duration buffer = 100ms) const {
    return {8 * share * usual.bytes_per_s[0], buffer};
  }

  Service usual;
};

lab::Bottleneck line_for_full_relay(double share) {
  FullRelay unlimited;
  unlimited.conclude();
  return unlimited.line(share);
}

TEST(Links, AProbeFindsTheLimitBeforeItIsReachedAndFindsItLifted) {
  FullRelay story(line_for_full_relay(1.5));
  story.run_for(2s);
  EXPECT_NEAR(story.loads().at(0).link_share, 1 / 1.5, 0.15);
  story.expect_smooth_play(*story.fixtures[0]->players[0]);

  story.network.set_line(0, {});
  story.run_for(10s);
  EXPECT_EQ(story.loads().at(0).link_share, 0);
  story.conclude();
}

/// The lowest limit that "a" tells admission of in that time.
std::optional<double> lowest_limit(Story& story, Duration span) {
  std::optional<double> lowest;
  story.on_report = [&](Node relay, const Report& report) {
    const auto* const load = std::get_if<report::Load>(&report);
    if (load == nullptr || relay != 0 || load->link_share == 0) return;
    const auto limit = static_cast<double>(load->link_limit_bytes_per_s);
    lowest = std::min(lowest.value_or(limit), limit);
  };
  story.run_for(span);
  story.on_report = nullptr;
  return lowest;
}

/// Frames leave in bursts, so such a link has a short queue before any probe.
TEST(Links, ProbesDoNotWearDownTheLimitOfALinkThatIsHalfFull) {
  const lab::Bottleneck line = line_for_full_relay(2);
  FullRelay story(line);
  story.run_for(2s);
  EXPECT_GT(lowest_limit(story, 15s), 0.9 * line.bit_s / 8);
  story.conclude();
}

TEST(Links, ProbesCostNoFramesOnALinkThatIsThreeQuartersFull) {
  const lab::Bottleneck line = line_for_full_relay(1.35);
  FullRelay story(line);
  story.run_for(2s);
  EXPECT_GT(std::ranges::min(Service::during(story, 15s).frames_per_s), 59.5);
  EXPECT_GT(story.loads().at(0).link_proven_bytes_per_s, 0.9 * line.bit_s / 8);
  story.conclude();
}

TEST(Links, ProbesCostNoFramesInTenRunsOnSuchALink) {
  if (!kRunsSweeps) GTEST_SKIP() << "too slow under a sanitizer";
  const lab::Bottleneck line = line_for_full_relay(1.35);
  std::vector<double> shares_found;
  int thinned = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    FullRelay story(line, seed);
    story.run_for(2s);
    thinned += std::ranges::min(Service::during(story, 15s).frames_per_s) > 59.5 ? 0 : 1;
    shares_found.push_back(8 * static_cast<double>(story.loads().at(0).link_proven_bytes_per_s) / line.bit_s);
    story.conclude();
  }
  EXPECT_EQ(thinned, 0);
  EXPECT_GT(std::ranges::min(shares_found), 0.85);
  EXPECT_GT(mean(shares_found), 0.9);
}

TEST(Links, ProbesCostNoFramesOnTheMeanOfSuchLinks) {
  const double usual_bit_s = line_for_full_relay(1).bit_s;
  std::vector<double> frames;
  std::vector<double> shares_found;
  for (const double share : {1.33, 1.34, 1.35, 1.36, 1.37}) {
    FullRelay story({share * usual_bit_s, 100ms});
    story.run_for(2s);
    story.on_report = [&](Node relay, const Report& report) {
      if (const auto* const load = std::get_if<report::Load>(&report); load != nullptr && relay == 0)
        shares_found.push_back(8 * static_cast<double>(load->link_proven_bytes_per_s) / share / usual_bit_s);
    };
    frames.push_back(std::ranges::min(Service::during(story, 15s).frames_per_s));
    story.on_report = nullptr;
    story.conclude();
  }
  EXPECT_GT(mean(frames), 59.5);
  EXPECT_GT(mean(shares_found), 0.9);
}

/// Everything to and from "a" is 40 ms late for so long, as when its host is busy.
void stall(Story& story, Duration span) {
  fault::degrade(story, 0, {.delay = 40ms}, span);
}

TEST(Links, AStallIsNoLimitWhereverItFallsInTheProbeThatFollowsAnother) {
  FullRelay story;
  for (Duration gap = 1500ms; gap < 2300ms; gap += 100ms) {
    for (const Duration calm : {gap, Duration{3s}}) {
      stall(story, 100ms);
      EXPECT_EQ(lowest_limit(story, calm), std::nullopt) << to_ms(gap) << " ms apart";
    }
  }
  story.conclude();
}

TEST_OVER_SEEDS(Links, AStallDoesNotLowerALimitThatIsKnown) {
  const lab::Bottleneck line = line_for_full_relay(2);
  FullRelay story(line);
  story.run_for(2s);
  stall(story, 100ms);
  const auto lowest = lowest_limit(story, 3s);
  EXPECT_GT(lowest, 0.82 * line.bit_s / 8);
  MISSES_AT_MOST(3) EXPECT_GT(lowest, 0.88 * line.bit_s / 8);
  story.conclude();
}

TEST(Links, ALimitGoesSoonAfterItsCauseThoughTheRelayHasJustTakenOverAMatch) {
  for (const double share : {0.5, 0.8, 0.95}) {
    FullRelay story;
    MatchPlan plan = wired(2);
    plan.entrants = {2, Entrant{{7, 0}, {.delay = 2ms}}};
    ASSERT_EQ(story.play(plan).authority(), 1);
    fault::throttle(story, 0, story.line(share), 2s);
    story.run_for(1800ms);
    fault::crash(story, 1, 1s);
    story.run_for(200ms + 1500ms);
    EXPECT_EQ(lowest_limit(story, 2s), std::nullopt) << share;
    story.conclude();
  }
}

TEST(Links, AFullRelayDoesNotHoldAPlayerToAPathThatItCannotHear) {
  FullRelay story;
  for (const auto& machine : story.machines) fault::throttle(story, machine->node(), story.line(0.4), 20s);
  story.run_for(3s);
  for (const auto& match : story.fixtures)
    fault::cut(story, match->players[0]->node(), match->authority(), kForGood, fault::Way::kOutOnly);
  story.run_for(3s);
  const Instant since = story.timeline.now();
  story.run_for(3s);
  for (const auto& match : story.fixtures) EXPECT_GT(match->players[0]->experience().last_verdict, since);
}

TEST(Links, ASteadyRelayOnARoomyLinkSendsNoPadding) {
  FullRelay story;
  for (int look = 0; look < 20; ++look)
    EXPECT_LT(Service::during(story, 250ms).bytes_per_s[0], 1.15 * story.usual.bytes_per_s[0]);
  story.conclude();
}

TEST_OVER_SEEDS(Links, ANarrowedLinkCostsEveryMatchSomeFramesAndNobodyAVerdict) {
  FullRelay story;
  fault::throttle(story, 0, story.line(0.8), 3s);
  story.run_for(1s);
  const Player& player = *story.fixtures[0]->players[0];
  const Player::Experience before = player.experience();
  const Service narrowed = Service::during(story, 1500ms);
  EXPECT_LT(narrowed.bytes_per_s[0], 0.85 * story.usual.bytes_per_s[0]);
  EXPECT_GT(std::ranges::min(narrowed.frames_per_s), 12);
  MISSES_AT_MOST(2) EXPECT_GT(std::ranges::min(narrowed.frames_per_s), 15);
  EXPECT_LT(std::ranges::max(narrowed.frames_per_s), 58);
  const report::Load load = story.loads().at(0);
  EXPECT_GT(load.slowed, kMatches / 2);
  EXPECT_GE(load.link_share, 1);
  EXPECT_EQ(player.experience().on_tick - before.on_tick, player.experience().verdicts - before.verdicts);

  story.run_for(2s);
  story.expect_smooth_play(player);
  EXPECT_EQ(story.tally.takeovers, 0);
  story.conclude();
}

TEST(Links, OneMatchThatIsOverEveryRelaysBudgetStaysWhereItIs) {
  Layout layout = region();
  layout.egress_bytes_per_s = 8000;
  Story story(layout);
  story.play(wired(kPlayers));
  story.run_for(10s);
  EXPECT_EQ(story.tally.handoffs, 0);
  story.conclude();
}

/// A link that is full enough is silent for as long.
TEST(Links, InputsAfterTheEndGetTheirVerdictsThoughTheStandbysHearNothingForAWhile) {
  Story story;
  Fixture& match = story.play(wired(2));
  const Node authority = match.authority();
  const auto cut = [&](const auto& others, bool on) {
    for (const auto& other : others) story.network.cut(authority, other->node(), on);
  };
  cut(match.players, true);
  for (const auto& machine : story.machines)
    story.network.cut(machine->node(), match.players[0]->node(), true);
  match.end();
  ASSERT_TRUE(story.run_until([&] { return match.result().has_value(); }, 1s));
  story.run_for(50ms);
  cut(story.machines, true);
  story.run_for(700ms);
  cut(story.machines, false);
  cut(match.players, false);
  for (const auto& machine : story.machines)
    story.network.cut(machine->node(), match.players[0]->node(), false);
  story.run_for(1s);
  EXPECT_EQ(match.players[0]->experience().closed, TW_CLOSE_SAVED);
  story.conclude();
}

/// An outcome is as large as many frames, and a relay's matches may all end at once.
TEST(Links, APlayerWhoHasClosedIsNotToldTheOutcomeAgain) {
  Story story;
  Fixture& match = story.play(wired(2));
  match.end();
  ASSERT_TRUE(story.run_until([&] { return match.players[0]->experience().closed == TW_CLOSE_SAVED; }, 1s));
  std::vector<std::size_t> sizes;
  story.network.on_send = [&, tap = story.network.on_send](const Datagram& datagram) {
    if (node_of(datagram.to) == match.players[0]->node()) sizes.push_back(datagram.bytes.size());
    tap(datagram);
  };
  story.run_for(1s);
  const MatchResult& result = *match.result();
  const down::Message closed = down::Closed::saved(result.reason, result.final_tick, result.outcome);
  EXPECT_EQ(std::ranges::count(sizes, DownHeader::datagram_bytes(encode(closed).size())), 0);
  story.conclude();
}

TEST(Links, FramesThatOnlyRepeatTheLastTickMakeWayForTheOutcome) {
  Story story(far_flung());
  Fixture& match = story.play(wired(2));
  const Player& player = *match.players[0];
  const std::uint32_t frames = player.experience().frames;
  std::uint32_t ticks = 0;
  for (match.end(); !player.experience().saw_final && ticks < 120; ++ticks) story.run_for(16'667us);
  EXPECT_TRUE(player.experience().saw_final);
  EXPECT_LT(player.experience().frames - frames, ticks * 3 / 4);
  story.conclude();
}

/// Four relays, each with the matches of the players beside it.
class FullMesh : public Story {
 public:
  explicit FullMesh(std::uint64_t seed = 1)
      : Story({.sites = {{{0, 0}}, {{8, 0}}, {{0, 10}}, {{14, 8}}}, .backbone = {.jitter = 1ms}}, seed) {
    for (std::size_t count = 0; count < 36; ++count) {
      const Entrant entrant{layout.sites[count % layout.sites.size()].place, {.delay = 3ms, .jitter = 2ms}};
      host({.entrants = {kPlayers, entrant}});
    }
    run_for(4s);
    usual = Service::during(*this, 1s);
  }

  /// Counts are summed, and the gap is the longest.
  [[nodiscard]] Player::Experience everybody() const {
    Player::Experience all;
    for (const auto& fixture : fixtures) {
      for (const auto& player : fixture->players) {
        all.on_tick += player->experience().on_tick;
        all.verdicts += player->experience().verdicts;
        all.longest_gap = std::max(all.longest_gap, player->experience().longest_gap);
      }
    }
    return all;
  }

  void lose_a_third(Duration buffer = 100ms) {
    for (const auto& machine : machines)
      fault::throttle(*this, machine->node(), {8 * usual.bytes_per_s[machine->node()] * 2 / 3, buffer}, 5s);
  }

  Service usual;
};

/// The way in is then as good as full, and players who looked for another would keep it so.
TEST_OVER_SEEDS(Links, NoMatchStallsWhenEveryLinkLosesAThirdAtOnce) {
  FullMesh story;
  story.lose_a_third();
  const Player::Experience before = story.everybody();
  story.run_for(7s);
  const Player::Experience after = story.everybody();
  EXPECT_LT(after.longest_gap, 2s);
  MISSES_AT_MOST(2) EXPECT_LT(after.longest_gap, 1s);
  EXPECT_GE(after.on_tick - before.on_tick, 0.99 * (after.verdicts - before.verdicts));
  EXPECT_LE(story.tally.takeovers + story.tally.handoffs, 4);
  MISSES_AT_MOST(2) EXPECT_EQ(story.tally.takeovers + story.tally.handoffs, 0);
  EXPECT_GE(std::ranges::min(Service::during(story, 1s).frames_per_s), 59);
  story.conclude();
}

TEST_OVER_SEEDS(Links, F465NorWhereAFrameWentToOnlySomeOfItsPlayers) {
  FullMesh story(25);
  story.lose_a_third();
  story.run_for(1500ms);
  EXPECT_LT(story.everybody().longest_gap, 1500ms);
  MISSES_AT_MOST(2) EXPECT_LT(story.everybody().longest_gap, 1s);
}

/// With the usual buffers, one seed in fifty fails.
TEST(Links, NorWhereTheirBuffersAreShallow) {
  if (!kRunsSweeps) GTEST_SKIP() << "too slow under a sanitizer";
  FullMesh story;
  story.lose_a_third(10ms);
  story.run_for(2s);
  const std::int64_t gap_ms = to_ms(story.everybody().longest_gap);
  KNOWN_BUG("F465") EXPECT_LT(gap_ms, 1000);
}

/// Far apart, and half of its matches are played through an entry relay.
class WideMesh : public Story {
 public:
  explicit WideMesh(std::uint64_t seed)
      : Story({.sites = {{{0, 0}, 2, 1, 1}, {{50, 0}, 2, 1, 1}, {{0, 60}}, {{70, 70}}, {{100, 20}}},
               .backbone = {.jitter = 1ms}},
              seed) {
    for (std::size_t count = 0; count < 24; ++count) {
      const std::size_t site = count % layout.sites.size();
      MatchPlan plan{.entrants = {4, Entrant{layout.sites[site].place, {.delay = 3ms, .jitter = 2ms}}}};
      if (count % 2 == 1) {
        plan.entries = {"a"};
        plan.pin = mesh->sites[site].name;
      }
      host(plan);
    }
    run_for(4s);
  }
};

/// Each player's frames a second, in five half seconds that begin half a second after the links are back.
std::vector<std::vector<double>> frames_after_every_link_was_halved(std::uint64_t seed) {
  WideMesh story(seed);
  const Service usual = Service::during(story, 1s);
  for (const auto& machine : story.machines) {
    story.network.free_inward(machine->node());
    fault::throttle(story, machine->node(), {8 * usual.bytes_per_s[machine->node()] / 2, 150ms}, 4s);
  }
  story.run_for(4500ms);
  std::vector<std::vector<double>> looks(5);
  for (std::vector<double>& frames : looks) frames = Service::during(story, 500ms).frames_per_s;
  story.conclude();
  return looks;
}

double least_mean_after(const std::vector<double>& frames) {
  return std::max(mean(frames) - 2, 45.0);
}

/// That is when the probes come that find the limits gone.
TEST_OVER_SEEDS(Links, FramesDoNotFallAgainASecondAfterEveryLinkHasComeBack) {
  const auto looks = frames_after_every_link_was_halved(2);
  for (std::size_t look = 1; look < looks.size(); ++look) {
    SCOPED_TRACE(testing::Message() << "look " << look);
    EXPECT_GT(std::ranges::min(looks[look]), 0);
    EXPECT_GT(mean(looks[look]), 35);
    MISSES_AT_MOST(2) EXPECT_GT(mean(looks[look]), least_mean_after(looks[look - 1]));
  }
}

TEST(Links, EveryPlayerHasTenFramesASecondHalfASecondAfterEveryLinkHasComeBack) {
  if (!kRunsSweeps) GTEST_SKIP() << "too slow under a sanitizer";
  double fewest = 60;
  for (std::uint64_t seed = 1; seed <= 4 && fewest >= 10; ++seed)
    fewest = std::ranges::min(frames_after_every_link_was_halved(seed).front());
  KNOWN_BUG("F830") EXPECT_GE(fewest, 10);
}

TEST(Links, FramesDoNotFallAgainInTenOtherRuns) {
  if (!kRunsSweeps) GTEST_SKIP() << "too slow under a sanitizer";
  std::set<std::pair<std::uint64_t, std::size_t>> missed;
  int low = 0;
  for (const std::uint64_t seed : {3, 4, 5, 6, 8, 9, 10, 11, 12, 13}) {
    const auto looks = frames_after_every_link_was_halved(seed);
    for (std::size_t look = 1; look < looks.size(); ++look) {
      EXPECT_GT(std::ranges::min(looks[look]), 0) << "seed " << seed << ", look " << look;
      EXPECT_GT(mean(looks[look]), 35) << "seed " << seed << ", look " << look;
      low += mean(looks[look]) <= 43 ? 1 : 0;
      if (mean(looks[look]) <= least_mean_after(looks[look - 1])) missed.emplace(seed, look);
    }
  }
  // F830 shows in about one run of twelve.
  EXPECT_THAT(missed, testing::SizeIs(testing::Le(3U)));
  EXPECT_LE(low, 1);
}

TEST(Links, ProbesAddLittleToTrafficThatStillFitsANarrowedLink) {
  if (!kRunsSweeps) GTEST_SKIP() << "too slow under a sanitizer";
  FullRelay story;
  story.network.set_line(0, story.line(0.9));
  story.run_for(2s);
  story.network.set_line(0, story.line(3));
  story.run_for(4s);
  story.network.set_line(0, story.line(1.3));
  story.run_for(4s);
  const double share = Service::during(story, 8s).bytes_per_s[0] / story.usual.bytes_per_s[0];
  KNOWN_BUG("F620") EXPECT_LT(share, 1.03);
}

/// What one match's mesh sends 8 s after its narrow lines were halved, as a share of what it sent before.
double traffic_after_a_fault(std::uint64_t seed) {
  Layout layout = region();
  layout.sites.resize(3);
  layout.rules.tick_rate = 128;
  layout.rules.shares_world = true;
  layout.rules.view_scope = TW_SCOPE_EVERYONE;
  Story story(layout, seed);
  MatchPlan plan = wired(3);
  for (Entrant& entrant : plan.entrants) entrant.habits.predicts_world = true;
  story.host(plan);
  for (Node relay = 0; relay < 3; ++relay) story.network.set_line(relay, {1.2e6, 100ms});
  story.run_for(3s);
  const Service usual = Service::during(story, 1s);
  for (Node relay = 0; relay < 3; ++relay)
    fault::throttle(story, relay, {8 * usual.bytes_per_s[relay] / 2, 100ms}, 2s);
  story.run_for(10s);
  return Service::during(story, 2s).all_bytes_per_s() / usual.all_bytes_per_s();
}

/// About one seed in three fails, and any change of traffic draws them again.
TEST(Links, NorToASmallMeshsLongAfterAFault) {
  double share = 1;
  for (std::uint64_t seed = 1; seed <= 40 && share < 1.25; ++seed) share = traffic_after_a_fault(seed);
  KNOWN_BUG("F476") EXPECT_LT(share, 1.25);
}

}  // namespace
}  // namespace tw::sim
