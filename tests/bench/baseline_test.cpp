#include "lab/bench/baseline.h"

#include <gtest/gtest.h>

#include "net/clock.h"

namespace tw::bench {
namespace {

/// A baseline that did less than the stated work would flatter itself, and one that did more, Tidewater.
void expect_one_datagram_each_way_per_player_and_tick(const Contender& contender) {
  const lab::Venue venue;
  const Traffic traffic{kMatchesPerGroup, {45, 120}};
  const std::unique_ptr<Server> server = contender.server(venue.host(0), traffic);
  const std::unique_ptr<Side> players =
      contender.players({{{server->address(0), 0}}, venue.bots_prefix, 1}, traffic);
  const auto play = [&](int ticks) {
    for (int tick = 0; tick < ticks; ++tick) {
      for (Side* const side : {players.get(), static_cast<Side*>(server.get())}) {
        side->begin_turn();
        for (std::size_t part = 0; part < side->parts(); ++part) side->tick(part);
        side->end_turn();
        net::sleep_until(net::now() + 1ms);
      }
    }
  };
  constexpr int kTicks = 100;
  play(kTicks);
  server->datagrams_heard = players->datagrams_heard = 0;
  play(kTicks);
  for (const Side* const side : {players.get(), static_cast<Side*>(server.get())}) {
    EXPECT_NEAR(static_cast<double>(side->datagrams_heard), kTicks * kPlayersPerGroup, 2 * kPlayersPerGroup);
  }
}

TEST(Baseline, TheFloorMovesAMatchsTraffic) {
  expect_one_datagram_each_way_per_player_and_tick(floor_contender());
}

TEST(Baseline, EnetMovesAMatchsTraffic) {
  expect_one_datagram_each_way_per_player_and_tick(enet_contender(PlainGame::brawl()));
}

TEST(PlainMatch, StepsTheGameWithTheInputsThatItsBotsChose) {
  const PlainGame game = PlainGame::brawl();
  PlainMatch played(game, 1);
  PlainMatch idle(game, 1);
  for (const auto& inputs : record_inputs(game)) {
    for (std::size_t player = 0; player < inputs.size(); ++player) played.take(player, inputs[player]);
    played.step();
    idle.step();
  }
  EXPECT_FALSE(std::ranges::equal(played.step(), idle.step()));
}

TEST(PlainMatch, SaysWhyTheGameRefusedItsSetup) {
  EXPECT_THROW(PlainMatch({PlainGame::brawl().game, "nonsense"}, 1), std::runtime_error);
}

}  // namespace
}  // namespace tw::bench
