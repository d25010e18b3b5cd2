// Matches that were born on two seats, at relays 0 and 1, while the third site was out of reach.
#include "tests/base/known_bug.h"
#include "tests/stories/lost_match.h"

namespace tw::sim {
namespace {

void cut_apart(World& world, Node one, Node other, bool cut) {
  world.network.cut(one, other, cut);
  world.network.cut(other, one, cut);
}

void cut_third_site(World& world, bool cut) {
  for (const Node relay : {Node{0}, Node{1}}) cut_apart(world, 2, relay, cut);
}

Layout three_small_sites() {
  Layout layout = region();
  layout.sites.resize(3);
  return layout;
}

struct Pair : Stage {
  explicit Pair(Layout mesh_layout = prop_region({}, 3)) : Stage(std::move(mesh_layout)) {
    run_for(2s);
    cut_third_site(*this, true);
    run_for(2s);
    match = open(lobby(1));
    EXPECT_EQ(roll(match).newest().seats.size(), 2);
    EXPECT_EQ(seat(match, 0), 0);
  }

  /// After a stall, support lasts so long that a seat which has just died still seems sound.
  void lengthen_support() {
    fault::pause(*this, 0, 150ms);
    run_for(1s);
  }

  MatchId match;
};

TEST(APairOfSeats, OutlivesItsStandbyIfAThirdSiteIsInReach) {
  Pair pair;
  cut_third_site(pair, false);
  fault::crash(pair, 1, 300ms);
  EXPECT_LT(pair.longest_wait_ms(8s), 5000);
}

// No protocol outlives both this and the standby's death: see journal/three-seats-on-three-relays.md.
TEST(APairOfSeats, OutlivesTheSilentDeathOfItsAuthority) {
  Pair pair;
  cut_third_site(pair, false);
  fault::crash(pair, 0, 300ms);
  const std::int64_t wait_ms = pair.longest_wait_ms(8s);
  KNOWN_BUG("F201") EXPECT_LT(wait_ms, 5000);

  // The standby makes no history of its own, and nobody denies the match or gives it a result.
  const std::uint32_t applied = pair.guests[0].applied;
  for (int look = 0; look < 4; ++look) {
    expect_only_true_answers_of_lost(pair, pair.match);
    pair.run_for(20s);
  }
  EXPECT_EQ(pair.guests[0].applied, applied);
  EXPECT_FALSE(pair.guests[0].saw_final);
  EXPECT_NE(pair.guests[0].closed, TW_CLOSE_SAVED);
}

TEST(APairOfSeats, IsNotHandedInADrainToAStandbyThatHasJustDied) {
  for (const Duration after : {0ms, 20ms}) {
    Pair pair;
    pair.lengthen_support();
    cut_third_site(pair, false);
    fault::crash(pair, 1, kForGood);
    pair.run_for(after);
    pair.machines[0]->drain();
    EXPECT_LT(pair.longest_wait_ms(8s), 5000) << to_ms(after);
  }
}

TEST(APairOfSeats, IsHandedOverInADrainOnceItHasAThirdSeat) {
  for (const bool diverges : {false, true}) {
    Pair pair(three_small_sites());
    if (diverges) fault::diverge(pair);
    pair.run_for(2s);
    pair.machines[0]->drain();
    EXPECT_LT(pair.longest_wait_ms(2s), 100);
    cut_third_site(pair, false);
    EXPECT_LT(pair.longest_wait_ms(3s), diverges ? 1000 : 100);
    EXPECT_NE(pair.seat(pair.match, 0), 0);
    pair.heal();
  }
}

/// A pair under the auditor and the checker.
struct AuditedPair : Story {
  AuditedPair() : Story(three_small_sites()) {
    run_for(2s);
    cut_third_site(*this, true);
    run_for(2s);
    match = &play(via_first_relay(wired(2)));
    EXPECT_EQ(match->roll().newest().seats.size(), 2);
    EXPECT_EQ(match->authority(), 0);
  }

  /// The standby is only cut off. Returns as the authority sends the record that seats the third.
  void take_a_third_behind_its_back() {
    cut_apart(*this, 0, 1, true);
    cut_apart(*this, 0, 2, false);
    for (int step = 0; step < 3000 && match->roll().nodes() != 0b111; ++step) run_for(1ms);
    ASSERT_EQ(match->roll().nodes(), 0b111);
  }

  void mend_all_cuts() {
    cut_apart(*this, 0, 1, false);
    cut_third_site(*this, false);
  }

