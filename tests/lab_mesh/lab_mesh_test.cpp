#include <gmock/gmock.h>
#include <poll.h>

#include <csignal>
#include <set>

#include "lab/mesh/local_mesh.h"
#include "lab/mesh/trunk_proxy.h"
#include "net/clock.h"
#include "net/socket_port.h"
#include "tests/base/scratch.h"

namespace tw::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(PortClaims, NeverOverlapThoughNothingListens) {
  std::array<PortClaims, 2> labs;
  std::set<int> ports;
  for (int claim = 0; claim < 100; ++claim) {
    const std::uint16_t first = labs[claim % 2].udp(4);
    for (int port = first; port < first + 4; ++port) EXPECT_TRUE(ports.insert(port).second);
    EXPECT_TRUE(ports.insert(labs[claim % 2].tcp()).second);
  }
}

TEST(Child, SaysHowItEnded) {
  Child sleeper({"/bin/sleep", "100"}, "/dev/null");
  EXPECT_EQ(sleeper.ending(), std::nullopt);
  EXPECT_GT(sleeper.peak_rss_mib(), 0);
  sleeper.signal(SIGSTOP);
  sleeper.kill();
  EXPECT_EQ(sleeper.ending(), "was killed by signal 9");
  EXPECT_THROW(Child({"/no/such/program"}, "/dev/null"), std::system_error);
}

/// A shell with a child of its own, which writes `told` as soon as the shell has gone.
class FamilyTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return contents(dir.path / "log").ends_with('\n'); }));
    watcher = "/proc/" + std::to_string(std::stoi(contents(dir.path / "log"))) + "/stat";
  }

  [[nodiscard]] bool watcher_is(std::string_view state) const {
    return contents(watcher).find(state) != std::string::npos;
  }
  [[nodiscard]] bool told() const {
    EXPECT_TRUE(eventually([&] { return contents(watcher).empty() || watcher_is(") Z "); }));
    return contents(dir.path / "log").ends_with("told\n");
  }

  const ScratchFolder dir;
  Child shell{{"/bin/bash", "-c", "exec 3> >(echo $BASHPID; read; echo told); exec sleep 100"},
              dir.path / "log"};
  std::string watcher;
};

TEST_F(FamilyTest, AKillLeavesNobodyToTell) {
  shell.signal_all(SIGSTOP);
  EXPECT_TRUE(eventually([&] { return watcher_is(") T "); }));
  shell.signal_all(SIGCONT);
  shell.kill();
  EXPECT_FALSE(told());
}

TEST_F(FamilyTest, ACrashLeavesTheWatcher) {
  shell.signal(SIGKILL);
  EXPECT_TRUE(told());
}

TEST(IntervalLog, MergesWhatSeveralThreadsNote) {
  IntervalLog log;
  for (const auto& [from, until] : {std::pair{4s, 5s}, {6s, 7s}, {3s, 8s}, {1s, 2s}})
    log.note({Instant{from}, Instant{until}});
  ASSERT_EQ(log.all().size(), 2U);
  EXPECT_EQ(log.all()[1].length(), 5s);
  EXPECT_TRUE(any_contains(log.all(), Instant{1s}));
  EXPECT_FALSE(any_contains(log.all(), Instant{2s}));
}

