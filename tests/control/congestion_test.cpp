// A control plane in trouble must not add to it.
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

constexpr std::size_t kMatches = 1500;

/// What a relay sends in a second, once it has done this for every match five times a second for a while.
std::uint64_t bytes_per_second(World& world, RelayId relay, const std::function<void(const MatchId&)>& act) {
  std::uint64_t before = 0;
  for (int round = 0; round < 40; ++round) {
    if (round == 20) before = world.machine(relay).bytes_sent;
    for (std::size_t match = 0; match < kMatches; ++match) act(numbered_match(match));
    world.run_for(200ms);
  }
  return (world.machine(relay).bytes_sent - before) / 4;
}

TEST(Repeats, OfSearchesForMatchesComeOutOfABudget) {
  for (const double loss : {0.0, 0.5}) {
    World world(europe(8));
    world.loss = loss;
    const RelayId relay = world.any();
    const auto seek = [&](const MatchId& match) { world.report(relay, 1, report::Seeking{match}); };
    EXPECT_LT(bytes_per_second(world, relay, seek), 250'000) << "at a loss of " << loss;
  }
}

TEST(Repeats, LeaveRoomForTheFirstSearchForAnotherMatch) {
  World world(europe(8));
  const RelayId relay = world.any();
  bytes_per_second(world, relay,
                   [&](const MatchId& match) { world.report(relay, 1, report::Seeking{match}); });
  const MatchId fresh = world.create("london").match;
  for (std::size_t match = 0; match < kMatches; ++match)
    world.report(relay, 1, report::Seeking{numbered_match(match)});
  world.report(relay, 1, report::Seeking{fresh});
  world.run_for(100ms);
  EXPECT_EQ(std::ranges::count(world.shards().sightings(), fresh, &order::Sighting::match), 1);
}

TEST(Repeats, OfAnnouncementsThatNoHomeNotesComeOutOfABudget) {
  World world(europe(8));
  const RelayId relay = world.relay_at("london");
  for (const Relay& other : world.mesh().relays) {
    if (other.id != relay) world.machine(other.id).disk_delay = 1min;
  }
  for (std::size_t match = 0; match < kMatches; ++match)
    world.report(relay, 1,
                 report::Leading{{.match = numbered_match(match), .epoch = Epoch{1}, .seats = {relay}}});
  EXPECT_LT(bytes_per_second(world, relay, [](const MatchId&) {}), 250'000);
}

TEST(Refreshes, ShareDatagramsAndKeepTheirMatchesAlive) {
  World world(europe(3));
  const RelayId relay = world.relay_at("london");
  constexpr std::size_t kLed = 200;
  const auto datagrams_for_a_round = [&](bool refresh) {
    const std::uint64_t before = world.machine(relay).datagrams_sent;
    for (std::size_t match = 0; match < kLed; ++match) {
      const Whereabouts here{.match = numbered_match(match), .epoch = Epoch{1}, .seats = {relay}};
      world.report(relay, 1, report::Leading{here, refresh});
      world.run_for(report::kRefreshPeriod / kLed);
    }
    return world.machine(relay).datagrams_sent - before;
  };
  datagrams_for_a_round(false);
  const std::uint64_t singly = datagrams_for_a_round(false);
  for (int round = 0; round < 8; ++round) EXPECT_LT(datagrams_for_a_round(true) + kLed, singly);
  EXPECT_THAT(std::get<reply::Endings>(world.ask(relay, request::Endings{})).endings, testing::IsEmpty());
}

}  // namespace
}  // namespace tw::test
