// Standbys stay evenly spread, and on few trunks, though every relay places them on the same stale loads.
#include "mesh/cells.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

/// A fifth of a real machine's matches, each five times as dear.
constexpr std::size_t kMatchesEach = 94;

/// Eight sites of six relays, most of them about as near to each other as any.
Plan close_region() {
  Plan plan;
  for (const char* const city :
       {"london", "amsterdam", "paris", "frankfurt", "brussels", "munich", "manchester", "zurich"})
    plan.push_back({city, 6, 3});
  return plan;
}

class Fleet : public World {
 public:
  Fleet() : World(close_region()) {
    shards().match_cost = 0.012;
    shards().standby_cost = 0.0015;
    for (std::size_t round = 0; round < kMatchesEach; ++round) {
      for (const Relay& relay : mesh().relays) create_beside(relay.id);
      run_for(100ms);
    }
    run_for(3s);
    // Each host takes up to two fifths of its machine's speed, for two seconds at a time.
    shards().meddle = [this](RelayId relay, report::Load& load) {
      const auto id = static_cast<std::uint64_t>(relay);
      const double luck = fraction_of(scatter(id, (now().time_since_epoch() + id * 100ms) / 2s));
      load.busy = std::min(1.0, load.busy / (1 - 0.4 * luck * luck));
    };
  }

  /// Matches last a minute, and are replaced where they began.
  void play_for(Duration duration) {
    for (const Instant end = now() + duration; now() < end; run_for(100ms)) {
      for (std::size_t count = mesh().relays.size() * kMatchesEach / 600; count > 0; --count) {
        const auto [match, beside] = playing_.front();
        playing_.pop_front();
        ask(any(), request::End{match}, [](const Reply&) {});
        create_beside(beside);
      }
      take_stock();
    }
  }

  double most_standbys = 0;    ///< That one relay has ever had, over the mean of those that were up.
  std::size_t most_peers = 0;  ///< That one relay has ever had.

 private:
  void create_beside(RelayId relay) {
    request::Create lobby = lobby_in(site_of(relay), 10);
    lobby.prefer = mesh().find(relay)->name;
    ask(in_touch(relay, relay) ? relay : any(), lobby, [this, relay](const Reply& reply) {
      const auto* const created = std::get_if<reply::Created>(&reply);
      playing_.emplace_back(created != nullptr ? created->match : MatchId{}, relay);
    });
  }

  void take_stock() {
    std::map<RelayId, double> standbys;
    std::map<RelayId, std::set<RelayId>> peers;
    for (const auto& [id, match] : shards().matches()) {
      for (const RelayId seat : std::span(match.whereabouts.seats).subspan(1)) {
        if (seat == kNoRelay || match.authority() == kNoRelay) continue;
        ++standbys[seat];
        peers[seat].insert(match.authority());
        peers[match.authority()].insert(seat);
      }
    }
    const auto up = std::ranges::count_if(
        mesh().relays, [&](const Relay& relay) { return machine(relay.id).plane != nullptr; });
    const double mean = 2.0 * static_cast<double>(shards().matches().size()) / static_cast<double>(up);
    for (const auto& [relay, count] : standbys) most_standbys = std::max(most_standbys, count / mean);
    for (const auto& [relay, its] : peers) most_peers = std::max(most_peers, its.size());
  }

  std::deque<std::pair<MatchId, RelayId>> playing_;
};

// A takeover crosses its group's longest link up to three times.
TEST(Standbys, OfAMeshWithRoomToSpareStayNearThoughAFarSiteHasFewer) {
  World world(
      Plan{{"london", 1, 3}, {"amsterdam", 1, 3}, {"paris", 1, 3}, {"frankfurt", 1, 3}, {"milan", 1, 3}});
  world.shards().match_cost = 0.005;
  world.shards().standby_cost = 0.0005;
  for (int count = 0; count < 180; ++count, world.run_for(30ms)) {
    world.ask(world.any(), world.lobby_in(count % 3 == 0 ? "frankfurt" : "london", 10), [](const Reply&) {});
  }
  world.run_for(5s);
  ASSERT_EQ(world.shards().matches().size(), 180U);
  const auto spans_the_region = [&](const auto& entry) {
    return entry.second.authority() == world.relay_at("london") &&
           std::ranges::count(entry.second.whereabouts.seats, world.relay_at("milan")) != 0;
  };
  EXPECT_EQ(std::ranges::count_if(world.shards().matches(), spans_the_region), 0);
}

TEST(Herd, ARelayKeepsFewPeersWhileLoadsWaver) {
  Fleet fleet;
  fleet.play_for(15s);
  EXPECT_LE(fleet.most_peers, kPartnersMax);
}

TEST(Herd, NoneGathersOnARelayThatAPauseEmptiedOrAfterASiteIsLost) {
  Fleet fleet;
  fleet.machine(fleet.relay_at("amsterdam")).paused_until = fleet.now() + 2s;
  fleet.play_for(10s);
  for (const Relay& relay : fleet.mesh().relays) {
    if (fleet.site_of(relay.id) == "frankfurt") fleet.kill(relay.id);
  }
  fleet.play_for(10s);
  EXPECT_LE(fleet.most_standbys, 1.5);
  EXPECT_LE(fleet.most_peers, kPartnersMax);
}

}  // namespace
}  // namespace tw::test
