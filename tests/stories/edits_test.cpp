// Edits of the mesh file that change where a relay is to be reached, while matches are played.
#include "lab/sim/onlooker.h"
#include "protocol/down.h"
#include "tests/stories/handmade.h"

namespace tw::sim {
namespace {

using File = std::shared_ptr<const Mesh>;

/// With so many, each of two threads has some.
constexpr int kMatches = 8;

Layout three_sites(std::uint8_t threads = 1) {
  Layout layout = region();
  layout.sites.resize(3);
  for (Layout::Site& site : layout.sites) site.threads = threads;
  return layout;
}

File edited(const File& file, const std::function<void(Mesh&)>& edit) {
  auto copy = std::make_shared<Mesh>(*file);
  edit(*copy);
  return copy;
}

File with_two_threads(const File& file, Node relay) {
  return edited(file, [&](Mesh& mesh) { mesh.relays[relay].threads = 2; });
}

void reload_all_but(Story& story, Node relay, const File& file) {
  for (const auto& machine : story.machines) {
    if (machine->node() != relay) machine->reload(file);
  }
}

void restart_with(Story& story, Node relay, const File& file) {
  Machine& machine = *story.machines[relay];
  machine.drain();
  ASSERT_TRUE(story.run_until([&] { return !machine.is_running(); }, 10s));
  machine.reload(file);
  machine.start();
}

/// One relay at a time, as the manual has it.
void add_a_thread_to(Story& story, const std::vector<Node>& relays) {
  File file = story.mesh;
  for (const Node relay : relays) {
    file = with_two_threads(file, relay);
    restart_with(story, relay, file);
    reload_all_but(story, relay, file);
    story.run_for(6s);
  }
}

void host_some(Story& story, MatchPlan plan) {
  plan.pin = "a";
  for (int count = 0; count < kMatches; ++count) story.host(plan);
  story.run_for(3s);
  const auto is_odd = [](const auto& match) { return match->id().lane() % 2 == 1; };
  ASSERT_TRUE(std::ranges::any_of(story.fixtures, is_odd));
}

TEST(Threads, ThatARelayDoesNotRunYetCostNoMatch) {
  Story story(three_sites());
  host_some(story, wired(1));
  reload_all_but(story, 1, with_two_threads(story.mesh, 1));
  story.run_for(1s);
  fault::crash(story, 0, kForGood);
  story.run_for(1s);
  for (const auto& match : story.fixtures) story.expect_smooth_play(*match->players[0]);
}

TEST(Threads, ThatPeersHaveNotReadOfLeaveEveryMatchWithinReach) {
  Story story(three_sites());
  host_some(story, wired(1));
  restart_with(story, 0, with_two_threads(story.mesh, 0));
  story.run_for(30s);
  for (const auto& match : story.fixtures) {
    EXPECT_EQ(match->authority(), 0);
    bool found = false;
    story.machines[1]->ask(request::LookUp{match->id()},
                           [&](const Reply& reply) { found = std::holds_alternative<reply::Live>(reply); });
    story.run_for(4s);
    EXPECT_TRUE(found);
  }
}

TEST(Threads, F1201ThatAStandbyRestartsWithCostNoMatchOfTwoSeats) {
  for (const std::uint8_t before : {std::uint8_t{1}, std::uint8_t{2}}) {
    for (const bool reloads_first : {false, true}) {
      SCOPED_TRACE(fmt::format("from {} threads, reloading first: {}", before, reloads_first));
      Layout layout = three_sites(before);
      layout.sites.resize(2);
      Story story(layout);
      host_some(story, wired(1));
      const File file = edited(story.mesh, [&](Mesh& mesh) { mesh.relays[1].threads = before == 1 ? 2 : 1; });
      fault::crash(story, 1, kForGood);
      if (reloads_first) reload_all_but(story, 1, file);
      story.run_for(1s);
      story.machines[1]->reload(file);
      story.machines[1]->start();
      story.run_for(1s);
      reload_all_but(story, 1, file);
      story.run_for(3s);
      for (const auto& match : story.fixtures) EXPECT_GT(story.during(300ms, *match->players[0]).verdicts, 0);
    }
  }
}

TEST(Threads, ThatWereAddedVoidNoTicket) {
  Story story(three_sites());
  MatchPlan plan = wired(2);
  plan.entrants[1].joins_after = 40s;
  host_some(story, plan);
  std::deque<Onlookers> crowds;
  for (const auto& match : story.fixtures) {
    Onlookers& crowd = crowds.emplace_back(story, *match, Place{});
    crowd.add(crowd.ticket());
  }
  add_a_thread_to(story, {0, 1, 2});
  story.run_for(25s);
  for (const auto& match : story.fixtures) story.expect_smooth_play(*match->players[1]);
  for (const Onlookers& crowd : crowds) EXPECT_LT(story.timeline.now() - crowd.all[0].state_at, 100ms);
}

TEST(Threads, ThatWereAddedToEntryRelaysStrandNobody) {
  Layout layout = three_sites();
  for (const std::size_t site : {0, 1}) layout.sites[site] = {layout.sites[site].place, 2, 1, 1};
  Story story(layout);
  MatchPlan plan = wired(1);
  plan.entries = {"a"};
  host_some(story, plan);
  add_a_thread_to(story, {1, 3});
  for (const auto& match : story.fixtures) story.expect_smooth_play(*match->players[0]);
}

TEST(AMovedRelay, TakesNoSeatThatWasMeantForItsOldSiteOrRole) {
  const std::array<std::function<void(Mesh&)>, 2> moves{[](Mesh& mesh) { mesh.relays[2].site = 3; },
                                                        [](Mesh& mesh) { mesh.relays[2].entry = true; }};
  for (const auto& move : moves) {
    Story story;
    MatchPlan plan = wired(1);
    plan.sites = {"a", "b", "c"};
    story.play(plan);
    restart_with(story, 2, edited(story.mesh, move));
    story.run_for(10s);
    const report::Load load = story.loads().at(2);
    EXPECT_EQ(load.leading + load.standing_by, 0);
  }
}

/// Of the relay, which runs two, the shard that does not serve the match.
Address stray_shard(Story& story, Node relay, const MatchId& match) {
  const Relay& its = story.machines[relay]->relay();
  return its.address.plus_ports(3 - its.port_for(match));
}

TEST(AStrayShard, GetsTheAnswersToItsOwnLinks) {
  Story story(three_sites(2));
  MatchPlan plan = wired(2);
  plan.entrants[1].joins_after = kForGood;
  Fixture& match = story.play(plan);
  for (Node relay = 0; relay < 3; ++relay) {
    Handmade stray(story, match, 1, relay);
    stray.speak_to(stray_shard(story, relay, match.id()));
    int standings = 0;
    stray.on_message = [&](const down::Message& message) {
      standings += std::holds_alternative<down::Standing>(message) ? 1 : 0;
    };
    stray.greet(1);
    const Whereabouts& where = match.roll().newest();
    stray.say(encode(up::Message{up::Where{where.epoch, where.seats[0]}}));
    stray.say(encode(up::Message{up::Join{1000}}));  // Of no generation, so that it is only answered.
    story.run_for(200ms);
    EXPECT_EQ(standings, 1) << "relay " << int{relay};
    story.network.cut(relay, static_cast<Node>(story.network.node_count() - 1), true);
  }
}

TEST(AStrayShard, TakesNoScenesFromAnother) {
  Layout layout = three_sites(2);
  layout.sites.push_back({{90, 0}, 1, 2});
  Story story(layout);
  Fixture& match = story.play(wired(2));
  Onlookers crowd(story, match, {88, 0});
  const Onlookers::One& honest = crowd.add(crowd.ticket());
  story.run_for(2s);
  ASSERT_EQ(honest.relay(), 3);

  Ticket astray = crowd.ticket();
  astray.relays = {{story.mesh->relays[3].id, "", stray_shard(story, 3, match.id())}};
  const Onlookers::One& stray = crowd.add(astray);
  story.run_for(1s);
  const std::pair before{honest.states, stray.states};
  story.run_for(4s);
  EXPECT_NEAR(honest.states - before.first, 4 * 30, 2);
  EXPECT_NEAR(stray.states - before.second, 4 * 30, 2);
}

TEST(Addresses, ThatChangeReachConnectedPlayersWhicheverRelayReloadsFirst) {
  for (const Node last : {Node{0}, Node{1}}) {
    Story story(three_sites());
    Fixture& match = story.play(wired(1));
    const File file = edited(story.mesh, [](Mesh& mesh) {
      for (Relay& relay : mesh.relays) relay.address.ip[15] = 2;
    });
    std::set<Node> greeted;
    story.network.on_send = [&, tap = story.network.on_send](const Datagram& datagram) {
      if (datagram.to.ip[15] == 2) greeted.insert(node_of(datagram.to));
      tap(datagram);
    };
    reload_all_but(story, last, file);
    story.run_for(6s);
    story.machines[last]->reload(file);
    story.run_for(6s);
    EXPECT_THAT(greeted, testing::ElementsAre(0, 1, 2));
    story.expect_smooth_play(*match.players[0]);
  }
}

/// Sites "a" and "b" have two entry relays each: nodes 1, 2, 4 and 5.
Layout with_spare_entries() {
  Layout layout = three_sites();
  for (const std::size_t site : {0, 1}) layout.sites[site] = {layout.sites[site].place, 3, 1, 2};
  return layout;
}

MatchPlan entering_by(std::vector<std::string> entries) {
  MatchPlan plan = wired(2);
  plan.entries = std::move(entries);
  return plan;
}

TEST(AnEntryRelay, ThatIsAPlayersLastWayInDrainsOnlyOnceThereIsAnother) {
  Layout layout = with_spare_entries();
  Story story(layout);
  for (const Node spare : {Node{2}, Node{5}}) story.machines[spare]->crash();
  Fixture& match = story.play(entering_by({"a2", "b2"}));
  for (const Node entry : {Node{1}, Node{4}}) story.machines[entry]->drain();
  story.run_for(20s);
  EXPECT_TRUE(story.machines[1]->is_running() || story.machines[4]->is_running());
  story.expect_smooth_play(*match.players[0]);

  match.end();
  const auto both_gone = [&] { return !story.machines[1]->is_running() && !story.machines[4]->is_running(); };
  EXPECT_TRUE(story.run_until(both_gone, 10s));
}

TEST(AnEntryRelay, F1871ThatIsTheOnlyOneSaysWhatItsDrainNeedsAndEndsWithIt) {
  Story story(with_spare_entries());
  for (const Node other : {Node{2}, Node{4}, Node{5}}) story.machines[other]->crash();
  Machine& only = *story.machines[1];
  story.play(entering_by({"a2"}));
  only.drain();
  story.run_for(10s);
  std::string waits_for;
  story.machines[0]->ask(request::Inspect{.relay = only.relay().id}, [&](const Reply& reply) {
    waits_for = std::get<reply::Inspected>(reply).inspection.drain_waits_for;
  });
  story.run_for(1s);
  EXPECT_THAT(waits_for, testing::HasSubstr("new tickets still name this one: start another"));

  story.machines[4]->start();
  EXPECT_TRUE(story.run_until([&] { return !only.is_running(); }, 20s));
}

TEST(AnEntryRelay, DrainsThoughMatchesKeepBeginningAndEnding) {
  Story story(with_spare_entries());
  for (const Node spare : {Node{2}, Node{5}}) story.machines[spare]->crash();
  const Machine& leaver = *story.machines[1];
  for (std::size_t count = 0; count < 60 && leaver.is_running(); ++count) {
    story.host(entering_by({"a2", "b2"}));
    if (count >= 8) story.fixtures[count - 8]->end();
    if (count == 12) story.machines[1]->drain();
    story.run_for(250ms);
  }
  EXPECT_FALSE(leaver.is_running());
}

TEST(EntryRelays, CanAllBeReplacedUnderAPlayer) {
  Story story(with_spare_entries());
  Fixture& match = story.play(entering_by({"a2", "b2"}));
  for (const Node entry : {Node{1}, Node{4}}) {
    story.machines[entry]->drain();
    EXPECT_TRUE(story.run_until([&] { return !story.machines[entry]->is_running(); }, 8s));
    story.run_for(1s);
    story.expect_smooth_play(*match.players[0]);
  }
  // It has two ways in again.
  story.run_for(6s);
  story.machines[2]->crash();
  story.run_for(1s);
  story.expect_smooth_play(*match.players[0]);
}

TEST(ARestartedRelay, ObeysNoDatagramThatWasForItsLastRun) {
  Story story(three_sites());
  std::vector<Datagram> recorded;
  const auto tap = story.network.on_send;
  story.network.on_send = [&](const Datagram& datagram) {
    if (node_of(datagram.to) == 0 && node_of(datagram.from) < 3) recorded.push_back(datagram);
    tap(datagram);
  };
  host_some(story, wired(1));
  story.network.on_send = tap;
  ASSERT_EQ(story.loads()[0].leading, kMatches);

  for (const auto& machine : story.machines) machine->crash();
  for (const auto& machine : story.machines) machine->start();
  story.run_for(3s);
  int born = 0;
  story.on_report = [&](Node /*relay*/, const Report& report) {
    born += std::holds_alternative<report::Leading>(report) ? 1 : 0;
  };
  for (const Datagram& datagram : recorded) {
    story.machines[0]->arrive(datagram);
    story.run_for(100us);
  }
  story.run_for(1s);
  EXPECT_EQ(born, 0);
}

// The auditor counts on a relay taking what another passes up only once it does.
TEST(Edits, AStoppedRelayDoesNotKnowItsFileWhileAnotherWaitsToBeRead) {
  Story story;
  Machine& relay = *story.machines[0];
  fault::pause(story, 0, 500ms);
  relay.reload(edited(story.mesh, [](Mesh& mesh) {
    mesh.sites.pop_back();
    mesh.relays.pop_back();
  }));
  relay.reload(story.mesh);
  story.run_for(400ms);
  EXPECT_FALSE(relay.knows(*story.mesh));
  story.run_for(200ms);
  EXPECT_TRUE(relay.knows(*story.mesh));
}

TEST(Edits, TheLastRelayOfATicketDrainsOnlyOnceItsMatchHasEnded) {
  Layout layout = three_sites();
  for (Layout::Site& site : layout.sites) site.relays = 2;
  Story story(layout);
  std::set<Node> left_out{1, 3, 5};
  const auto take_up_file = [&] {
    const File file = edited(story.mesh, [&](Mesh& mesh) {
      std::erase_if(mesh.relays, [&](const Relay& relay) { return left_out.contains(node_of(relay.id)); });
    });
    for (const auto& machine : story.machines)
      left_out.contains(machine->node()) ? machine->crash() : (machine->reload(file), machine->start());
    story.run_for(3s);
  };
  take_up_file();
  Fixture& match = story.play(via_first_relay(wired(2)));
  left_out.clear();
  take_up_file();
  for (const Node old : std::array<Node, 2>{4, 2}) {
    story.machines[old]->drain();
    ASSERT_TRUE(story.run_until([&] { return !story.machines[old]->is_running(); }, 10s));
    left_out.insert(old);
    take_up_file();
  }

  Machine& last = *story.machines[0];
  ASSERT_EQ(match.authority(), last.node());
  last.drain();
  story.run_for(10s);
  ASSERT_TRUE(last.is_running());
  fault::restart(story, *match.players[0], 100ms);
  story.run_for(3s);
  story.expect_smooth_play(*match.players[0]);
  match.end();
  EXPECT_TRUE(story.run_until([&] { return !last.is_running(); }, 10s));
}

}  // namespace
}  // namespace tw::sim
