// Relays that are allowed only so many datagrams a second, as on clouds.
#include "lab/sim/lines.h"
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr std::size_t kCloudPlayers = 4;

enum class Limit : std::uint8_t { kTold, kQueues, kDrops };

Layout layout_for(Limit limit, double allowance) {
  Layout layout = prop_region({.tick_rate = 120}, 4);
  if (limit == Limit::kTold) layout.datagrams_per_s = static_cast<std::uint64_t>(allowance);
  return layout;
}

class Cloud : public Stage {
 public:
  Cloud(Limit limit, double allowance, std::uint64_t seed) : Stage(layout_for(limit, allowance), seed) {
    for (const auto& machine : machines) {
      network.set_line(machine->node(),
                       {.buffer = limit == Limit::kQueues ? 250ms : 0ms, .datagrams_s = allowance});
    }
  }

  /// At each site in turn. Returns how many were taken.
  std::size_t offer(std::size_t count, Duration over) {
    const std::size_t before = guests.size();
    std::size_t open = count;
    for (std::size_t index = 0; index < count; ++index, run_for(over / count)) {
      const std::size_t site = index % layout.sites.size();
      request::Create wanted = lobby(kCloudPlayers);
      for (auto& player : wanted.players) player.rtt_ms = {{mesh->sites[site].name, 5}};
      machines.back()->ask(wanted, [&, site](const Reply& reply) {
        --open;
        const auto* const created = std::get_if<reply::Created>(&reply);
        EXPECT_TRUE(created != nullptr || std::holds_alternative<reply::Full>(reply));
        if (created == nullptr) return;
        for (const Ticket& ticket : created->tickets)
          guests.emplace_back(*this, ticket, Visitor::Line{layout.sites[site].place});
      });
    }
    EXPECT_TRUE(run_until([&] { return open == 0; }, 11s));
    return (guests.size() - before) / kCloudPlayers;
  }

  struct Spell {
    double dropped = 0;  ///< The share of the relays' datagrams.
    double frames_per_s = 0;
    std::int64_t longest_wait_ms = 0;
  };
  Spell watch(Duration span) {
    const auto totals = [&] {
      std::array<double, 3> sums{};
      for (const auto& machine : machines) {
        sums[0] += static_cast<double>(network.datagrams(machine->node()).dropped);
        sums[1] += static_cast<double>(network.datagrams(machine->node()).offered);
      }
      for (const Guest& guest : guests) sums[2] += guest.frames / static_cast<double>(guests.size());
      return sums;
    };
    const std::array before = totals();
    const std::int64_t wait_ms = longest_wait_ms(span);
    const std::array after = totals();
    return {(after[0] - before[0]) / (after[1] - before[1]), (after[2] - before[2]) / to_seconds(span),
            wait_ms};
  }
};

/// A match takes 960 datagrams a second, so three relays have room for about 32.
void take_what_fits(Limit limit) {
  constexpr double kAllowed = 13'000;
  Cloud cloud(limit, kAllowed, 1);
  EXPECT_NEAR(static_cast<double>(cloud.offer(60, 5s)), 32, 4);
  const Cloud::Spell full = cloud.watch(6s);
  EXPECT_EQ(cloud.tally.takeovers, 0);
  const std::vector<report::Load> loads = cloud.loads();
  fault::crash(cloud, 0, kForGood);
  EXPECT_LT(cloud.watch(2s).longest_wait_ms, 1000);
  const double frames_after_loss = cloud.watch(3s).frames_per_s;

  const auto expect_no_cost = [&] {
    EXPECT_GT(full.frames_per_s, 118);
    EXPECT_LE(full.dropped, limit == Limit::kDrops ? 0.01 : 0);
    for (const report::Load& load : loads)
      EXPECT_NEAR(static_cast<double>(load.datagram_limit), kAllowed, 0.2 * kAllowed);
    EXPECT_GT(frames_after_loss, 118);
  };
  if (limit != Limit::kDrops) return expect_no_cost();
  // Such a limit is retested now and then (F321).
  MISSES_AT_MOST(4) expect_no_cost();
  EXPECT_GT(full.frames_per_s, 114);
  EXPECT_LE(full.dropped, 0.02);
  EXPECT_GT(frames_after_loss, 85);
}

TEST(Allowance, AMeshThatIsToldItRefusesWhatWouldNotFitAfterTheLossOfASite) {
  take_what_fits(Limit::kTold);
}

TEST(Allowance, SoDoesOneThatFindsItByAQueue) {
  take_what_fits(Limit::kQueues);
}

TEST_OVER_SEEDS(Allowance, SoDoesOneThatFindsItByItsDrops) {
  take_what_fits(Limit::kDrops);
}

