// Players at a relay that does not lead their match, and what one of them can and cannot do to another.
#include "tests/stories/handmade.h"

namespace tw::sim {
namespace {

Node seatless_relay(const Fixture& match) {
  return static_cast<Node>(std::countr_one(match.roll().nodes()));
}

RelayId id_of(Node relay) {
  return static_cast<RelayId>(relay + 1);
}

bool is_echoed(Story& story, Handmade& client) {
  const int before = client.datagrams_received;
  client.say(encode(up::Message{up::Probe{}}));
  story.run_for(60ms);
  return client.datagrams_received > before;
}

TEST(Forwarding, WhereOnePlayerSaysTheMatchIsCountsForThatPlayerAlone) {
  Story story;
  Fixture& match = story.play(wired(2));
  const Node way_in = seatless_relay(match);
  Handmade honest(story, match, 0, way_in);
  Handmade liar(story, match, 1, way_in);
  honest.greet(1);
  liar.greet(1);
  honest.say(encode(up::Message{up::Where{Epoch{1}, id_of(match.authority())}}));
  story.run_for(200ms);
  ASSERT_TRUE(is_echoed(story, honest));

  liar.say(encode(up::Message{up::Where{Epoch{~0U}, RelayId{99}}}));
  story.run_for(200ms);
  EXPECT_TRUE(is_echoed(story, honest));
  EXPECT_FALSE(is_echoed(story, liar));
  story.conclude();
}

// The group may grow, and change hands, while such a frame waits on the trunk. The wiretap is the judge.
TEST(Forwarding, FramesOfAGroupOfOneCrossTrunksWithALeaseToo) {
  Story story({.sites = {{.relays = 2}}});
  Fixture& match = story.play(wired(1));
  fault::cut(story, match.players[0]->node(), match.authority(), kForGood);
  story.run_for(3s);
  story.expect_smooth_play(*match.players[0]);
}

TEST(Forwarding, OneTicketsHandshakesLeaveRoomForAnothers) {
  Story story;
  Fixture& match = story.play(wired(2));
  Handmade flooder(story, match, 1, seatless_relay(match));
  Handmade honest(story, match, 0, seatless_relay(match));
  for (std::uint16_t port = 1; port <= 10; ++port) {
    for (int burst = 0; burst < 10; ++burst) {
      story.run_for(2ms);
      flooder.flood(100);
    }
    honest.greet(port);
    EXPECT_EQ(honest.datagrams_received, port);
  }
  story.conclude();
}

/// The player is cut off from the authority, which the other players keep in its place.
Node forwarder_of_first_player(Story& story, Fixture& match) {
  const Node player = match.players[0]->node();
  fault::cut(story, player, match.authority(), kForGood);
  story.run_for(2s);
  Node forwarder = 0;
  const auto tap = story.network.on_send;
  story.network.on_send = [&](const Datagram& datagram) {
    tap(datagram);
    if (node_of(datagram.to) == player) forwarder = node_of(datagram.from);
  };
  story.expect_smooth_play(*match.players[0]);
  story.network.on_send = tap;
  return forwarder;
}

/// The auditor holds each frame to the promises as it leaves its authority.
TEST(Forwarding, ADeposedAuthorityThatWakesSendsNoFrameThroughAnotherRelay) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Story story(region(), seed);
    Fixture& match = story.play(wired(3));
    const Node sleeper = match.authority();
    ASSERT_NE(forwarder_of_first_player(story, match), sleeper);
    fault::pause_inside(story, sleeper, 600ms, true);
    story.run_for(1s);
    EXPECT_NE(match.authority(), sleeper);
    story.conclude();
  }
}

TEST(Forwarding, ARelayThatWakesPassesOnNoFrameWhoseLeaseHasRunOut) {
  Story story;
  Fixture& match = story.play(wired(3));
  const Node forwarder = forwarder_of_first_player(story, match);
  fault::isolate(story, match.players[0]->node(), 2s, fault::From::kAll, fault::Way::kOutOnly);
  story.run_for(10ms);
  fault::pause(story, forwarder, 900ms);
  story.run_for(50ms);
  fault::isolate(story, forwarder, 1s, fault::From::kRelays);
  int passed_on = 0;
  const auto tap = story.network.on_send;
  story.network.on_send = [&](const Datagram& datagram) {
    tap(datagram);
    passed_on +=
        node_of(datagram.from) == forwarder && node_of(datagram.to) == match.players[0]->node() ? 1 : 0;
  };
  story.run_for(950ms);
  story.network.on_send = tap;
  EXPECT_EQ(passed_on, 0);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