TEST(RelayLine, DropsWhatItsBufferCannotHoldAndSaysWhen) {
  constexpr Instant kNow{10s};
  RelayLine line;
  line.set({8e6, 50ms}, true);
  for (int packet = 1; packet <= 50; ++packet) ASSERT_EQ(line.pass(kNow, 972), kNow + packet * 1ms);
  EXPECT_EQ(line.pass(kNow, 972), std::nullopt);
  EXPECT_EQ(line.figures().bytes, 50'000U);
  EXPECT_EQ(line.figures().dropped, 1U);
  EXPECT_TRUE(any_contains(line.full_times(), kNow + 49ms));
  EXPECT_FALSE(any_contains(line.full_times(), kNow + 200ms));
}

TEST(RelayLine, AllowsSoManyDatagramsBothWaysTogetherAndQueuesOrDropsTheRest) {
  for (const Duration buffer : {0ms, 50ms}) {
    std::array<RelayLine, 2> ways;
    ways[1].share_allowance(ways[0]);
    for (RelayLine& way : ways) way.set({.buffer = buffer, .datagrams_s = 10'000}, true);
    int passed = 0;
    Duration longest{};
    for (std::size_t packet = 0; packet < 20'000; ++packet) {
      const Instant now{10s + static_cast<int>(packet) * 50us};
      const std::optional<Instant> left = ways[packet % 3 % 2].pass(now, 1 + packet % 1200);
      passed += left ? 1 : 0;
      longest = std::max(longest, left.value_or(now) - now);
    }
    EXPECT_NEAR(passed, 10'100 + 10'000 * to_seconds(buffer), 2);
    EXPECT_EQ(longest, buffer);
  }
}

TEST(PeerCount, IsTheMostOfOneThreadInOneSecondOverAllWhoCount) {
  PeerCount count;
  PeerCount other;
  for (const std::uint32_t to : {2, 3, 2, 3}) count.note(1, to, Instant{5100ms});
  for (const std::uint32_t to : {4, 5}) count.note(1, to, Instant{6100ms});
  count.note(2, 1, Instant{6100ms});
  EXPECT_EQ(count.most(), 2U);
  other.note(1, 9, Instant{6900ms});
  EXPECT_EQ((count += other).most(), 3U);
}

/// Plain sockets stand in for the relays.
class ProxyTest : public testing::Test {
 protected:
  static constexpr RelayNumber kLondon = 0;
  static constexpr RelayNumber kNewYork = 1;

  ProxyTest() {
    for (const RelayEntry& relay : mesh.file().relays)
      ports.push_back(net::open_socket_port(relay.bind.plus_ports(1)));
  }

  void send(RelayNumber from, RelayNumber to, std::string_view text) {
    ports[from]->send(mesh.file().relays[to].trunk_address.plus_ports(1), bytes_of(text));
    ports[from]->flush();
  }

  std::vector<std::string> await(RelayNumber relay, std::size_t count) {
    std::vector<std::string> texts;
    pollfd readable{.fd = ports[relay]->descriptor(), .events = POLLIN};
    while (texts.size() < count && poll(&readable, 1, 10'000) > 0) {
      ports[relay]->receive_turn(
          [&](const net::Datagram& datagram) { texts.emplace_back(text_of(datagram.bytes)); });
    }
    return texts;
  }

  const Scenario scenario = parse_scenario(R"(seed = 1
duration_s = 10
mesh = { sites = ["london", "new-york"], backbone = { delay_ms = 20 } }
matches.concurrent = 1
players = [{}]
faults = [
  { at_s = 1, kind = "cut", target = "london", peer = "new-york", one_way = true },
  { at_s = 2, kind = "degrade", target = "london", peer = "new-york", link = { duplicate_pct = 100 } },
  { at_s = 3, kind = "throttle", target = "london", mbit_s = 0.08 },
])",
                                           "s.toml", Geography::modelled());
  const ScratchFolder dir;
  LocalMesh mesh{scenario, {}, dir.path};
  Weather weather{scenario};
  std::vector<std::unique_ptr<net::Port>> ports;
};

TEST_F(ProxyTest, DelaysByTheDistanceAndTheBackbone) {
  const TrunkProxy proxy(scenario, mesh.file(), weather);
  const Instant sent = net::now();
  send(kLondon, kNewYork, "hello");
  EXPECT_THAT(await(kNewYork, 1), ElementsAre("hello"));
  EXPECT_GE(net::now() - sent,
            scenario.geography.round_trip(scenario.sites[0], scenario.sites[1]) / 2 + 19ms);
}

TEST_F(ProxyTest, AOneWayCutLosesOneDirectionUntilItIsUndone) {
  weather.set({{&scenario.faults.at(0), {kLondon}, {kNewYork}}}, true);
  TrunkProxy proxy(scenario, mesh.file(), weather);
  send(kLondon, kNewYork, "lost");
  send(kNewYork, kLondon, "back");
  EXPECT_THAT(await(kLondon, 1), ElementsAre("back"));
  weather.set({}, true);
  send(kNewYork, kLondon, "sync");  // Once it has crossed, the proxy has seen the change.
  await(kLondon, 1);
  send(kLondon, kNewYork, "found");
  EXPECT_THAT(await(kNewYork, 1), ElementsAre("found"));
  EXPECT_EQ(proxy.stop().bytes, 17U);
}

TEST_F(ProxyTest, ADegradedTrunkCrossesTheFurtherLinkBothWays) {
  weather.set({{&scenario.faults.at(1), {kLondon}, {kNewYork}}}, false);
  const TrunkProxy proxy(scenario, mesh.file(), weather);
  send(kNewYork, kLondon, "twice");
  EXPECT_THAT(await(kLondon, 2), ElementsAre("twice", "twice"));
}

TEST_F(ProxyTest, AThrottledRelaysLineTakesItsTimeEachWay) {
  weather.set({{&scenario.faults.at(2), {kLondon}}}, true);
  const TrunkProxy proxy(scenario, mesh.file(), weather);
  for (const RelayNumber from : {kLondon, kNewYork}) {
    const Instant sent = net::now();
    send(from, 1 - from, std::string(972, 'x'));
    EXPECT_EQ(await(1 - from, 1).size(), 1U);
    EXPECT_GE(net::now() - sent, 119ms);
  }
  EXPECT_EQ(weather.line_from(kLondon).figures().bytes, 1000U);
  EXPECT_EQ(weather.line_to(kLondon).figures().bytes, 1000U);
  EXPECT_FALSE(weather.line_to(kNewYork).limits());
}

TEST_F(ProxyTest, TwoLabsCannotShareAFolder) {
  EXPECT_THAT([&] { LocalMesh(scenario, {}, dir.path); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("another lab")));
}

}  // namespace
}  // namespace tw::lab
