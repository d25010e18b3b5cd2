// Matches on relays that are in no mesh file, and never come back.
#include "tests/stories/stage.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

Layout three_sites_with_joined() {
  Layout layout = region();
  layout.sites.resize(3);
  for (Layout::Site& site : layout.sites) site.joined = 2;
  return layout;
}

/// Starts each site's first or second.
void start_joined(Story& story, std::size_t which) {
  for (std::size_t node = story.mesh->listed().size() + which; node < story.machines.size(); node += 2)
    story.machines[node]->start();
  story.run_for(1s);
}

Fixture& play_on_joined(Story& story) {
  MatchPlan plan = wired(2);
  plan.record = true;
  start_joined(story, 0);
  Fixture& match = story.play(via_first_relay(plan));
  for (Node listed = 0; listed < 3; ++listed) {
    story.machines[listed]->drain();
    EXPECT_TRUE(story.run_until([&] { return !story.machines[listed]->is_running(); }, 5s));
    story.machines[listed]->start();
    story.run_for(500ms);
  }
  EXPECT_THAT(match.roll().newest().seats, testing::Each(testing::Truly(is_joined)));
  return match;
}

TEST(JoinedSeats, AllLeaveAtOnceForRelaysThatHaveJustCome) {
  Story story(three_sites_with_joined());
  Fixture& match = play_on_joined(story);
  start_joined(story, 1);
  const std::vector<RelayId> seats = match.roll().newest().seats;
  for (const RelayId seat : seats) story.machines[node_of(seat)]->drain();
  story.run_for(3s);
  for (const RelayId seat : seats) EXPECT_FALSE(story.machines[node_of(seat)]->is_running());
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
}

TEST(JoinedSeats, F747AreHandedOverWhenTheMeshFileHasNoPlaceForTheirRelays) {
  Story story(three_sites_with_joined());
  Fixture& match = play_on_joined(story);
  const std::vector<RelayId> seats = match.roll().newest().seats;
  const auto renamed = std::make_shared<Mesh>(*story.mesh);
  for (Site& site : renamed->sites) site.name += "-new";
  for (Node listed = 0; listed < 3; ++listed) story.machines[listed]->reload(renamed);
  story.run_for(10s);
  for (const RelayId seat : seats) EXPECT_FALSE(story.machines[node_of(seat)]->is_running());
  EXPECT_THAT(match.roll().newest().seats, testing::Each(testing::Not(testing::Truly(is_joined))));
  story.expect_smooth_play(*match.players[0]);
}

TEST_OVER_SEEDS(JoinedSeats, LeaveWithinSecondsWhileOthersDrainOrDie) {
  // Of the first hundred, these left a recruit behind.
  for (const int seed : {5, 19, 21, 26, 31, 40, 58, 65, 68, 72, 78}) {
    Layout layout = prop_region({}, 3);
    for (Layout::Site& site : layout.sites) site.joined = 2;
    Stage stage(layout);
    lab::Dice dice(seed);
    for (const auto& machine : stage.machines) machine->start();
    stage.run_for(1s);
    for (int match = 0; match < 12; ++match)
      stage.guests.emplace_back(stage, stage.create(stage.lobby(1)).tickets[0]);
    stage.run_for(1s);
    const auto victim = static_cast<Node>(dice.below(9));
    stage.timeline.after(dice.between({}, 500ms), [&] { fault::crash(stage, victim, 1s); });
    for (Node relay = 3; relay < 9; ++relay)
      stage.timeline.after(dice.between({}, 500ms), [&, relay] { stage.machines[relay]->drain(); });
    stage.run_for(500ms);
    const auto have_left = [&] { return std::ranges::none_of(stage.machines, &Machine::is_draining); };
    const bool were_quick = stage.run_until(have_left, 4s);
    MISSES_AT_MOST(3) EXPECT_TRUE(were_quick) << seed;
    // A recruit whose authority dies after sending its snapshot may be in a seating, and must make sure.
    EXPECT_TRUE(stage.run_until(have_left, 16s)) << seed;
  }
}

