// Seats of a match whose state takes seconds to cross a trunk.
#include <random>

#include "tests/stories/story.h"

namespace tw::sim {
namespace {

constexpr WitnessRules kRules{.tick_rate = 128, .marks_writes = true};
constexpr std::uint32_t kStateBytes = 2 << 20;

/// Witness, followed by bytes that do not compress.
std::shared_ptr<const Game> large_game() {
  static const std::shared_ptr<const Game> witness = make_witness_game(kRules);
  // Drawn out here, since under a sanitizer that takes longer than a game's call may.
  static const Bytes noise = [] {
    Bytes bytes(kStateBytes - sizeof(Witness));
    std::ranges::generate(bytes, std::mt19937{std::uint32_t{kStateBytes}});
    return bytes;
  }();
  tw_game table = witness->table();
  table.state_bytes = kStateBytes;
  table.init = [](void* state, const tw_setup* setup) {
    std::memcpy(static_cast<std::uint8_t*>(state) + sizeof(Witness), noise.data(), noise.size());
    return witness->table().init(state, setup);
  };
  return std::make_shared<const Game>(table, witness->version());
}

Layout sites(std::size_t count) {
  Layout layout = region();
  layout.sites.resize(count);
  layout.rules = kRules;
  layout.game = large_game();
  return layout;
}

Fixture& play_whole(Story& story) {
  Fixture& match = story.play(wired(2));
  EXPECT_TRUE(story.run_until([&] { return match.roll().newest().whole; }, 10s));
  story.run_for(2s);
  return match;
}

void narrow(Story& story, Node relay, double kbit_s) {
  fault::degrade(story, relay, {.up_kbit_s = kbit_s, .down_kbit_s = kbit_s}, kForGood);
}

TEST(LargeState, ADeadSeatIsReplacedHoweverSlowlyItsSnapshotTravels) {
  for (const auto& [kbit_s, limit] : {std::pair{6000, 20s}, {1000, 90s}}) {
    SCOPED_TRACE(kbit_s);
    Story story(sites(4));
    Fixture& match = play_whole(story);
    for (Node relay = 0; relay < 4; ++relay) {
      if ((match.roll().nodes() >> relay & 1) == 0) narrow(story, relay, kbit_s);
    }
    fault::crash(story, node_of(match.roll().newest().seats[2]), kForGood);
    story.run_for(1s);
    ASSERT_TRUE(story.run_until([&] { return match.roll().newest().whole; }, limit));

    fault::crash(story, match.authority(), kForGood);
    story.run_for(2s);
    EXPECT_GT(story.during(1s, *match.players[0]).on_tick, 100);
    story.conclude();
  }
}

TEST(LargeState, AStandbyThatWasAwayCountsOnlyOnceItHoldsTheLog) {
  for (const Duration away : {3s, 30s}) {
    SCOPED_TRACE(to_ms(away));
    Story story(sites(3));
    Fixture& match = play_whole(story);
    const Node standby = node_of(match.roll().newest().seats[2]);
    narrow(story, standby, 6000);
    fault::pause(story, standby, away);
    story.run_for(away);
    // After a short absence it needs only records.
    ASSERT_TRUE(story.run_until([&] { return match.roll().newest().whole; }, away == 3s ? 1s : 20s));

    fault::crash(story, match.authority(), kForGood);
    story.run_for(1s);
    EXPECT_GT(story.during(500ms, *match.players[0]).on_tick, 50);
    story.conclude();
  }
}

}  // namespace
}  // namespace tw::sim
