// A machine that is up but slow is judged once, and left. Sound ones are not, however far or busy.
#include "lab/sim/lines.h"
#include "tests/base/known_bug.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Le;

constexpr Duration kEscape = 15s;

/// Each site has a relay and an entry relay, in that order.
Layout with_entry_relays(Layout layout = region()) {
  for (Layout::Site& site : layout.sites) site.relays += site.entries = 1;
  return layout;
}

class Fleet : public Story {
 public:
  /// Two matches at each site.
  explicit Fleet(Layout mesh_layout = with_entry_relays(), std::uint64_t seed = 1)
      : Story(std::move(mesh_layout), seed) {
    for (std::size_t match = 0; match < 2 * layout.sites.size(); ++match) host(plan_at(match / 2));
    run_for(4s);
  }

  [[nodiscard]] MatchPlan plan_at(std::size_t site) const {
    MatchPlan plan{.entrants = {2, Entrant{layout.sites[site].place, {.delay = 2ms, .jitter = 1ms}}}};
    if (layout.sites[site].entries > 0) plan.entries = {mesh->sites[site].name};
    return plan;
  }

  /// The relays of one machine lose this share of their time, in slices of up to 30 ms, until `until`.
  void steal(const std::vector<Node>& relays, Instant until = kNever, double share = 0.4) {
    if (timeline.now() >= until || !stealing) return;
    excuse_fault();
    const Duration stood = dice.chance(0.015) ? dice.between(60ms, 140ms) : dice.between(2ms, 30ms);
    for (const Node relay : relays) machines[relay]->pause(stood);
    const auto running = std::chrono::duration_cast<Duration>(dice.between(2ms, 30ms) * (1 - share) / share);
    timeline.after(stood + running, [this, relays, until, share] { steal(relays, until, share); });
  }

  /// Each carries only this share of its usual datagrams, behind a queue.
  void narrow(const std::vector<Node>& relays, double share = 0.45) {
    std::map<Node, std::uint64_t> before;
    for (const Node relay : relays) before[relay] = network.datagrams(relay).offered;
    run_for(1s);
    for (const Node relay : relays) {
      const auto usual = static_cast<double>(network.datagrams(relay).offered - before[relay]);
      fault::throttle(*this, relay, {.bit_s = 1e9, .buffer = 250ms, .datagrams_s = share * usual}, kForGood);
    }
  }

  [[nodiscard]] Ailment ailment_of(Node relay) const {
    const auto view = machines[relay]->view();
    return view->of(view->me()).load.symptoms.ailment;
  }
  [[nodiscard]] std::vector<Node> ailing() const {
    std::vector<Node> found;
    for (const auto& machine : machines) {
      if (machine->is_running() && ailment_of(machine->node()) != Ailment::kNone)
        found.push_back(machine->node());
    }
    return found;
  }
  [[nodiscard]] bool any_ails_within(Duration span) {
    return run_until([&] { return !ailing().empty(); }, span);
  }
  [[nodiscard]] std::size_t seats_on(Node relay) const {
    std::size_t seats = 0;
    for (const auto& match : fixtures)
      seats += std::ranges::count(match->roll().newest().seats, mesh->relays[relay].id);
    return seats;
  }
  [[nodiscard]] std::vector<std::size_t> moves() const {
    std::vector<std::size_t> counts;
    for (const auto& match : fixtures) counts.push_back(match->roll().authorities().size() - 1);
    return counts;
  }
  void expect_all_to_play_smoothly() {
    for (const double frames : Service::during(*this, 2s).frames_per_s)
      EXPECT_GE(frames, 0.95 * layout.rules.tick_rate);
  }
  void finish() {
    stealing = false;
    conclude();
  }

  bool stealing = true;
};

enum class Gray : std::uint8_t { kStolenTime, kNarrowLink, kBoth };

class AGrayMachine : public testing::TestWithParam<Gray> {};

