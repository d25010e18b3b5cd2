// Waits for something that would never have come.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

// Its link is nearly full, so it tells its players to hold on, though it no longer hears them.
TEST(InVain, PlayersAreNotHeldByAnAuthorityThatNoLongerHearsThem) {
  for (Duration after = 0ms; after < 120ms; after += 40ms) {
    Layout layout{.sites = {{{0, 0}}, {{70, 0}}, {{70, 20}}}, .backbone = {.jitter = 200us}};
    layout.rules.tick_rate = 128;
    Story story(layout);
    MatchPlan plan = wired(6);
    plan.pin = "a";
    plan.entrants[1].habits.late_by = 200ms;
    const Fixture& match = story.play(plan);
    story.network.set_line(match.authority(), {1.5e6, 100ms});
    story.run_for(1200ms + after);
    fault::isolate(story, match.authority(), kForGood, fault::From::kPlayers, fault::Way::kInOnly);
    story.run_for(500ms);
    EXPECT_GT(story.during(500ms, *match.players[2]).on_tick, 0U) << to_ms(after);
    story.run_for(500ms);
  }
}

// Its relay answers pulses, so the voters would wait for it until their patience ran out.
TEST(InVain, NobodyWaitsForAnHeirWhoseRelayHasRestarted) {
  for (Duration after = 1650ms; after <= 1950ms; after += 150ms) {
    Stage stage(prop_region({}, 3));
    const MatchId match = stage.open(stage.lobby(1));
    const Node restarted = stage.seat(match, 1);
    for (Node relay = 0; relay < 3; ++relay) stage.network.cut(relay, stage.guests[0].node(), true);
    stage.run_for(after);
    fault::drain(stage, stage.seat(match, 2), kForGood);
    fault::crash(stage, restarted, 20ms);
    ASSERT_TRUE(stage.run_until([&] { return stage.roll(match).newest().epoch > Epoch{1}; }, 3s));
    EXPECT_EQ(stage.roll(match).newest().epoch, Epoch{2}) << to_ms(after);
  }
}

// No site is spare, so each match can let only one of them go.
TEST(InVain, TwoRelaysThatDrainTogetherDoNotWaitForEachOther) {
  Stage stage({.sites = {{{0, 0}}, {{8, 0}}, {{0, 8}}}, .game = make_prop_game()});
  std::set<Node> first_heirs;
  for (int match = 0; match < 8; ++match) first_heirs.insert(stage.seat(stage.open(stage.lobby(1)), 1));
  ASSERT_EQ(first_heirs, (std::set<Node>{1, 2}));
  for (const Node relay : first_heirs) stage.machines[relay]->drain();
  const auto both_have_left = [&] {
    for (const Node relay : first_heirs) stage.machines[relay]->start();
    return std::ranges::none_of(stage.machines, &Machine::is_draining);
  };
  EXPECT_TRUE(stage.run_until(both_have_left, 10s));
}

// The second drain begins just as the matches let the first relay go.
TEST(InVain, TwoRelaysThatDrainASecondApartDoNotWaitForEachOther) {
  Stage stage({.sites = {{{0, 0}}, {{8, 0}}, {{0, 8}}}, .game = make_prop_game()});
  std::set<Node> first_heirs;
  for (int match = 0; match < 8; ++match) first_heirs.insert(stage.seat(stage.open(stage.lobby(1)), 1));
  ASSERT_EQ(first_heirs, (std::set<Node>{1, 2}));
  stage.machines[2]->drain();
  stage.run_for(1350ms);
  stage.machines[1]->drain();
  const auto both_have_left = [&] {
    for (const Node relay : first_heirs) stage.machines[relay]->start();
    return std::ranges::none_of(stage.machines, &Machine::is_draining);
  };
  EXPECT_TRUE(stage.run_until(both_have_left, 10s));
}

// Each match was born while its relay could not reach the other's.
TEST(InVain, TwoRelaysThatAreEachNeededByAPairDoNotWaitForEachOther) {
  Stage stage(prop_region({}, 3));
  stage.run_for(2s);
  fault::cut(stage, 1, 2, kForGood);
  stage.run_for(2s);
  for (const Node relay : {Node{1}, Node{2}}) {
    request::Create lobby = stage.lobby(1);
    lobby.pin = stage.mesh->sites[relay].name;
    const MatchId match = stage.open(lobby);
    ASSERT_EQ(stage.roll(match).newest().seats.size(), 2);
  }
  for (const Node relay : {Node{1}, Node{2}}) stage.machines[relay]->drain();
  stage.heal();
  const auto both_have_left = [&] {
    for (const Node relay : {Node{1}, Node{2}}) stage.machines[relay]->start();
    return std::ranges::none_of(stage.machines, &Machine::is_draining);
  };
  EXPECT_TRUE(stage.run_until(both_have_left, 10s));
}

}  // namespace
}  // namespace tw::sim
