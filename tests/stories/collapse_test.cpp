// A small case of a fleet's collapse: trunks are allowed half as many datagrams again as they need, and one
// fault must not make them need more.
#include "lab/sim/lines.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr std::size_t kFleetSites = 8;
constexpr Node kFleetRelays = 2 * kFleetSites;
constexpr std::size_t kFleetMatches = 24 * std::size_t{kFleetRelays};

Layout two_regions() {
  Layout layout = prop_region();
  layout.sites.clear();
  for (const double east : {0, 70}) {
    for (const Place corner : {Place{0, 0}, {8, 0}, {0, 8}, {8, 8}})
      layout.sites.push_back({{corner.x + east, corner.y}, 2});
  }
  layout.trunks_apart = true;
  return layout;
}

class TwoRegions : public Stage {
 public:
  /// Only one match at each site has a player. The others cost the trunks as much.
  TwoRegions() : Stage(two_regions()) {
    for (const auto& machine : machines)
      machine->step_cost = 80us;  // So that their ticks spread over all beats.
    run_for(1s);
    for (std::size_t count = 0; count < kFleetMatches; ++count, run_for(4ms)) {
      const std::size_t site = count % kFleetSites;
      request::Create wanted = lobby(1);
      wanted.players[0].rtt_ms = {{mesh->sites[site].name, 5}};
      machines[2 * site]->ask(wanted, [this, count, site](const Reply& reply) {
        const auto& created = std::get<reply::Created>(reply);
        if (count == site)
          guests.emplace_back(*this, created.tickets[0], Visitor::Line{layout.sites[site].place});
      });
    }
    run_for(2s);
  }

  struct Traffic {
    double busiest = 0;  ///< A second.
    std::uint64_t dropped = 0;
    std::int64_t longest_wait_ms = 0;
  };
  Traffic watch(Duration span) {
    std::array<Network::Datagrams, kFleetRelays> before;
    for (Node relay = 0; relay < kFleetRelays; ++relay) before[relay] = network.datagrams(relay);
    Traffic traffic{.longest_wait_ms = longest_wait_ms(span)};
    for (Node relay = 0; relay < kFleetRelays; ++relay) {
      const auto offered = static_cast<double>(network.datagrams(relay).offered - before[relay].offered);
      traffic.busiest = std::max(traffic.busiest, offered / to_seconds(span));
      traffic.dropped += network.datagrams(relay).dropped - before[relay].dropped;
    }
    return traffic;
  }
};

void outlast_a_pause(double headroom, Duration buffer) {
  TwoRegions fleet;
  const double steady = fleet.watch(1s).busiest;
  for (Node relay = 0; relay < kFleetRelays; ++relay)
    fleet.network.set_line(relay, {.buffer = buffer, .datagrams_s = headroom * steady});
  int takeovers_abroad = 0;
  fleet.on_report = [&](Node relay, const Report& report) {
    const auto* const activity = std::get_if<report::Activity>(&report);
    if (activity != nullptr && activity->kind == report::Activity::Kind::kTookOver &&
        relay >= kFleetRelays / 2)
      ++takeovers_abroad;
  };

  fleet.machines[4]->pause(2s);
  double dropped_later = 0;
  for (int second = 0; second < 6; ++second) {
    SCOPED_TRACE(second);
    const TwoRegions::Traffic traffic = fleet.watch(1s);
    EXPECT_LT(traffic.busiest, 1.4 * steady);
    EXPECT_LT(traffic.longest_wait_ms, 700);
    if (second >= 4) dropped_later += static_cast<double>(traffic.dropped);
  }
  // Probes find an allowance that drops by meeting it.
  const double allowed = buffer > 0ms ? 0 : 0.01 * 2 * kFleetRelays * headroom * steady;
  EXPECT_LE(dropped_later, 6 * allowed);
  if (allowed > 0) {
    KNOWN_BUG_ON_SOME_SEED("F1732") EXPECT_LE(dropped_later, allowed);
  }
  EXPECT_EQ(takeovers_abroad, 0);
  EXPECT_LT(fleet.tally.takeovers, 2 * kFleetMatches / kFleetRelays);
  fleet.on_report = nullptr;
}

TEST(Collapse, DoesNotFollowAPauseWhereTheExcessIsQueued) {
  outlast_a_pause(1.5, 250ms);
}

TEST(Collapse, NorWhereTrunksAreAllowedLessThanTheyWereSending) {
  outlast_a_pause(0.8, 250ms);
}

TEST_OVER_SEEDS(Collapse, NorWhereTheExcessIsDropped) {
  outlast_a_pause(0.8, 0ms);
}

}  // namespace
}  // namespace tw::sim