TEST(JoinedSeats, FailOverAndKeepTheResultWhileEveryListedRelayIsDown) {
  Story story(three_sites_with_joined());
  Fixture& match = play_on_joined(story);
  start_joined(story, 1);
  for (Node listed = 0; listed < 3; ++listed) fault::crash(story, listed, kForGood);
  for (int deaths = 0; deaths < 2; ++deaths) {
    fault::crash(story, match.authority(), kForGood);
    story.run_for(1s);
    story.expect_smooth_play(*match.players[0]);
    story.run_for(1s);
  }
  for (const auto& player : match.players) player->leave();
  ASSERT_TRUE(story.run_until([&] { return match.roll().newest().ending; }, 70s));

  // One seat is enough, and its relay does not leave with it.
  story.run_for(1s);
  Machine& last = *story.machines[node_of(match.roll().newest().seats.back())];
  for (const auto& machine : story.machines) machine.get() == &last ? machine->drain() : machine->crash();
  story.run_for(2 * kJoinedForgottenAfter);
  EXPECT_TRUE(last.is_running());
  EXPECT_EQ(story.sites_that_stored(match.id()), 0);
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return match.result() && !last.is_running(); }, 10s));
}

/// With so many sites, relays are drained so far apart, the listed ones first.
class AStopOfTheWholeMesh : public testing::TestWithParam<std::tuple<std::size_t, Duration>> {};

TEST_P(AStopOfTheWholeMesh, WaitsForTheResultsOfMatchesOnJoinedRelays) {
  const auto [sites, apart] = GetParam();
  Layout layout = three_sites_with_joined();
  for (double y = 0; layout.sites.size() < sites; y += 4) layout.sites.push_back({{40, y}});
  Story story(layout);
  Fixture& match = play_on_joined(story);
  for (const auto& machine : story.machines) {
    if (machine->is_running()) machine->drain();
    story.run_for(apart);
  }
  story.run_for(3s);
  for (const auto& player : match.players) player->leave();
  EXPECT_TRUE(
      story.run_until([&] { return std::ranges::none_of(story.machines, &Machine::is_running); }, 90s));
  EXPECT_GE(story.sites_that_stored(match.id()), 2);
}

INSTANTIATE_TEST_SUITE_P(, AStopOfTheWholeMesh,
                         testing::Combine(testing::Values(3, 9), testing::Values(0s, 1s)));

/// Returns the relay that has that seat.
const Machine& miss_a_whole_rotation(Story& story, std::size_t rank) {
  const Node late = node_of(play_on_joined(story).roll().newest().seats[rank]);
  story.network.on_send = [](const Datagram& /*the wiretap knows only the first secret*/) {};
  fault::isolate(story, late, 7s);
  Mesh file = *story.mesh;
  const auto take_up = [&] {
    for (Node listed = 0; listed < 3; ++listed) story.machines[listed]->reload(std::make_shared<Mesh>(file));
    story.run_for(2s);
  };
  file.other_secret = derive({}, "new");
  for (const auto& machine : story.machines) {
    if (is_joined(machine->relay().id) && machine->node() != late) machine->take_secret(*file.other_secret);
  }
  take_up();
  std::swap(file.secret, *file.other_secret);
  take_up();
  file.other_secret.reset();
  take_up();
  return *story.machines[late];
}

TEST(JoinedSeats, KeepNoRelayThatHasMissedAWholeRotation) {
  for (const std::size_t rank : {0, 1}) {
    Story story(three_sites_with_joined());
    const Machine& late = miss_a_whole_rotation(story, rank);
    EXPECT_TRUE(story.run_until([&] { return !late.is_running(); }, kJoinedForgottenAfter));
  }
}

TEST(JoinedSeats, KeepItForFiveMinutesIfNoListedRelayCanProveThat) {
  Story story(three_sites_with_joined());
  const Machine& late = miss_a_whole_rotation(story, 0);
  for (const auto& player : story.fixtures.front()->players) player->leave();
  for (const auto& machine : story.machines) {
    if (machine.get() != &late) machine->crash();
  }
  story.machines[0]->start();
  story.run_for(4min);
  EXPECT_TRUE(late.is_running());
  EXPECT_TRUE(story.run_until([&] { return !late.is_running(); }, 2min));
}

TEST(JoinedSeats, HoldUpTheSecondOfThreeListedRelaysOnlyUntilTheFirstIsBack) {
  Story story(three_sites_with_joined());
  play_on_joined(story);
  for (const int listed : {1, 0}) {
    story.machines[listed]->drain();
    story.run_for(3s);
  }
  EXPECT_TRUE(story.machines[0]->is_running());
  ASSERT_FALSE(story.machines[1]->is_running());
  story.machines[1]->start();
  EXPECT_TRUE(story.run_until([&] { return !story.machines[0]->is_running(); }, 3s));
}