TEST_OVER_SEEDS(Allowance, ProbesOfOneThatDropsCostFewFrames) {
  Cloud cloud(Limit::kDrops, 13'000, 3);
  cloud.offer(60, 5s);
  const double frames_per_s = cloud.watch(6s).frames_per_s;
  EXPECT_GT(frames_per_s, 114);
  MISSES_AT_MOST(2) EXPECT_GT(frames_per_s, 118);
}

#ifndef TW_SANITIZED
TEST(Allowance, ProbesOfOneThatDropsCostFewFramesOnEverySeed) {
  double fewest = 120;
  for (std::uint64_t seed = 2; seed <= 100 && fewest > 118; ++seed) {
    Cloud cloud(Limit::kDrops, 13'000, seed);
    cloud.offer(60, 5s);
    fewest = cloud.watch(6s).frames_per_s;
  }
  KNOWN_BUG("F321") EXPECT_GT(fewest, 118);
}
#endif

TEST(Allowance, OneThatDropsIsFoundBeforeABurstHasPassedIt) {
  const std::size_t taken = Cloud(Limit::kDrops, 13'000, 1).offer(60, 200ms);
  KNOWN_BUG("F313") EXPECT_LE(taken, 36U);
}

TEST_OVER_SEEDS(Allowance, OneThatWasFoundIsForgottenOnceItIsLifted) {
  Cloud cloud(Limit::kQueues, 13'000, 1);
  cloud.offer(32, 4s);
  cloud.run_for(1s);
  MISSES_AT_MOST(2) ASSERT_GT(cloud.loads().at(0).datagram_limit, 0U);
  for (const auto& machine : cloud.machines) cloud.network.set_line(machine->node(), {});
  cloud.run_for(6s);
  for (const report::Load& load : cloud.loads()) {
    MISSES_AT_MOST(8) EXPECT_EQ(load.datagram_limit, 0U);
  }
}

TEST_OVER_SEEDS(Allowance, AlsoWhileThePlayersAreFarShortOfIt) {
  Cloud cloud(Limit::kQueues, 13'000, 1);
  cloud.offer(32, 4s);
  cloud.run_for(1s);
  MISSES_AT_MOST(2) ASSERT_GT(cloud.loads().at(0).datagram_limit, 0U);
  // Threads that are a third busy can afford little padding.
  for (const auto& machine : cloud.machines) {
    machine->starvation.per_datagram = 22us;
    cloud.network.set_line(machine->node(), {});
  }
  cloud.run_for(8s);
  for (const report::Load& load : cloud.loads()) {
    MISSES_AT_MOST(9) EXPECT_EQ(load.datagram_limit, 0U);
  }
}

/// Probes for bytes go as far as absent players would need, and their padding is datagrams too.
void probe_for_absent_players(Cloud& cloud) {
  cloud.offer(4, 1s);
  for (std::size_t count = 0; count < 120; ++count, cloud.run_for(30ms)) {
    request::Create wanted = cloud.lobby(10);
    for (auto& player : wanted.players) player.rtt_ms = {{cloud.mesh->sites[count % 4].name, 5}};
    cloud.machines[count % 4]->ask(wanted, [](const Reply& /*reply*/) {});
  }
  cloud.run_for(5s);
}

TEST_OVER_SEEDS(Allowance, OneThatAProbeForBytesMeetsIsNotTakenForALimitOfBytes) {
  Cloud cloud(Limit::kDrops, 6000, 1);
  probe_for_absent_players(cloud);
  const auto dropped = cloud.watch(5s).dropped;
  EXPECT_LT(dropped, 0.03);
  MISSES_AT_MOST(5) EXPECT_LT(dropped, 0.01);
  for (const report::Load& load : cloud.loads()) {
    MISSES_AT_MOST(6) EXPECT_FALSE(load.link_limit_found);
  }
}

#ifndef TW_SANITIZED
/// About one seed in six fails, and any change of traffic draws them again.
TEST(Allowance, NorDoSuchProbesGoOnLosingDatagramsOnAnySeed) {
  double dropped = 0;
  for (std::uint64_t seed = 3; seed <= 80 && dropped < 0.01; ++seed) {
    Cloud cloud(Limit::kDrops, 6000, seed);
    probe_for_absent_players(cloud);
    dropped = cloud.watch(5s).dropped;
  }
  KNOWN_BUG("F907") EXPECT_LT(dropped, 0.01);
}
#endif

TEST(Allowance, NoneIsFoundOnPathsThatLoseAndJitterByThemselves) {
  Cloud cloud(Limit::kQueues, 0, 1);
  fault::degrade(cloud, 0, {.jitter = 4ms, .loss_pct = 2}, kForGood);
  cloud.on_report = [](Node /*relay*/, const Report& report) {
    const auto* const load = std::get_if<report::Load>(&report);
    EXPECT_TRUE(load == nullptr || load->datagram_limit == 0);
  };
  EXPECT_EQ(cloud.offer(24, 4s), 24U);
  cloud.run_for(6s);
}

}  // namespace
}  // namespace tw::sim