TEST_P(AGrayMachine, F632LosesItsMatchesStandbysAndPlayersOnce) {
  Fleet fleet;
  const std::vector<Node> gray{2, 3};
  ASSERT_GT(fleet.seats_on(2), 2);
  if (GetParam() != Gray::kStolenTime) fleet.narrow(gray);
  if (GetParam() != Gray::kNarrowLink) fleet.steal(gray);
  fleet.run_for(kEscape);
  EXPECT_THAT(fleet.ailing(), testing::IsSubsetOf(gray));
  EXPECT_EQ(fleet.seats_on(2), 0);
  const Fixture& newborn = fleet.play(fleet.plan_at(1));
  EXPECT_EQ(fleet.seats_on(2), 0);
  EXPECT_EQ(newborn.roll().authorities().size(), 1);
  fleet.run_for(kEscape);  // An entry relay that had been left idle may show its narrow link only now.
  fleet.expect_all_to_play_smoothly();
  EXPECT_THAT(fleet.moves(), Each(Le(2)));
  fleet.finish();
}

INSTANTIATE_TEST_SUITE_P(, AGrayMachine, testing::Values(Gray::kStolenTime, Gray::kNarrowLink, Gray::kBoth));

TEST(AMachineThatKeepsStalling, IsLeftOnceButOnlyForASteadyOne) {
  Fleet fleet(region());
  for (int match = 0; match < 10; ++match) fleet.host(fleet.plan_at(0));
  fleet.run_for(4s);
  const auto stall = [&](const std::vector<Node>& relays, Duration span) {
    for (Duration gone{}; gone < span; gone += 1500ms) {
      for (const Node relay : relays) fleet.machines[relay]->pause(40ms);
      fleet.run_for(1500ms);
    }
  };
  stall({0, 1, 2, 3, 4}, 30s);
  EXPECT_THAT(fleet.moves(), Each(0));
  std::vector<std::size_t> needed;
  for (const auto& match : fleet.fixtures) needed.push_back(match->authority() == 0 ? 1 : 0);
  ASSERT_GE(std::ranges::count(needed, 1), 12);
  stall({0}, 60s);
  for (const auto& match : fleet.fixtures) EXPECT_NE(match->authority(), 0);
  EXPECT_EQ(fleet.moves(), needed);
  fleet.finish();
}

TEST(AnAilingRelay, IsLeftThoughASiteDiesBesideIt) {
  Fleet fleet(region());
  fleet.steal({1});
  fleet.run_for(fleet.dice.between(0s, 8s));
  fault::crash(fleet, 0, kForGood);
  fleet.excuse_fault();
  fleet.run_for(kEscape);
  EXPECT_EQ(fleet.seats_on(1), 0);
  for (const auto& match : fleet.fixtures) EXPECT_EQ(match->roll().newest().seats.size(), 3);
  fleet.expect_all_to_play_smoothly();
  fleet.finish();
}

TEST(AnAilingRelay, KeepsTheSeatsThatNoOtherCanTake) {
  Layout layout = region();
  layout.sites.resize(4);
  Fleet fleet(layout);
  fleet.steal({1});
  fleet.run_for(kEscape);
  ASSERT_EQ(fleet.seats_on(1), 0);
  fault::crash(fleet, 0, kForGood);
  fleet.excuse_fault();
  fleet.run_for(10s);
  EXPECT_EQ(fleet.seats_on(1), fleet.fixtures.size());
  for (const auto& match : fleet.fixtures) EXPECT_NE(match->authority(), 1);
  fleet.finish();
}

