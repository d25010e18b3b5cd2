// Many matches need the link for something large at one moment, and play must go on beside it.
#include "lab/sim/lines.h"
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// Four relays, on lines that carry so many times what the busiest sends.
class BusyRegion : public Stage {
 public:
  BusyRegion(const Prop::Shape& shape, const Prop::Script& script, double headroom, Duration buffer,
             std::uint64_t seed = 1)
      : Stage(prop_region(shape, 4), seed) {
    for (std::size_t count = 0; count < 48; ++count) {
      const std::size_t site = count % 4;
      request::Create wanted = lobby(4, script);
      for (auto& player : wanted.players) player.rtt_ms = {{mesh->sites[site].name, 5}};
      const reply::Created created = create(wanted);
      matches.push_back(created.match);
      for (const Ticket& ticket : created.tickets)
        guests.emplace_back(*this, ticket, Visitor::Line{layout.sites[site].place});
    }
    run_for(1s);
    const double busiest = std::ranges::max(Service::during(*this, 500ms).bytes_per_s);
    for (const auto& machine : machines) network.set_line(machine->node(), {8 * headroom * busiest, buffer});
    EXPECT_LT(longest_wait_ms(500ms), 100);
  }

  /// Returns the longest that any player waits for a confirmed state, until all those matches are saved.
  std::int64_t wait_ms_as_all_end_but(std::size_t playing_on) {
    for (std::size_t index = playing_on; index < matches.size(); ++index)
      machines[index % 4]->ask(request::End{matches[index]}, [](const Reply& /*reply*/) {});
    Duration longest{};
    const auto all_are_closed = [&] {
      std::size_t open = 0;
      for (const Guest& guest : guests) {
        if (!guest.saw_final) longest = std::max(longest, guest.longest_wait());
        open += guest.closed == TW_CLOSE_SAVED ? 0 : 1;
      }
      return open == 4 * playing_on;
    };
    const Instant began = timeline.now();
    EXPECT_TRUE(run_until(all_are_closed, 10s));
    all_saved_in_ms = to_ms(timeline.now() - began);
    return to_ms(longest);
  }

  std::vector<MatchId> matches;
  std::int64_t all_saved_in_ms = 0;
};

/// A site dies, and the takeovers are over. Every match needs a new seat, and so a snapshot of 64 KiB.
class RegionShortOfSeats : public BusyRegion {
 public:
  explicit RegionShortOfSeats(std::uint64_t seed)
      : BusyRegion({.state_bytes = 64 << 10}, {}, 3, 100ms, seed) {
    fault::crash(*this, 0, kForGood);
    run_for(300ms);
  }
};

TEST_OVER_SEEDS(Bursts, F423SnapshotsForAllMatchesOverflowNoLink) {
  RegionShortOfSeats region(2);
  const auto wait_ms = region.longest_wait_ms(400ms);
  EXPECT_LT(wait_ms, 200);
  MISSES_AT_MOST(2) EXPECT_LT(wait_ms, 100);
  const auto is_whole = [&](const MatchId& match) { return region.roll(match).newest().whole; };
  EXPECT_TRUE(region.run_until([&] { return std::ranges::all_of(region.matches, is_whole); }, 7100ms));
  for (Node relay = 1; relay < 4; ++relay) {
    EXPECT_LT(region.network.datagrams(relay).dropped, 150U);
    MISSES_AT_MOST(2) EXPECT_EQ(region.network.datagrams(relay).dropped, 0U);
  }
}

TEST(Bursts, F1208ABusyThreadStillSendsASpectatorsStateAtOnce) {
  BusyRegion region({.state_bytes = 100 << 10}, {}, 100, 100ms);
  const MatchId match = region.matches[0];
  std::set<Node> unseated{0, 1, 2, 3};
  for (std::size_t rank = 0; rank < 3; ++rank) unseated.erase(region.seat(match, rank));
  region.run_for(6s);
  Viewer viewer(region, match, {region.place_of(*unseated.begin())});
  region.run_for(2s);
  EXPECT_EQ(viewer.relay(), *unseated.begin());
  EXPECT_LT(to_ms(viewer.longest_wait()), 1500);
}

/// About every second seed fails, and any change of traffic draws them again.
TEST(Bursts, F423NorDoTheyHoldUpPlayAsTheyReachItsRate) {
  std::int64_t wait_ms = 0;
  for (std::uint64_t seed = 1; seed <= 20 && wait_ms < 100; ++seed)
    wait_ms = RegionShortOfSeats(seed).longest_wait_ms(1500ms);
  KNOWN_BUG("F423") EXPECT_LT(wait_ms, 100);
}

TEST_OVER_SEEDS(Bursts, F630MatchesThatEndAtOnceStallNobodyForASecond) {
  BusyRegion region({}, {.outcome_bytes = TW_OUTCOME_BYTES_MAX}, 1.5, 200ms);
  const auto wait_ms = region.wait_ms_as_all_end_but(8);
  MISSES_AT_MOST(3) EXPECT_LE(region.all_saved_in_ms, 6000);
  // F1734: on about one seed in twenty the links stay full for so long that standbys take over.
  EXPECT_LE(region.tally.takeovers, region.matches.size() / 4);
  MISSES_AT_MOST(1) EXPECT_EQ(region.tally.takeovers, 0);
  EXPECT_LT(wait_ms, 3000);
  MISSES_AT_MOST(2) EXPECT_LT(wait_ms, 1000);
}

TEST(Bursts, F621NorDoTheirLastTicksTakeLongerThanOthers) {
  BusyRegion region({}, {.outcome_bytes = TW_OUTCOME_BYTES_MAX}, 1.5, 200ms);
  const std::int64_t wait_ms = region.wait_ms_as_all_end_but(0);
  EXPECT_LE(region.all_saved_in_ms, 6000);
  KNOWN_BUG("F621") EXPECT_LT(wait_ms, 100);
}

}  // namespace
}  // namespace tw::sim
