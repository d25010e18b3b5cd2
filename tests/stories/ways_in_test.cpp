// The relays of a ticket die, move and are replaced while it is in use.
#include "lab/sim/onlooker.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST(WaysIn, APlayerMakesUpForAnEntryRelayThatDied) {
  // Nodes 1, 2, 4 and 5 are entry relays.
  Layout layout = region();
  layout.sites.resize(3);
  for (const std::size_t site : {0, 1}) layout.sites[site] = {layout.sites[site].place, 3, 1, 2};
  Story story(layout);
  MatchPlan plan = wired(1);
  plan.entries = {"a2", "b2"};
  Fixture& match = story.play(plan);

  std::set<Node> used;
  story.network.on_send = [&, tap = story.network.on_send](const Datagram& datagram) {
    if (node_of(datagram.from) == match.players[0]->node()) used.insert(node_of(datagram.to));
    tap(datagram);
  };
  story.run_for(12s);
  EXPECT_THAT(used, testing::ElementsAre(1, 4)) << "it keeps to its ticket while that is good";
  story.machines[1]->crash();
  story.run_for(15s);
  story.machines[4]->crash();
  story.run_for(1s);
  story.expect_smooth_play(*match.players[0]);
}

TEST(WaysIn, AnEntryRelayTellsWhosePlayersWouldTurnToIt) {
  // Nodes 1, 3 and 5 are entry relays.
  Layout layout = region();
  layout.sites.resize(3);
  for (auto& site : layout.sites) site = {site.place, 2, 1, 1};
  Story story(layout);
  MatchPlan plan = wired(1);
  plan.entries = {"a2", "c2"};
  story.play(plan);
  story.run_for(3s);

  const auto linked_at = [&](Node node) {
    const std::shared_ptr<const MeshView> view = story.machines[0]->view();
    return view->of(view->mesh->relays[node]).load.linked;
  };
  const auto the_player = testing::ElementsAre(testing::FieldsAre(story.machines[1]->relay().id, 1));
  EXPECT_THAT(linked_at(1), the_player);
  EXPECT_THAT(linked_at(3), testing::IsEmpty());
  EXPECT_THAT(linked_at(5), the_player);
}

TEST(WaysIn, ASpectatorOutlastsEveryRelayOfItsTicket) {
  Story story;
  Fixture& match = story.play(wired(1));
  const std::vector<RelayId> seats = match.roll().newest().seats;
  Onlookers crowd(story, match, {3, 3});
  Ticket ticket = crowd.ticket();
  std::erase_if(ticket.relays,
                [&](const TicketRelay& way) { return std::ranges::count(seats, way.relay) != 0; });
  ticket.relays.resize(1);
  const Onlookers::One& one = crowd.add(ticket);
  story.run_for(2s);
  ASSERT_GT(one.states, 0U);
  story.machines[node_of(ticket.relays[0].relay)]->crash();
  story.run_for(3s);
  const std::uint32_t states = one.states;
  story.run_for(1s);
  EXPECT_GT(one.states, states + 25);
}

TEST(WaysIn, ASpectatorLearnsTheNewAddressOfItsRelay) {
  Story story;
  Fixture& match = story.play(wired(1));
  Onlookers crowd(story, match, {3, 3});
  const Onlookers::One& one = crowd.add(crowd.ticket());
  story.run_for(2s);
  const auto file = std::make_shared<Mesh>(*story.mesh);
  for (Relay& relay : file->relays) relay.address.ip[15] = 2;
  for (const auto& machine : story.machines) machine->reload(file);
  story.run_for(5s);

  bool greeted = false;
  story.network.on_send = [&, relay = one.relay(), tap = story.network.on_send](const Datagram& datagram) {
    greeted |=
        node_of(datagram.from) == crowd.node() && node_of(datagram.to) == relay && datagram.to.ip[15] == 2;
    tap(datagram);
  };
  fault::isolate(story, crowd.node(), 2s);
  story.run_for(3s);
  EXPECT_TRUE(greeted);
}

}  // namespace
}  // namespace tw::sim
