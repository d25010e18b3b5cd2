// A small case of a fleet's collapse: trunks are allowed half as many datagrams again as they need, and one
// fault must not make them need more.
#include "lab/sim/lines.h"
#include "tests/base/known_bug.h"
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

/// Six relays whose lines count datagrams, and queue the excess for seconds.
class DeepQueues : public Stage {
 public:
  DeepQueues() : Stage(six_sites()) {
    run_for(1s);
    for (std::size_t count = 0; count < kMatches; ++count, run_for(37ms)) {
      const std::size_t site = count % kRelays;
      request::Create wanted = lobby(1);
      wanted.players[0].rtt_ms = {{mesh->sites[site].name, 5}};
      machines[site]->ask(wanted, [this, site](const Reply& reply) {
        guests.emplace_back(*this, std::get<reply::Created>(reply).tickets[0],
                            Visitor::Line{layout.sites[site].place});
      });
    }
    run_for(3s);
    for (Node relay = 0; relay < kRelays; ++relay) calm_.push_back(network.datagrams(relay).offered);
    run_for(1s);
    for (Node relay = 0; relay < kRelays; ++relay)
      calm_[relay] = network.datagrams(relay).offered - calm_[relay];
  }

  void allow(double share_of_calm, Duration span) {
    for (Node relay = 0; relay < kRelays; ++relay)
      network.set_line(relay,
                       {.buffer = 3s, .datagrams_s = share_of_calm * static_cast<double>(calm_[relay])});
    run_for(span);
  }
  std::uint64_t dropped_in(Duration span) {
    const auto so_far = [&] {
      std::uint64_t sum = 0;
      for (Node relay = 0; relay < kRelays; ++relay) sum += network.datagrams(relay).dropped;
      return sum;
    };
    const std::uint64_t before = so_far();
    run_for(span);
    return so_far() - before;
  }

 private:
  static constexpr Node kRelays = 6;
  static constexpr std::size_t kMatches = 36;

  static Layout six_sites() {
    Layout layout = prop_region();
    layout.sites = {{{0, 0}}, {{8, 0}}, {{0, 12}}, {{14, 8}}, {{20, 22}}, {{-14, 10}}};
    return layout;
  }

  std::vector<std::uint64_t> calm_;
};

// Without the lean spell, nothing is dropped. See journal/the-storm-at-full-size.md.
TEST(Collapse, EndsWhenTheLinesHaveRoomAgain) {
  DeepQueues fleet;
  fleet.allow(0.2, 25s);
  fleet.allow(1.3, 20s);
  const std::uint64_t dropped = fleet.dropped_in(2s);
  KNOWN_BUG("F1911") EXPECT_EQ(dropped, 0U);
}

}  // namespace
}  // namespace tw::sim