TEST(JoinedSeats, DoNotHoldUpAListedRelayForOneThatHasDied) {
  Story story(three_sites_with_joined());
  play_on_joined(story);
  fault::crash(story, 1, kForGood);
  story.run_for(3s);
  story.machines[0]->drain();
  EXPECT_TRUE(story.run_until([&] { return !story.machines[0]->is_running(); }, 5s));
}

TEST(JoinedSeats, F706HoldUpADrainForAsLongAsTheyAreCutOff) {
  Story story(three_sites_with_joined());
  const Fixture& match = play_on_joined(story);
  const std::vector<RelayId> seats = match.roll().newest().seats;
  fault::crash(story, node_of(seats[0]), kForGood);
  fault::isolate(story, node_of(seats[1]), kForGood);
  Machine& last = *story.machines[node_of(seats[2])];
  last.drain();
  story.run_for(3 * kJoinedForgottenAfter);
  EXPECT_TRUE(last.is_running());
  story.conclude();
  EXPECT_TRUE(match.result());
}

TEST(JoinedSeats, F706HoldUpTheDrainOfASeatThatMissedTheirSeating) {
  Layout layout = prop_region({.tick_rate = 20}, 3);
  layout.sites[1].joined = 1;
  Stage stage(layout);
  request::Create lobby = stage.lobby(1);
  lobby.pin = "a";
  const MatchId match = stage.open(lobby);
  constexpr Node kSleeper = 2;
  constexpr Node kNewcomer = 3;
  fault::isolate(stage, kSleeper, 14s);
  stage.machines[kNewcomer]->start();
  stage.run_for(5s);
  fault::drain(stage, 1, 4s);
  stage.run_for(3500ms);
  ASSERT_THAT(stage.roll(match).newest().seats,
              testing::IsSupersetOf({stage.mesh->relays[kSleeper].id, stage.mesh->relays[kNewcomer].id}));
  // The relay that has drained is a home. It hears of the seating as it restarts, and is not seated again.
  const auto tap = stage.network.on_send;
  bool is_cut = false;
  stage.network.on_send = [&](const Datagram& datagram) {
    tap(datagram);
    if (node_of(datagram.from) != 0 || node_of(datagram.to) != 1) return;
    const bool drops = datagram.to != stage.mesh->relays[1].trunk_address;
    if (std::exchange(is_cut, drops) != drops) stage.network.cut(0, 1, drops);
  };
  stage.run_for(4s);
  stage.network.on_send = tap;
  if (is_cut) stage.network.cut(0, 1, false);

  fault::isolate(stage, kNewcomer, 2min);
  fault::crash(stage, 0, 200ms);
  stage.machines[kSleeper]->drain();
  stage.run_for(2min - 1s);
  EXPECT_TRUE(stage.machines[kSleeper]->is_running());
  stage.run_for(6s);
  EXPECT_TRUE(stage.saves(0, match));
}

TEST(JoinedRelays, F921TellListedOnesOfMatchesThatLackASeat) {
  Story story(three_sites_with_joined());
  const Fixture& match = play_on_joined(story);
  const SiteIndex lost = story.mesh->find(match.roll().newest().seats[2])->site;
  for (const Relay& relay : story.mesh->relays) {
    if (relay.site == lost) fault::crash(story, node_of(relay.id), kForGood);
  }
  story.run_for(8s);
  const RelayId authority = match.roll().newest().seats[0];
  ASSERT_TRUE(is_joined(authority));
  const auto view = story.machines[story.mesh->find(authority)->site]->view();
  EXPECT_EQ(view->of(*view->mesh->find(authority)).load.lacking_a_seat, 1);
}

TEST(JoinedSeats, ThatVanishWithAMatchHoldUpADrainUntilItIsToldToGiveThemUp) {
  Story story(three_sites_with_joined());
  const std::vector<RelayId> seats = play_on_joined(story).roll().newest().seats;
  for (const RelayId seat : {seats[0], seats[1]}) fault::crash(story, node_of(seat), kForGood);
  Machine& last = *story.machines[node_of(seats[2])];
  last.drain();
  story.run_for(2 * kJoinedForgottenAfter);
  std::string waits_for;
  story.machines[0]->ask(request::Inspect{.relay = seats[2]}, [&](const Reply& reply) {
    waits_for = std::get<reply::Inspected>(reply).inspection.drain_waits_for;
  });
  story.run_for(1s);
  EXPECT_THAT(waits_for, testing::HasSubstr("--relay " + last.relay().name + " --give-up-seats"));

  story.machines[0]->ask(
      request::Inspect{.relay = seats[2], .drain = true, .give_up_seats = true},
      [](const Reply& reply) { EXPECT_TRUE(std::holds_alternative<reply::Inspected>(reply)); });
  EXPECT_TRUE(story.run_until([&] { return !last.is_running(); }, 10s));
  story.conclude();
}

