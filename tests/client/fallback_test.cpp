#include "client/fallback.h"

#include <gmock/gmock.h>

#include <set>

#include "client/transport_of.h"
#include "protocol/up.h"
#include "tests/client/fake_gateways.h"

namespace tw::client {
namespace {

/// A relay behind a firewall. It welcomes every Hello that reaches it, and answers every test of size.
struct FirewalledRelay {
  static std::uint32_t interface_count() { return 1; }

  void send(std::uint32_t /*via*/, const Address& /*to*/, ByteView datagram) {
    if (datagram.size() > passes_bytes) return;
    const std::optional<Hello> hello = peek_hello(datagram);
    greetings += hello ? 1 : 0;
    if (hello && passes_one_in != 0 && greetings % passes_one_in == 0) {
      answers.push_back(write_welcome({hello->tag}, *hello, {}));
      if (!sealer) sealer.emplace(down_key({}, *hello, {hello->tag}));
    }
    if (!UpHeader::peek(datagram)) return;
    Bytes& filler = answers.emplace_back(datagram.size());
    filler[DownHeader::kBytes] = encode(down::Message{down::Filler{}}).front();
    DownHeader::seal(0, *sealer, filler);
  }

  std::optional<Socket::Arrival> receive(ByteSpan buffer) {
    if (answers.empty()) return std::nullopt;
    const Bytes answer = answers.back();
    answers.pop_back();
    return {{static_cast<std::uint32_t>(copy_bytes(answer, buffer.data()) - buffer.data())}};
  }

  int passes_one_in = 1;
  std::size_t passes_bytes = sizeof(Datagram);
  int greetings = 0;
  std::vector<Bytes> answers;
  std::optional<Sealer> sealer;
};

class FallbackTest : public ::testing::Test {
 protected:
  /// Returns what carried the last datagram. Frames never stop coming down by UDP.
  std::string run(Fallback& subject, Duration length, bool is_lost, Duration step = 10ms) {
    for (const Instant end = now + length; now < end; now += step) {
      gateways.carried_by = {"udp"};
      relay.answers.push_back({static_cast<std::uint8_t>(DatagramType::kDown)});
      subject.update(now, is_lost);
      for (Datagram buffer; subject.receive(buffer);) EXPECT_EQ(DatagramType{buffer[0]}, DatagramType::kDown);
      for (tw_event event; subject.poll(event);) complaints.emplace_back(event.no_way_in);
      subject.send(0, {}, Bytes{1});
    }
    return gateways.carried_by.back();
  }
  std::string run(Duration length, bool is_lost, Duration step = 10ms) {
    return run(fallback, length, is_lost, step);
  }