TEST(AnAilingRelay, GivesAPinnedMatchOnlyToAnotherRelayOfItsSite) {
  for (const std::uint8_t relays : std::vector<std::uint8_t>{1, 2}) {
    Layout layout = region();
    layout.sites[0].relays = relays;
    Fleet fleet(layout);
    MatchPlan plan = wired(2);
    plan.pin = "a";
    const Fixture& match = fleet.play(plan);
    const Node first = match.authority();
    fault::slew(fleet, first, 83'333, kForGood);
    fleet.run_for(kEscape + 5s);
    ASSERT_THAT(fleet.ailing(), ElementsAre(first));
    EXPECT_EQ(match.authority(), relays == 1 ? first : 1 - first);
    EXPECT_EQ(fleet.play(plan).authority(), match.authority());
    fleet.finish();
  }
}

TEST(AnAilingRelay, KeepsItsMatchesWhileTheOthersAreFull) {
  Fleet fleet(region());
  for (const Node relay : std::vector<Node>{0, 2, 3, 4}) fleet.machines[relay]->crowding = 0.9;
  fleet.run_for(2s);
  const Fixture& match = *fleet.fixtures[2];
  ASSERT_EQ(match.authority(), 1);
  fault::slew(fleet, 1, 83'333, kForGood);
  fleet.run_for(kEscape);
  ASSERT_THAT(fleet.ailing(), ElementsAre(1));
  EXPECT_EQ(match.authority(), 1);
  for (const auto& machine : fleet.machines) machine->crowding = 0;
  EXPECT_TRUE(fleet.run_until([&] { return match.authority() != 1; }, 10s));
  fleet.finish();
}

TEST(AnAilingRelay, KeepsAMatchWhosePlayersCanReachNoOther) {
  Fleet fleet(region());
  const Fixture& match = fleet.host(fleet.plan_at(1));
  ASSERT_TRUE(fleet.run_until([&] { return match.is_created(); }, 5s));
  for (const auto& player : match.players) {
    for (const Node relay : std::vector<Node>{0, 2, 3, 4}) fault::cut(fleet, player->node(), relay, kForGood);
  }
  fleet.run_for(2s);
  ASSERT_EQ(match.authority(), 1);
  fleet.steal({1}, kNever, 0.25);
  fleet.run_for(20s);
  ASSERT_THAT(fleet.ailing(), ElementsAre(1));
  EXPECT_EQ(match.roll().authorities().size(), 1);
  EXPECT_EQ(fleet.seats_on(1), 1);
  fleet.finish();
}

TEST(AnAilingRelay, FoundsAMatchThatPrefersItOnlyIfItsPlayersAreToComeByItsMachine) {
  Fleet fleet;
  fleet.steal({2}, kNever, 0.25);
  fleet.run_for(kEscape);
  ASSERT_THAT(fleet.ailing(), ElementsAre(2));
  MatchPlan plan = fleet.plan_at(1);
  plan.prefer = "b1";
  plan.entries = {"b1", "a2"};
  EXPECT_NE(fleet.play(plan).roll().authorities().begin()->second, 2);

  plan.entries = {"b1"};
  const Fixture& match = fleet.host(plan);
  ASSERT_TRUE(fleet.run_until([&] { return match.is_created(); }, 5s));
  EXPECT_EQ(match.authority(), 2);
  // These can reach other entry relays after all.
  fleet.run_for(kEscape);
  EXPECT_NE(match.authority(), 2);
  fleet.finish();
}

TEST(AnAilingRelay, F1907FoundsSuchAMatchThoughAMateHasRoom) {
  Layout mated = with_entry_relays();
  ++mated.sites[1].relays;
  Fleet fleet(mated);
  fleet.steal({2}, kNever, 0.25);
  fleet.run_for(kEscape);
  ASSERT_THAT(fleet.ailing(), ElementsAre(2));
  MatchPlan plan = fleet.plan_at(1);
  plan.prefer = "b1";
  plan.entries = {"b1"};
  const Fixture& match = fleet.host(plan);
  ASSERT_TRUE(fleet.run_until([&] { return match.is_created(); }, 5s));
  KNOWN_BUG("F1907") EXPECT_EQ(match.authority(), 2);
  fleet.finish();
}

TEST(AnAilingRelay, KeepsTheMatchesThatOutstayedItsSymptoms) {
  Fleet fleet(region());
  MatchPlan plan = fleet.plan_at(1);
  plan.sites = {"a", "b", "c"};
  const Fixture& match = fleet.play(plan);
  ASSERT_EQ(match.authority(), 1);
  for (const Node relay : std::vector<Node>{0, 2}) fleet.machines[relay]->crowding = 0.9;
  fault::slew(fleet, 1, 83'333, 12s);
  fleet.run_for(25s);
  for (const auto& machine : fleet.machines) machine->crowding = 0;
  fleet.run_for(5s);
  ASSERT_THAT(fleet.ailing(), ElementsAre(1));
  EXPECT_EQ(match.roll().authorities().size(), 1);
  fleet.finish();
}

TEST(AClockAtTheWrongRate, F1309MakesItsRelayAilingBeyondWhatThePromisesAllow) {
  for (const std::int64_t ppm : {std::int64_t{83'333}, std::int64_t{-83'333}, kSlewPpmMax}) {
    Layout layout = region();
    layout.sites.resize(3);
    Fleet fleet(layout);
    fault::slew(fleet, 0, ppm, kForGood);
    if (ppm != kSlewPpmMax) fleet.distrust_lease(0, kForGood);
    fleet.run_for(kEscape);
    const bool is_wrong = ppm != kSlewPpmMax;
    EXPECT_EQ(fleet.ailing().size(), is_wrong ? 1 : 0);
    EXPECT_EQ(fleet.ailment_of(0), is_wrong ? Ailment::kClock : Ailment::kNone);
    EXPECT_EQ(fleet.fixtures[0]->authority() != 0, is_wrong);
    fleet.finish();
  }
}

TEST(ASoundRelay, IsNotEjectedForBeingFarAwayOrForALongerRoute) {
  Layout layout = region();
  layout.sites[4].place = {200, 150};
  layout.backbone = {.jitter = 4ms, .loss_pct = 1};
  Fleet fleet(layout);
  fault::degrade(fleet, 1, {.delay = 40ms}, kForGood);
  EXPECT_FALSE(fleet.any_ails_within(2 * kEscape));
  fleet.finish();
}

TEST(ASoundRelay, IsNotEjectedForBeingBusy) {
  Fleet fleet(region());
  fault::crowd(fleet, 0, kEscape);
  fault::starve(fleet, 1, {.per_datagram = 300us}, kEscape);
  EXPECT_FALSE(fleet.any_ails_within(kEscape));
  fleet.finish();
}

TEST(ASoundRelay, IsNotEjectedForOnePauseOrOneLeapOfItsClock) {
  Fleet fleet(region());
  fault::pause(fleet, 0, 4s);
  EXPECT_FALSE(fleet.any_ails_within(8s));
  fault::jump_clock(fleet, 1, 3s);
  EXPECT_FALSE(fleet.any_ails_within(8s));
  fleet.finish();
}

TEST(SlowMachines, AreNotEjectedWhenAllAreSlow) {
  Fleet fleet(region());
  for (const auto& machine : fleet.machines) fleet.steal({machine->node()});
  EXPECT_FALSE(fleet.any_ails_within(2 * kEscape));
  EXPECT_THAT(fleet.moves(), Each(Le(2)));
  fleet.finish();
}

TEST(SlowMachines, AreEjectedUpToAThirdOfANeighbourhood) {
  Layout layout = region();
  for (const Place place : {Place{4, 18}, Place{18, 2}, Place{20, 14}}) layout.sites.push_back({place});
  Fleet fleet(layout);
  for (const Node relay : std::vector<Node>{1, 3, 5}) fleet.steal({relay});
  fleet.run_for(kEscape);
  ASSERT_THAT(fleet.ailing(), testing::AllOf(testing::SizeIs(2), testing::IsSubsetOf({1, 3, 5})));
  fleet.run_for(5s);
  for (const Node relay : fleet.ailing()) EXPECT_EQ(fleet.seats_on(relay), 0);
  fleet.finish();
}

TEST(APinnedMatch, F1246LeavesALineThatPassesOnlyPulses) {
  int over_a_second = 0;
  for (int kbit_s = 70; kbit_s <= 250; kbit_s += 15) {
    Story story({.sites = {{{0, 0}}, {{96, 28}}, {{49, 49}}}}, kbit_s);
    MatchPlan plan = wired(6);
    plan.pin = "a";
    for (Entrant& entrant : plan.entrants) entrant.place = {80, 25};
    const Fixture& match = story.play(plan);
    fault::throttle(story, match.authority(), {1000.0 * kbit_s, 54ms}, 6s);
    story.run_for(7s);
    Duration longest{};
    for (const auto& player : match.players) longest = std::max(longest, player->experience().longest_gap);
    EXPECT_LT(to_ms(longest), 3000) << kbit_s;
    over_a_second += longest > 1s ? 1 : 0;
    story.conclude();
  }
  EXPECT_LE(over_a_second, 5);
}

TEST_OVER_SEEDS(AMatch, F632IsNotPassedAroundForTroubleThatComesAlongWithIt) {
  Story story;
  Fixture& match = story.play(wired(2));
  // Frames stop for over a second at a time, wherever they come from, while inputs arrive.
  const auto moves_after = [&](int rounds) {
    for (; rounds > 0; --rounds) {
      for (const auto& player : match.players)
        fault::isolate(story, player->node(), 3s, fault::From::kAll, fault::Way::kInOnly);
      story.run_for(3500ms);
    }
    return match.roll().authorities().size() - 1;
  };
  // Once for each kind of trouble that the players can show, and home again.
  const std::size_t moves = moves_after(15);
  EXPECT_LE(moves, 6);
  const std::size_t in_all = moves_after(15);
  EXPECT_LE(in_all, 6);
  MISSES_AT_MOST(3) EXPECT_EQ(in_all, moves);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