  Fixture* match = nullptr;
};

TEST(APairOfSeats, OutlivesTheCrashOfItsAuthorityAndBecomesWhole) {
  for (Duration after = 0ms; after < 18ms; after += 3ms) {
    SCOPED_TRACE(to_ms(after));
    AuditedPair pair;
    pair.run_for(after);
    crash_with_notice(pair, 0, 2s);
    pair.run_for(500ms);
    pair.expect_smooth_play(*pair.match->players[0]);
    pair.mend_all_cuts();
    EXPECT_TRUE(pair.run_until([&] { return pair.match->roll().newest().whole; }, 8s));
    pair.conclude();
    EXPECT_TRUE(pair.match->result());
  }
}

TEST(APairOfSeats, F820OutlivesItsStandbyHoweverLateAThirdRelayComes) {
  AuditedPair pair;
  fault::crash(pair, 1, kForGood);
  pair.run_for(30s);
  pair.mend_all_cuts();
  pair.run_for(5s);
  pair.expect_smooth_play(*pair.match->players[0]);
  pair.conclude();
  EXPECT_TRUE(pair.match->result());
}

TEST(APairOfSeats, HasOneHistoryIfItsStandbyReturnsJustAsItsAuthorityGoesOn) {
  for (Duration after = 0ms; after < 2s; after += 130ms) {
    SCOPED_TRACE(to_ms(after));
    AuditedPair pair;
    cut_apart(pair, 0, 1, true);
    pair.run_for(6s);
    cut_apart(pair, 0, 2, false);
    pair.run_for(after);
    pair.mend_all_cuts();
    pair.run_for(3s);
    pair.expect_smooth_play(*pair.match->players[0]);
    pair.conclude();
  }
}

TEST(APairOfSeats, F821IsWhatADrainLeavesOfThreeAndOutlivesEitherCrash) {
  for (const std::size_t victim : {0, 1}) {
    Story story(three_small_sites());
    const Fixture& match = story.play(wired(2));
    fault::drain(story, 2, 10s);
    story.run_for(3s);
    fault::crash_aloud(story, node_of(match.roll().newest().seats[victim]), kForGood);
    story.run_for(12s);
    story.expect_smooth_play(*match.players[0]);
    story.conclude();
  }
}

/// Each step of a change of seats takes 100 ms.
Layout with_a_far_standby(std::size_t sites = 3) {
  Layout layout = three_small_sites();
  layout.sites.resize(sites);
  layout.sites[1].place = {100, 0};
  layout.rules.tick_rate = 20;
  return layout;
}

void expect_play_and_a_result(Story& story, const Fixture& match) {
  story.run_for(8s);
  EXPECT_GT(story.during(1s, *match.players[0]).verdicts, 0);
  story.conclude();
  EXPECT_TRUE(match.result());
}

/// The authority's crash, or the standby's silent death.
class ASurvivableDeath : public testing::TestWithParam<Node> {
 protected:
  static void strike(World& world, Duration span) {
    (GetParam() == 0 ? fault::crash_aloud : fault::crash)(world, GetParam(), span, fault::Disk::kKept);
  }
};

INSTANTIATE_TEST_SUITE_P(InAPair, ASurvivableDeath, testing::Values(0, 1));

TEST_P(ASurvivableDeath, F824CanComeWhileADrainIsStillMakingThePair) {
  for (const Duration away : {Duration{200ms}, kForGood}) {
    for (Duration after = 1200ms; after < 1800ms; after += 40ms) {
      SCOPED_TRACE(to_ms(after));
      Story story(with_a_far_standby());
      const Fixture& match = story.play(wired(1));
      fault::drain(story, 2, away == kForGood ? 25s : kForGood);
      story.run_for(after);
      strike(story, away);
      if (away == kForGood) story.run_for(25s);
      expect_play_and_a_result(story, match);
    }
  }
}

TEST(APairOfSeats, F824IsLeftToAStandbyThatLearnsOfItFromTheLeaver) {
  for (Duration after = 1100ms; after < 1500ms; after += 20ms) {
    SCOPED_TRACE(to_ms(after));
    Story story(with_a_far_standby());
    const Fixture& match = story.play(wired(1));
    fault::drain(story, 2, kForGood);
    story.run_for(after);
    fault::cut(story, 0, 1, 39ms, fault::Way::kOutOnly);
    story.run_for(40ms);
    fault::crash_aloud(story, 0, kForGood);
    expect_play_and_a_result(story, match);
  }
}

TEST_P(ASurvivableDeath, F201NeedsNoThirdSiteIfTheRelayRestarts) {
  Story story(with_a_far_standby(2));
  const Fixture& match = story.play(wired(1));
  strike(story, 300ms);
  story.run_for(1s);
  EXPECT_GT(story.during(500ms, *match.players[0]).verdicts, 0);
  EXPECT_TRUE(story.run_until([&] { return match.roll().newest().whole; }, 3s));
  expect_play_and_a_result(story, match);
}

TEST_P(ASurvivableDeath, F201NorIfItRestartsLate) {
  Story story(with_a_far_standby(2));
  const Fixture& match = story.play(wired(1));
  strike(story, 30s);
  story.run_for(25s);
  expect_play_and_a_result(story, match);
}

TEST(APairOfSeats, F923OutlivesAnyCrashWhileItSwapsItsStandby) {
  for (const Node victim : {Node{0}, Node{1}, Node{2}}) {
    for (Duration after = 300ms; after < 1000ms; after += 40ms) {
      SCOPED_TRACE(fmt::format("relay {} after {} ms", victim, to_ms(after)));
      Layout layout = with_a_far_standby(2);
      layout.sites[1].relays = 2;
      Story story(layout);
      const Fixture& match = story.play(wired(1));
      fault::drain(story, node_of(match.roll().newest().seats[1]), 3s);
      story.run_for(after);
      fault::crash_aloud(story, victim, after % 80ms == 20ms ? 300ms : kForGood);
      expect_play_and_a_result(story, match);
    }
  }
}

/// The leaver may be let go by the other standby, before the pair is known to be committed.
TEST(APairOfSeats, F1520OutlivesACrashThatIsAnnouncedLateWhileItSwapsItsStandby) {
  for (Duration after = 500ms; after < 800ms; after += 20ms) {
    SCOPED_TRACE(to_ms(after));
    Layout layout = with_a_far_standby(2);
    layout.sites[1].relays = 2;
    Story story(layout);
    const Fixture& match = story.play(wired(1));
    fault::drain(story, node_of(match.roll().newest().seats[1]), 3s);
    story.run_for(after);
    crash_with_notice(story, 0, kForGood, 1500ms);
    expect_play_and_a_result(story, match);
  }
}

TEST(APairOfSeats, F971OutlivesItsAuthoritysCrashAfterItsStandbysQuickRestart) {
  for (Duration away = 2ms; away < 100ms; away += 8ms) {
    SCOPED_TRACE(to_ms(away));
    Story story({.sites = {{{0, 0}}, {{0, 0}}, {{0, 10}}}});
    fault::crash(story, 2, kForGood);
    story.run_for(2s);
    const Fixture& match = story.play(via_first_relay(wired(1)));
    fault::crash_aloud(story, 1 - match.authority(), away);
    story.run_for(2s);
    fault::crash_aloud(story, match.authority(), kForGood);
    story.machines[2]->start();
    expect_play_and_a_result(story, match);
  }
}

TEST(APairOfSeats, F201OutlivesEitherCrashDuringItsElection) {
  for (const Node victim : {Node{0}, Node{1}}) {
    for (Duration after = 0ms; after < 800ms; after += 40ms) {
      SCOPED_TRACE(fmt::format("relay {} after {} ms", victim, to_ms(after)));
      Story story(with_a_far_standby());
      fault::crash(story, 2, kForGood);
      story.run_for(2s);
      const Fixture& match = story.play(via_first_relay(wired(1)));
      fault::cut(story, 0, 1, 5s);
      story.run_for(5s + after);
      fault::crash_aloud(story, victim, kForGood);
      story.machines[2]->start();
      expect_play_and_a_result(story, match);
    }
  }
}

TEST(APairOfSeats, F201IsMadeWithNoWaitForAThirdSeatThatIsKnownToBeDead) {
  for (const Node victim : {Node{1}, Node{2}}) {
    Story story(three_small_sites());
    const Fixture& match = story.play(wired(1));
    crash_with_notice(story, 0, 3s);
    story.run_for(600ms);
    fault::crash_aloud(story, victim, kForGood);
    expect_play_and_a_result(story, match);
  }
}

TEST(AnOlderMeshFile, F880CostsNoMatchWhenItsRelayDies) {
  for (const auto crash : {fault::crash_aloud, fault::crash}) {
    Story story(three_small_sites());
    MatchPlan plan = wired(1);
    plan.pin = "a";
    const Fixture& match = story.play(plan);
    const auto older = std::make_shared<Mesh>(*story.mesh);
    older->relays.pop_back();
    older->sites.pop_back();
    story.expect_refusals(older);
    story.machines[0]->reload(older);
    story.run_for(3s);
    ASSERT_EQ(match.authority(), 0);
    crash(story, 0, kForGood, fault::Disk::kKept);
    story.machines[0]->reload(story.mesh);
    expect_play_and_a_result(story, match);
  }
}

TEST(APairOfSeats, F863OutlivesTheCrashOfAnAuthorityThatHasResigned) {
  AuditedPair pair;
  fault::pause(pair, 1, 7s);
  pair.run_for(6s);
  fault::crash_aloud(pair, 0, kForGood);
  pair.run_for(5s);
  pair.expect_smooth_play(*pair.match->players[0]);
}

TEST(APairOfSeats, F860OutlivesACrashAsItsTicketsAreGivenOut) {
  Layout layout = prop_region({}, 3);
  layout.sites[1].place = {100, 0};
  Stage stage(layout);
  fault::crash(stage, 2, kForGood);
  stage.run_for(3s);
  std::optional<reply::Created> created;
  stage.machines[0]->ask(stage.lobby(1),
                         [&](const Reply& reply) { created = std::get<reply::Created>(reply); });
  for (int step = 0; step < 5000 && !created; ++step) stage.run_for(1ms);
  fault::crash_aloud(stage, 0, kForGood);
  stage.guests.emplace_back(stage, created.value().tickets[0]);
  EXPECT_LT(stage.longest_wait_ms(8s), 5000);
}

TEST(APairOfSeats, F822IsPreferredToASeatThatWasTurnedAway) {
  Layout layout = three_small_sites();
  layout.sites[1].relays = 2;
  Story story(layout);
  MatchPlan plan = wired(2);
  plan.pin = "a";
  const Fixture& match = story.play(plan);
  fault::isolate(story, 3, 3s);
  fault::drain(story, 3, kForGood);
  story.run_for(5s);
  fault::drain(story, 2, kForGood);
  story.run_for(4s);
  fault::crash_aloud(story, 0, kForGood);
  story.run_for(4s);
  story.expect_smooth_play(*match.players[0]);
}

TEST(APairOfSeats, F650IsPreferredToASeatThatAStandbyTurnedAway) {
  Layout layout = region();
  layout.sites.resize(4);
  Story story(layout);
  MatchPlan plan = wired(2);
  plan.pin = "a";
  const Fixture& match = story.play(plan);
  const Node standby = node_of(match.roll().newest().seats[1]);
  const Node dropped = node_of(match.roll().newest().seats[2]);
  const auto newcomer = static_cast<Node>(1 + 2 + 3 - standby - dropped);
  fault::isolate(story, dropped, 3s);
  story.run_for(2900ms);
  // It speaks to the standby alone, and too briefly to find a courier.
  fault::cut(story, dropped, 0, kForGood);
  for (int step = 0; step < 2000 && !match.roll().let_go_at(*story.machines[dropped]); ++step)
    story.run_for(1ms);
  fault::crash(story, dropped, kForGood);
  story.run_for(2s);
  fault::drain(story, newcomer, kForGood);
  story.run_for(4s);
  fault::crash_aloud(story, 0, kForGood);
  story.run_for(4s);
  story.expect_smooth_play(*match.players[0]);
}

TEST(APairOfSeats, HasOneHistoryIfItsAuthorityDiesJustAfterSeatingAThird) {
  for (const auto crash : {fault::crash, fault::crash_aloud}) {
    for (const Duration after : {0ms, 3ms, 10ms, 20ms, 40ms, 500ms}) {
      SCOPED_TRACE(to_ms(after));
      AuditedPair pair;
      pair.take_a_third_behind_its_back();
      pair.run_for(after);
      cut_apart(pair, 0, 1, false);
      crash(pair, 0, kForGood, fault::Disk::kKept);
      pair.run_for(1s);
      EXPECT_EQ(pair.match->roll().authorities().size(), 1);
      pair.mend_all_cuts();
      pair.run_for(3s);
      pair.expect_smooth_play(*pair.match->players[0]);
      pair.conclude();
    }
  }
}

// No relay that is left knows of the inputs that the authority and the third acknowledged.
TEST(APairOfSeats, IsNotResumedByAStandbyThatMissedAThirdSeatWhichHasDiedToo) {
  AuditedPair pair;
  pair.take_a_third_behind_its_back();
  pair.run_for(500ms);
  pair.mend_all_cuts();
  for (const Node relay : {Node{0}, Node{2}}) fault::crash_aloud(pair, relay, 300ms);
  pair.run_for(200ms);
  EXPECT_EQ(pair.during(8s, *pair.match->players[0]).frames, 0);
  EXPECT_EQ(pair.match->roll().authorities().size(), 1);
}

// The crash comes as it hands off, if it does.
TEST(APairOfSeats, OutlivesTheCrashOfEitherSeatWhileItsAuthorityDrains) {
  for (const Node victim : {Node{0}, Node{1}}) {
    Pair pair(three_small_sites());
    bool has_left_office = false;
    pair.on_report = [&](Node /*relay*/, const Report& report) {
      const auto* const activity = std::get_if<report::Activity>(&report);
      has_left_office |= activity != nullptr && activity->kind == report::Activity::Kind::kHandingOff;
    };
    pair.machines[0]->drain();
    for (int step = 0; step < 3000 && !has_left_office; ++step) pair.run_for(1ms);
    pair.on_report = {};
    fault::crash_aloud(pair, victim, 300ms);
    cut_third_site(pair, false);
    EXPECT_LT(pair.longest_wait_ms(8s), 5000) << victim;
  }
}

}  // namespace
}  // namespace tw::sim