  FirewalledRelay relay;
  FakeGateways gateways;
  Fallback fallback{{.gateways = {{"wss://a"}, {"wss://b"}}},
                    transport_of(relay),
                    {},
                    gateways.dialer({Carrier::kWebSocket})};
  std::vector<std::string> complaints;
  Instant now;
};

TEST_F(FallbackTest, WhileUdpWorksItDialsNothingHoweverLostTheMatchIs) {
  run(10s, false);
  EXPECT_EQ(relay.greetings, 0);
  EXPECT_EQ(run(20s, true), "udp");
  EXPECT_EQ(gateways.dials, 0);
  EXPECT_THAT(complaints, ::testing::IsEmpty());
}

TEST_F(FallbackTest, ItTunnelsWhileTheWayUpIsBlockedAndReturnsOnlyToUdpThatWorksWell) {
  relay.passes_one_in = 0;
  EXPECT_EQ(run(400ms, true), "wss://a");
  EXPECT_EQ(run(60s, false), "wss://a");
  EXPECT_LT(relay.greetings, 80);
  gateways.states["wss://a"] = FakeGateways::State::kSilent;
  EXPECT_EQ(run(400ms, false), "wss://b");
  relay.passes_one_in = 10;
  EXPECT_EQ(run(60s, false), "wss://b");
  relay.passes_one_in = 1;
  EXPECT_EQ(run(2s, false), "udp");
  EXPECT_EQ(gateways.open, 0);
}

TEST_F(FallbackTest, WithNoWayInItSaysWhyOnceEachTime) {
  gateways.states = {{"wss://a", FakeGateways::State::kSilent}, {"wss://b", FakeGateways::State::kSilent}};
  for (int time = 0; time < 2; ++time) {
    relay.passes_one_in = 0;
    run(8s, true);
    EXPECT_THAT(
        std::exchange(complaints, {}),
        ::testing::ElementsAre(
            "no relay answers by UDP, and no gateway lets this client in; wss://a: it does not answer"));
    run(60s, true);
    relay.passes_one_in = 1;
    run(2s, true);
    EXPECT_THAT(complaints, ::testing::IsEmpty());
  }
}

TEST_F(FallbackTest, ItSaysSoWithinTenSecondsInASlowLoopToo) {
  gateways.states = {{"wss://a", FakeGateways::State::kSilent}, {"wss://b", FakeGateways::State::kSilent}};
  relay.passes_one_in = 0;
  run(10s, true, 500ms);
  EXPECT_THAT(complaints, ::testing::SizeIs(1));
  run(30s, true, 500ms);
  EXPECT_THAT(complaints, ::testing::SizeIs(1));
}

TEST_F(FallbackTest, ItTriesAnotherGatewayIfOneAnswersButTheMatchStaysLost) {
  relay.passes_one_in = 0;
  ASSERT_EQ(run(400ms, true), "wss://a");
  std::set<std::string> tried;
  for (int look = 0; look < 200; ++look) {
    run(100ms, true);
    gateways.carried_by.clear();
    for (std::uint32_t via = 0; via < fallback.interface_count(); ++via) fallback.send(via, {}, Bytes{1});
    tried.insert(gateways.carried_by.begin(), gateways.carried_by.end());
  }
  EXPECT_THAT(tried, ::testing::Contains("wss://b"));
}

TEST_F(FallbackTest, ItTunnelsIfUdpPassesLittleMoreThanAGreeting) {
  relay.passes_bytes = 100;
  const std::string carrier = run(20s, true);
  ASSERT_GT(relay.greetings, 0);
  EXPECT_NE(carrier, "udp");
  const int dials = gateways.dials;
  EXPECT_NE(run(60s, false), "udp");
  EXPECT_EQ(gateways.dials, dials);
  relay.passes_bytes = 548;
  EXPECT_EQ(run(3s, false), "udp");
}

TEST_F(FallbackTest, ItSaysSoIfUdpPassesLittleMoreThanAGreetingAndNoGatewayAnswers) {
  gateways.states = {{"wss://a", FakeGateways::State::kDown}, {"wss://b", FakeGateways::State::kDown}};
  relay.passes_bytes = 100;
  run(9s, true);
  EXPECT_THAT(complaints, ::testing::ElementsAre(::testing::StartsWith("only the smallest UDP datagrams")));
}

TEST_F(FallbackTest, F872ASpectatorTunnelsOrIsToldIfUdpPassesLittleMoreThanAGreeting) {
  Fallback spectator({.player = kSpectatorPlayer, .gateways = {{"wss://a"}}}, transport_of(relay), {},
                     gateways.dialer({Carrier::kWebSocket}));
  relay.passes_bytes = 200;
  spectator.take_starving(true);
  EXPECT_EQ(run(spectator, 2s, false), "wss://a");
  spectator.take_starving(false);
  EXPECT_EQ(run(spectator, 20s, false), "wss://a");
  EXPECT_GT(relay.greetings, 0);
}

TEST_F(FallbackTest, F872ASpectatorIsToldIfNoGatewayAnswersEither) {
  gateways.states = {{"wss://a", FakeGateways::State::kDown}};
  Fallback spectator({.player = kSpectatorPlayer, .gateways = {{"wss://a"}}}, transport_of(relay), {},
                     gateways.dialer({Carrier::kWebSocket}));
  spectator.take_starving(true);
  EXPECT_EQ(run(spectator, 9s, false), "udp");
  EXPECT_THAT(complaints, ::testing::ElementsAre(::testing::StartsWith("only the smallest UDP datagrams")));
}

TEST_F(FallbackTest, ASpectatorTunnelsIfUdpPassesNothing) {
  Fallback spectator({.player = kSpectatorPlayer, .gateways = {{"wss://a"}}}, transport_of(relay), {},
                     gateways.dialer({Carrier::kWebSocket}));
  relay.passes_bytes = 0;
  EXPECT_EQ(run(spectator, 20s, true), "wss://a");
}

}  // namespace
}  // namespace tw::client