TEST(JoinedSeats, OfAMatchThatPlaysAreHandedOverEvenByADrainThatGivesSeatsUp) {
  Story story(three_sites_with_joined());
  const Fixture& match = play_on_joined(story);
  const std::vector<RelayId> seats = match.roll().newest().seats;
  fault::crash(story, node_of(seats[0]), kForGood);
  fault::isolate(story, node_of(seats[1]), 10s);
  Machine& last = *story.machines[node_of(seats[2])];
  last.drain();
  last.ask(request::Drain{.give_up_seats = true}, [](const Reply& /*status*/) {});
  story.run_for(20s);
  EXPECT_FALSE(last.is_running());
  story.expect_smooth_play(*match.players[0]);
}

Layout with_one_to_join() {
  Layout layout = prop_region({.tick_rate = 20}, 3);
  layout.sites[1].joined = 1;
  return layout;
}

/// Seats a newcomer while relay 2 is cut off. Then cuts the newcomer off, and restarts all who knew of it.
MatchId seat_one_unknown(Stage& stage, Duration cut_for) {
  request::Create lobby = stage.lobby(1);
  lobby.pin = "a";
  const MatchId match = stage.open(lobby);
  constexpr Node kSleeper = 2;
  constexpr Node kNewcomer = 3;
  fault::isolate(stage, kSleeper, 6s);
  fault::drain(stage, 1, kForGood);
  stage.run_for(1s);
  stage.machines[kNewcomer]->start();
  stage.run_for(4s);
  EXPECT_THAT(stage.roll(match).newest().seats,
              testing::IsSupersetOf({stage.mesh->relays[kSleeper].id, stage.mesh->relays[kNewcomer].id}));
  fault::isolate(stage, kNewcomer, cut_for);
  for (const Node home : {Node{0}, Node{1}}) fault::crash(stage, home, 200ms);
  return match;
}

TEST(JoinedSeats, F706HoldUpADrainThoughNoHomeKnowsOfThem) {
  Stage stage(with_one_to_join());
  const MatchId match = seat_one_unknown(stage, 2min);
  stage.machines[2]->drain();
  stage.run_for(2min - 1s);
  EXPECT_TRUE(stage.machines[2]->is_running());
  stage.run_for(10s);
  EXPECT_TRUE(stage.saves(0, match));
}

TEST(JoinedSeats, F1080AreWaitedForThoughNobodyKnowsOfThem) {
  Stage stage(with_one_to_join());
  const MatchId match = seat_one_unknown(stage, 6min);
  stage.run_for(6min + 10s);
  EXPECT_TRUE(stage.saves(0, match));
}

TEST(JoinedRelays, ThatVanishWithNoSeatOfAMatchDoNotHoldUpADrainThatGivesSeatsUp) {
  Story story(three_sites_with_joined());
  const std::vector<RelayId> seats = story.play(via_first_relay(wired(2))).roll().newest().seats;
  for (const RelayId fellow : {seats[0], seats[1]}) fault::crash(story, node_of(fellow), 200ms);
  for (const std::size_t which : {0, 1}) start_joined(story, which);
  Machine& last = *story.machines[node_of(seats[2])];
  last.drain();
  for (const int bystander : {4, 6}) {
    story.machines[bystander]->crash();
    story.run_for(kJoinedForgottenAfter / 2 - 2s);
  }
  story.machines[3]->crash();
  EXPECT_TRUE(last.is_running());
  last.ask(request::Drain{.give_up_seats = true}, [](const Reply& /*status*/) {});
  EXPECT_TRUE(story.run_until([&] { return !last.is_running(); }, 15s));
}

TEST(JoinedSeats, ThatAreOnlyCutOffFindTheDrainingOneWaiting) {
  Story story(three_sites_with_joined());
  Fixture& match = play_on_joined(story);
  const std::vector<RelayId> seats = match.roll().newest().seats;
  fault::crash(story, node_of(seats[0]), kForGood);
  fault::isolate(story, node_of(seats[1]), 40s);
  story.machines[node_of(seats[2])]->drain();
  story.run_for(46s);
  story.expect_smooth_play(*match.players[0]);
}

}  // namespace
}  // namespace tw::sim
