#include <gmock/gmock.h>

#include <set>

#include "tests/client/fake_gateways.h"

namespace tw::client {
namespace {

class TunnelTest : public ::testing::Test {
 protected:
  using State = FakeGateways::State;

  /// Sends on the first lane, and returns the gateway that carried the last datagram.
  std::string run(Duration length) {
    for (const Instant end = now + length; now < end; now += 10ms) {
      gateways.carried_by = {"none"};
      tunnel.update(now, is_lost);
      Bytes buffer(kDatagramBytesMax);
      tunnel.receive(buffer);
      tunnel.send(0, {}, Bytes{1});
    }
    return gateways.carried_by.back();
  }

  FakeGateways gateways;
  Tunnel tunnel{
      {"wss://a", "wss://b", "wss://c"}, 2, gateways.dialer({Carrier::kWebTransport, Carrier::kWebSocket})};
  Instant now;
  bool is_lost = false;
};

TEST_F(TunnelTest, EachLaneKeepsOneChannelToItsOwnGatewayThoughRelaysAreSilentAndTheGamePauses) {
  run(30s);
  now += 1h;
  EXPECT_EQ(run(1s), "wss://a");
  EXPECT_EQ(tunnel.way_of(0)->carrier, Carrier::kWebTransport);
  EXPECT_EQ(tunnel.way_of(1)->url, "wss://b");
  EXPECT_EQ(gateways.dials, 2);
}

TEST_F(TunnelTest, WebSocketServesWhileWebTransportDoesNotAnswer) {
  gateways.blocks_quic = true;
  EXPECT_EQ(run(350ms), "wss://a");
  EXPECT_EQ(tunnel.way_of(0)->carrier, Carrier::kWebSocket);
  gateways.blocks_quic = false;
  run(200ms);
  EXPECT_EQ(tunnel.way_of(0)->carrier, Carrier::kWebTransport);
  EXPECT_EQ(gateways.open, 2);
}

TEST_F(TunnelTest, ALaneWhoseGatewayFallsSilentBorrowsTheOtherAndThenFindsItsOwn) {
  run(1s);
  gateways.states["wss://a"] = State::kSilent;
  EXPECT_EQ(run(350ms), "wss://b");
  EXPECT_EQ(run(7s), "wss://c");
  EXPECT_EQ(gateways.open, 2);
}

TEST_F(TunnelTest, F1307ASlowLookUpIsWaitedForAndIsNotTheGatewaysSilence) {
  for (const char* const url : {"wss://a", "wss://b", "wss://c"})
    gateways.states[url] = State::kBeingLookedUp;
  EXPECT_EQ(run(12s), "none");
  EXPECT_EQ(tunnel.trouble(), "");
  EXPECT_EQ(gateways.dials, gateways.open);
  gateways.states["wss://b"] = State::kWell;
  EXPECT_EQ(run(200ms), "wss://b");
}

TEST_F(TunnelTest, ItOutlastsEveryGatewayOfItsTicketManyTimesOver) {
  for (int generation = 0; generation < 20; ++generation) {
    const std::string next = "wss://" + std::to_string(generation);
    gateways.offer.urls = {next};
    run(1s);
    for (auto& [url, state] : gateways.states) state = url == next ? State::kWell : State::kDown;
    gateways.states["wss://c"] = State::kDown;
    EXPECT_EQ(run(500ms), next);
  }
}

TEST_F(TunnelTest, WithNoWayInItSaysWhyDialsSeldomAndRecovers) {
  gateways.states = {{"wss://a", State::kSilent}, {"wss://b", State::kRefusing}, {"wss://c", State::kDown}};
  run(1s);
  EXPECT_EQ(tunnel.trouble(), "");
  run(6s);
  EXPECT_EQ(tunnel.trouble(), "no gateway lets this client in; wss://b: refused, since it is?full");
  run(53s);
  EXPECT_LT(gateways.dials, 120);
  gateways.states["wss://c"] = State::kWell;
  EXPECT_EQ(run(5s), "wss://c");
  EXPECT_EQ(tunnel.trouble(), "");
}

TEST_F(TunnelTest, F723WhileTheClientIsLostTheLastLaneGoesRoundTheGateways) {
  gateways.offer.urls = {"wss://d", "wss://e"};
  gateways.states["wss://d"] = State::kSilent;
  is_lost = true;
  std::set<std::string> tried;
  for (int look = 0; look < 50; ++look) {
    ASSERT_EQ(run(100ms), "wss://a");
    tried.insert(tunnel.way_of(1)->url);
  }
  EXPECT_THAT(tried, ::testing::ElementsAre("wss://b", "wss://c", "wss://e"));
  is_lost = false;
  const int dials = gateways.dials;
  run(30s);
  EXPECT_EQ(gateways.dials, dials);
  EXPECT_EQ(gateways.open, 2);
}

TEST_F(TunnelTest, F723AClientWithOneInterfaceTriesEveryGatewayAndIsNeverWithoutOne) {
  is_lost = true;
  for (const std::uint32_t lanes : {1, 2}) {
    tunnel = Tunnel({"wss://a", "wss://b", "wss://c"}, lanes, gateways.dialer({Carrier::kWebSocket}), true);
    std::set<std::string> tried;
    for (int look = 0; look < 500; ++look) tried.insert(run(10ms));
    EXPECT_THAT(tried, ::testing::ElementsAre("wss://a", "wss://b", "wss://c"));
  }
}

TEST_F(TunnelTest, F960TheLaneInUseDoesNotLeaveANearGatewayForAFarOne) {
  run(1s);
  gateways.states = {{"wss://a", State::kDown}, {"wss://c", State::kSilent}};
  ASSERT_EQ(run(900ms), "wss://b");
  gateways.states["wss://c"] = State::kWell;
  EXPECT_EQ(run(5s), "wss://b");
  EXPECT_EQ(tunnel.way_of(1)->url, "wss://c");
}

}  // namespace
}  // namespace tw::client
