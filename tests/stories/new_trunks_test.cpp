// Inputs on a trunk whose receiver cannot yet tell its datagrams from recordings.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// A match whose first player is late, and comes in by an entry relay that is far from the authority.
struct ANewTrunk : testing::Test {
  static constexpr Node kEntry = 3;

  ANewTrunk() {
    MatchPlan plan = wired(2);
    plan.entries = {"d"};
    plan.pin = "a";
    plan.entrants[0].habits.late_by = 110ms;
    match = &story.play(plan);
  }

  /// Leaves the authority knowing as little of the trunk as after a restart.
  void forget_trunk() {
    const auto smaller = std::make_shared<Mesh>(*story.mesh);
    smaller->relays.erase(smaller->relays.begin() + kEntry);
    story.machines[match->authority()]->reload(smaller);
    story.run_for(5ms);
    story.machines[match->authority()]->reload(story.mesh);
  }

  Story story{{.sites = {{{0, 0}}, {{8, 0}}, {{0, 10}}, {.place = {-90, 0}, .entries = 1}}}};
  Fixture* match = nullptr;
};

TEST_F_OVER_SEEDS(ANewTrunk, CostsNoInputItsTick) {
  story.run_for(2s);
  MISSES_AT_MOST(2) story.expect_smooth_play(*match->players[0]);
  forget_trunk();
  const Player::Experience after = story.during(1s, *match->players[0]);
  EXPECT_GT(after.verdicts, 50U);
  EXPECT_EQ(after.on_tick, after.verdicts);
}

TEST_F(ANewTrunk, LetsNoRecordingKeepAPlayerPresentOrBringItBack) {
  std::vector<Datagram> recorded;
  const auto tap = story.network.on_send;
  story.network.on_send = [&](const Datagram& datagram) {
    if (node_of(datagram.from) == kEntry && node_of(datagram.to) == match->authority())
      recorded.push_back(datagram);
    tap(datagram);
  };
  story.run_for(300ms);
  story.network.on_send = tap;
  match->players[0]->stop();
  forget_trunk();
  for (int round = 0; round < 28; ++round) {
    for (const Datagram& datagram : recorded) story.machines[match->authority()]->arrive(datagram);
    story.run_for(250ms);
  }
  std::optional<bool> present;
  story.machines[match->authority()]->ask(request::LookUp{match->id()}, [&](const Reply& reply) {
    present = std::get<reply::Live>(reply).details.players.at(0).present;
  });
  story.run_for(100ms);
  EXPECT_EQ(present, false);
  story.conclude();
}

// A firewall whose table of flows is full would not pass one.
TEST(NewTrunks, AreNotNeededForATakeover) {
  Story story;
  std::map<std::pair<Node, Node>, int> between_shards;
  const auto tap = story.network.on_send;
  story.network.on_send = [&](const Datagram& datagram) {
    tap(datagram);
    const Node to = node_of(datagram.to);
    if (to < story.machines.size() && datagram.to != story.mesh->relays[to].trunk_address)
      ++between_shards[{node_of(datagram.from), to}];
  };
  const std::vector<RelayId> seats = story.play(wired(2)).roll().newest().seats;
  const std::pair there{node_of(seats[1]), node_of(seats[2])};
  const std::pair back{there.second, there.first};
  for (int round = 0; round < 3; ++round) {
    for (const auto& way : {there, back})
      EXPECT_THAT(std::exchange(between_shards[way], 0), testing::AllOf(testing::Ge(1), testing::Le(15)));
    story.run_for(5s);
  }
  story.network.on_send = tap;
}

TEST(NewTrunks, F252ThatAFirewallDoesNotPassKeepAMatchFromBeingCalledWhole) {
  Layout layout = region();
  layout.sites.resize(3);
  Story story(layout);
  fault::cut(story, 1, 2, kForGood);
  MatchPlan plan = wired(2);
  plan.pin = "a";
  const Fixture& match = story.play(plan);
  story.run_for(10s);
  ASSERT_EQ(match.authority(), 0);
  EXPECT_FALSE(match.roll().newest().whole);
  story.heal();
  EXPECT_TRUE(story.run_until([&] { return match.roll().newest().whole; }, 3s));
}

}  // namespace
}  // namespace tw::sim
