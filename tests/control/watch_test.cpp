#include "tests/control/fixture.h"

namespace tw::test {
namespace {

TEST(Watch, MeasuresRoundTripsBetweenOtherSitesToo) {
  World world({{"london"}, {"new-york"}, {"tokyo"}});
  const auto geography = lab::Geography::modelled();
  const auto view = world.machine(world.relay_at("london")).plane->view();
  const auto truth = [&](const char* a, const char* b) {
    return lab::in_ms(geography.round_trip(*geography.find(a), *geography.find(b)));
  };
  EXPECT_NEAR(view->rtt_ms(0, 1), truth("london", "new-york"), 3);
  EXPECT_NEAR(view->rtt_ms(1, 2), truth("new-york", "tokyo"), 3);
}

TEST(Watch, NoticesADeadNeighbourAndItsReturn) {
  World world;
  const RelayId london = world.relay_at("london");
  const RelayId paris = world.relay_at("paris");
  world.kill(paris);
  EXPECT_TRUE(world.run_until([&] { return !world.sees_up(london, paris); }, 450ms));
  world.start(paris);
  EXPECT_TRUE(world.run_until([&] { return world.sees_up(london, paris); }, 150ms));
}

TEST(Watch, ARelayThatOnlyHearsIsDown) {
  World world;
  world.machine(world.relay_at("paris")).mute = true;
  world.run_for(500ms);
  EXPECT_FALSE(world.sees_up(world.relay_at("london"), world.relay_at("paris")));
  EXPECT_FALSE(world.sees_up(world.relay_at("paris"), world.relay_at("london")));
}

TEST(Watch, ARelayIsNotReadyUntilItHasHeardAnother) {
  World world;
  const RelayId paris = world.relay_at("paris");
  world.kill(paris);
  world.machine(paris).cut_off = true;
  world.start(paris);
  const auto is_ready = [&] { return world.machine(paris).plane->ready(); };
  EXPECT_FALSE(world.run_until(is_ready, 10s));
  world.machine(paris).cut_off = false;
  EXPECT_TRUE(world.run_until(is_ready, 2s));
}

TEST(Watch, LossIsNotDeath) {
  World world;
  world.loss = 0.03;
  EXPECT_FALSE(world.run_until(
      [&] { return !world.sees_up(world.relay_at("london"), world.relay_at("milan")); }, 30s));
}

TEST(Watch, LossIsNotDeathAcrossTheWorldEither) {
  World world({{"london"},
               {"amsterdam"},
               {"paris"},
               {"frankfurt"},
               {"milan"},
               {"madrid"},
               {"warsaw"},
               {"stockholm"},
               {"new-york"},
               {"sydney"}});
  world.loss = 0.03;
  EXPECT_FALSE(world.run_until(
      [&] { return !world.sees_up(world.relay_at("london"), world.relay_at("sydney")); }, 120s));
}

TEST(Watch, OurOwnPauseIsNobodyElsesSilence) {
  World world;
  const RelayId london = world.relay_at("london");
  for (int pauses = 0; pauses < 10; ++pauses) {
    world.machine(london).paused_until = world.now() + 2s;
    EXPECT_FALSE(
        world.run_until([&] { return !world.sees_up(london, world.relay_at("milan")); }, 2s + 515ms));
  }
}

TEST(Watch, ARelayThatHasBeenLateIsGivenLonger) {
  World world;
  const RelayId london = world.relay_at("london");
  const RelayId paris = world.relay_at("paris");
  for (const Duration stall : {220ms, 330ms, 500ms, 500ms}) {
    world.machine(paris).paused_until = world.now() + stall;
    EXPECT_FALSE(world.run_until([&] { return !world.sees_up(london, paris); }, stall + 100ms));
  }
  world.kill(paris);
  EXPECT_TRUE(world.run_until([&] { return !world.sees_up(london, paris); }, 1500ms));
}

TEST(Watch, LoadsAtALargeSiteNextDoorAreFresh) {
  World world({{"london", 20}, {"paris", 20}, {"new-york", 40}});
  const auto led_as_seen_from = [&](RelayId viewer) {
    std::uint32_t total = 0;
    for (const RelayCondition& relay : world.machine(viewer).plane->view()->relays)
      total += relay.load.leading;
    return total;
  };
  world.surge("paris", 200);
  // One round of its own probes would take two seconds.
  EXPECT_TRUE(world.run_until([&] { return led_as_seen_from(world.relay_at("london")) == 200; }, 700ms));
}

TEST(Watch, JunkIsCountedAndDropped) {
  World world;
  Bytes junk(100, 7);
  world.machine(world.any()).plane->receive(junk, world.now(), world.now());
  EXPECT_EQ(world.status(world.any()).counters.bad_datagrams, 1);
}

TEST(Reload, RefusesWhatNeedsARestart) {
  World world;
  ControlPlane& plane = *world.machine(world.relay_at("london")).plane;
  auto mesh = std::make_shared<Mesh>(world.mesh());
  mesh->relays.front().threads = 2;
  EXPECT_THAT(plane.reload(mesh, {}, world.now()).value().why, testing::HasSubstr("needs a restart"));
  mesh->relays.erase(mesh->relays.begin());
  EXPECT_THAT(plane.reload(mesh, {}, world.now()).value().why, testing::HasSubstr("drain it instead"));
  EXPECT_EQ(world.create("london").seats.front().site, "london");
}

TEST(Feed, IsBoundedAndSaysWhatWasMissed) {
  World world(europe(1));
  ControlPlane& plane = *world.machine(world.any()).plane;
  for (std::uint32_t line = 0; line < 140'000; ++line)
    plane.hear(1, report::Activity{.ticks = line}, world.now());

  const auto first = std::get<reply::Feed>(world.ask(world.any(), request::Feed{0, 10}));
  ASSERT_EQ(first.entries.size(), 10);
  EXPECT_GT(first.missed, 0);
  EXPECT_EQ(first.entries.front().ticks, first.missed);
  const auto second = std::get<reply::Feed>(world.ask(world.any(), request::Feed{first.next, 1}));
  EXPECT_EQ(second.missed, 0);
  EXPECT_EQ(second.entries.at(0).ticks, first.entries.back().ticks + 1);
}

TEST(Storm, AFewRelaysThatComeAndGoCostTheOthersLittle) {
  Plan plan = europe(8);
  for (MockMesh::SitePlan& site : plan) site.relays = 12;
  World world(plan);
  const MockMesh::Machine& bystander = world.machine(world.relay_at("london", 5));
  const auto sent_in_four_seconds = [&](bool flapping) {
    const std::uint64_t before = bystander.datagrams_sent;
    for (const MockMesh::SitePlan& site : plan) {
      world.machine(world.relay_at(site.city)).cut_off = flapping;
      world.machine(world.relay_at(site.city, 1)).cut_off = false;
      world.run_for(250ms);
    }
    for (const MockMesh::SitePlan& site : plan) {
      world.machine(world.relay_at(site.city)).cut_off = false;
      world.machine(world.relay_at(site.city, 1)).cut_off = flapping;
      world.run_for(250ms);
    }
    return static_cast<double>(bystander.datagrams_sent - before);
  };
  const double calm = sent_in_four_seconds(false);
  for (int round = 0; round < 2; ++round) sent_in_four_seconds(true);
  EXPECT_LT(sent_in_four_seconds(true), 1.5 * calm);
}

TEST(Storm, NewsOfFlappingRelaysDoesNotFeedOnItself) {
  Plan plan = europe(8);
  for (MockMesh::SitePlan& site : plan) site.relays = 12;
  World world(plan);
  world.loss = 0.5;
  world.run_for(6s);
  const MockMesh::Machine& machine = world.machine(world.any());
  const std::uint64_t before = machine.datagrams_sent;
  world.run_for(1s);
  EXPECT_LT(machine.datagrams_sent - before, 1000);

  world.loss = 0;
  world.run_for(5s);
  for (const Relay& relay : world.mesh().relays) EXPECT_TRUE(world.sees_up(world.any(), relay.id));
}

}  // namespace
}  // namespace tw::test
