// Relays whose memory runs out long before their cores.
#include "spec/seat_memory.h"
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr std::uint64_t kMib = 1 << 20;

Layout layout_of(std::size_t sites, std::uint8_t relays_each) {
  Layout layout = prop_region({.tick_rate = 20, .state_bytes = 200'000}, sites);
  for (auto& site : layout.sites) site.relays = relays_each;
  return layout;
}

class SmallMachines : public Stage {
 public:
  explicit SmallMachines(std::size_t sites, std::uint64_t seed = 1)
      : SmallMachines(layout_of(sites, 1), seed) {}
  SmallMachines(Layout mesh_layout, std::uint64_t seed) : Stage(std::move(mesh_layout), seed) {
    for (const auto& machine : machines) machine->memory_bytes = 128 * kMib;
    run_for(1s);
  }

  request::Create lobby_at(std::size_t site) {
    request::Create wanted = lobby(1);
    wanted.players[0].rtt_ms = {{mesh->sites[site % mesh->sites.size()].name, 5}};
    return wanted;
  }

  /// Asks at every site in turn, so many at once. Every answer must be a match or `no_room`.
  void ask_for(std::size_t count, std::size_t at_once = 1) {
    std::size_t open = 0;
    for (std::size_t asked = 1; asked <= count; ++asked) {
      ++open;
      machines.back()->ask(lobby_at(asked), [&](const Reply& reply) {
        --open;
        if (const auto* const made = std::get_if<reply::Created>(&reply))
          return created.push_back(made->match);
        EXPECT_TRUE(std::holds_alternative<reply::Full>(reply));
      });
      if (asked % at_once != 0 && asked != count) continue;
      ASSERT_TRUE(run_until([&] { return open == 0; }, 11s));
    }
    run_for(1s);
  }

  void expect_all_whole() {
    for (const auto& machine : machines) EXPECT_FALSE(machine->ran_out_of_memory);
    for (const MatchId& match : created) {
      ASSERT_EQ(roll(match).newest().seats.size(), 3U);
      for (std::size_t rank = 0; rank < 3; ++rank) EXPECT_TRUE(machines[seat(match, rank)]->is_running());
    }
  }

  std::vector<MatchId> created;
};

TEST(MemoryLimit, AFullMeshSaysNoRoomAndOpensAgainAsMatchesEnd) {
  SmallMachines mesh(3);
  mesh.ask_for(150);
  mesh.expect_all_whole();
  const std::uint64_t fit = Memory{128 * kMib}.for_seats(1, 0) / seat_bytes(*mesh.game, 3);
  EXPECT_LE(mesh.created.size(), fit);
  ASSERT_GE(mesh.created.size(), fit - 2);

  for (const MatchId& match : std::exchange(mesh.created, {})) ASSERT_TRUE(mesh.saves(0, match));
  mesh.run_for(35s);  // Seats may stay that long for their players.
  mesh.ask_for(fit - 2);
  EXPECT_EQ(mesh.created.size(), fit - 2);
}

TEST_OVER_SEEDS(MemoryLimit, AMeshThatABurstHasFilledSeatsEveryMatchAgainAfterTheLossOfASite) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    SmallMachines mesh(5, seed);
    for (const auto& machine : mesh.machines) machine->memory_bytes = 256 * kMib;
    mesh.run_for(1s);
    mesh.ask_for(300, 60);
    const std::uint64_t fit = 4 * (Memory{256 * kMib}.for_seats(1, 0) / seat_bytes(*mesh.game, 3)) / 3;
    EXPECT_GE(mesh.created.size(), fit * 3 / 4);
    fault::crash(mesh, static_cast<Node>(seed - 1), kForGood);
    mesh.run_for(8s);
    const auto lacks_a_seat = [&](const MatchId& match) {
      return std::ranges::count(mesh.roll(match).newest().seats, mesh.mesh->relays[seed - 1].id) > 0;
    };
    const auto lacking = std::erase_if(mesh.created, lacks_a_seat);
    mesh.expect_all_whole();
    EXPECT_LE(lacking, 2U);
    MISSES_AT_MOST(4) EXPECT_EQ(lacking, 0U);
    KNOWN_BUG_ON_SOME_SEED("F283") EXPECT_EQ(lacking, 0U);
  }
}

TEST(MemoryLimit, F1751ASeatIsBookedForTheViewsOfPlayersWhoAreHeldBack) {
  const Stage small(prop_region({.view_bytes = 1000, .state_bytes = 9000}, 3));
  const Stage large(prop_region({.view_bytes = 9000, .state_bytes = 9000}, 3));
  // The ring that all share, and one for each player.
  const std::uint64_t views = std::uint64_t{kFramesRemembered} * (1 + large.game->table().players_max);
  EXPECT_GE(seat_bytes(*large.game, 3) - seat_bytes(*small.game, 3), views * 8000);
}

TEST(MemoryLimit, HoldsForPinnedMatchesToo) {
  SmallMachines mesh(3);
  request::Create pinned = mesh.lobby(1);
  pinned.pin = "a";
  int count = 0;
  while (count < 40 && std::holds_alternative<reply::Created>(mesh.ask(0, pinned))) ++count;
  EXPECT_GT(count, 5);
  EXPECT_TRUE(std::holds_alternative<reply::Full>(mesh.ask(1, pinned)));
  mesh.expect_all_whole();
}

TEST(MemoryLimit, OneSmallRelayAmongLargeOnesTakesOnlyTheSeatsThatItCouldLead) {
  for (const std::size_t sites : {3, 4}) {
    SCOPED_TRACE(sites);
    SmallMachines mesh(sites);
    for (Node relay = 1; relay < sites; ++relay) mesh.machines[relay]->memory_bytes = 4096 * kMib;
    mesh.run_for(1s);
    for (int count = 0; count < 20; ++count) mesh.ask_for(1);
    mesh.expect_all_whole();
    EXPECT_EQ(mesh.created.size() == 20, sites == 4) << "Without it, three sites must be left";
    const auto status = std::get<reply::Status>(mesh.ask(0, request::Status{}));
    EXPECT_LE(status.shards[0].memory_booked, status.seat_memory_bytes);
  }
}

TEST(MemoryLimit, F282ACellWhoseMemberIsFullTakesAnotherRelayOfItsSite) {
  SmallMachines mesh(layout_of(3, 2), 1);
  for (Node relay = 1; relay < 6; ++relay) mesh.machines[relay]->memory_bytes = 4096 * kMib;
  mesh.run_for(1s);
  for (std::size_t count = 0; count < 60; ++count) {
    const Instant asked_at = mesh.timeline.now();
    const reply::Created made = mesh.create(mesh.lobby_at(count));
    ASSERT_TRUE(made.whole) << count;
    ASSERT_LT(mesh.timeline.now() - asked_at, 1s) << count;
    mesh.created.push_back(made.match);
    mesh.run_for(100ms);
  }
  mesh.run_for(10s);
  for (Node relay = 2; relay < 4; ++relay) fault::crash(mesh, relay, kForGood);
  for (const MatchId& match : mesh.created) EXPECT_TRUE(mesh.saves(4, match));
}

/// Fills four sites, of which the first has four threads and the third two, and loses the second. Returns how
/// many matches then lack a seat, and for how many the first relay has no memory.
std::pair<std::ptrdiff_t, std::ptrdiff_t> lacking_and_unfit(std::uint64_t seed,
                                                            std::uint64_t more_for_a_thread) {
  Layout layout = layout_of(4, 1);
  layout.sites[0].threads = 4;
  layout.sites[2].threads = 2;
  SmallMachines mesh(layout, seed);
  for (std::size_t site = 0; site < 4; ++site)
    mesh.machines[site]->memory_bytes = 256 * kMib + more_for_a_thread * (layout.sites[site].threads - 1U);
  mesh.run_for(1s);
  mesh.ask_for(120);
  mesh.expect_all_whole();
  fault::crash(mesh, 1, kForGood);
  mesh.run_for(8s);
  for (const auto& machine : mesh.machines) EXPECT_FALSE(machine->ran_out_of_memory);
  const auto lacks_a_seat = [&](const MatchId& match) {
    return std::ranges::count(mesh.roll(match).newest().seats, mesh.mesh->relays[1].id) != 0;
  };
  const std::uint64_t fit =
      std::get<reply::Status>(mesh.ask(0, request::Status{})).seat_memory_bytes / seat_bytes(*mesh.game, 3);
  return {std::ranges::count_if(mesh.created, lacks_a_seat),
          std::max<std::ptrdiff_t>(0, std::ssize(mesh.created) - static_cast<std::ptrdiff_t>(fit))};
}

TEST(MemoryLimit, AFullMeshOfUnequalThreadsSeatsEveryMatchAgainAfterTheLossOfASite) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed)
    EXPECT_EQ(lacking_and_unfit(seed, 15 * kMib).first, 0) << seed;
}

TEST(MemoryLimit, F283ASurvivorWithLessMemoryUsesAllOfItOnWhicheverThreads) {
  std::ptrdiff_t all_lacking = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const auto [lacking, unfit] = lacking_and_unfit(seed, 0);
    EXPECT_EQ(lacking, unfit) << seed;
    all_lacking += lacking;
  }
  KNOWN_BUG("F283") EXPECT_EQ(all_lacking, 0);
}

}  // namespace
}  // namespace tw::sim
