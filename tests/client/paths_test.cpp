#include <random>
#include <set>

#include "tests/client/player.h"

namespace tw::client::testing {
namespace {

const lab::Link kWired{.delay = 3ms, .jitter = 2ms};
const lab::Link kCellular{.delay = 20ms, .jitter = 15ms, .loss_pct = 0.5};
const lab::Link kBadWifi{
    .delay = 6ms, .jitter = 20ms, .loss_pct = 5, .loss_burst = 8, .stall_every = 3s, .stall = 400ms};

TEST(Failover, InputsFromTheOutageKeepTheirTick) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(2s);
  EXPECT_EQ(mesh.relays[1].inputs_heard + mesh.relays[2].inputs_heard, 0U);
  mesh.relays[0].up = false;
  player.run(190ms);
  mesh.promote(2, {2, 1});
  player.run(1s);
  EXPECT_EQ(player.share_on_tick(), 1);
  EXPECT_LE(player.longest_wait, 250ms);
  EXPECT_EQ(player.stats().via_relay, 3U);

  const std::uint64_t duplicated = player.stats().datagrams_duplicated;
  player.forget();
  player.run(3s);
  EXPECT_EQ(player.stats().datagrams_duplicated, duplicated);
  EXPECT_EQ(player.share_late(), 0);
}

TEST(Failover, AStandbyThatRestartedAndWasSeatedAgainCanTakeOver) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(1s);
  mesh.restart(1);
  mesh.reseat({0, 1, 2});
  player.run(200ms);
  mesh.relays[0].up = false;
  player.run(190ms);
  mesh.promote(1, {1, 2});
  player.run(1s);
  EXPECT_EQ(player.share_on_tick(), 1);
  EXPECT_LE(player.longest_wait, 250ms);
}

TEST(Failover, PlayersWhoAllAskedAtOnceDoNotComeBackTogether) {
  constexpr int kPlayers = 70;
  std::map<Duration, int> asked_after;
  for (int count = 0; count < kPlayers; ++count) {
    FakeMesh mesh({.start = Instant{1000s} + count * 1ms});  // Which seeds the client.
    Player player(mesh);
    player.run(1s);
    mesh.reseat({0, 1, 2});
    player.run(200ms);
    const std::uint64_t asked = mesh.relays[1].questions_heard;
    Duration waited{};
    for (; mesh.relays[1].questions_heard == asked && waited <= 5s; waited += 500ms) player.run(500ms);
    EXPECT_LE(waited, 5s);
    ++asked_after[waited];
  }
  for (const auto& [waited, players] : asked_after) EXPECT_LE(players, kPlayers / 3) << to_ms(waited);
}

TEST(Failover, ALongOutageCostsFewDatagramsAndEndsPromptly) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(1s);
  mesh.relays[0].up = false;
  player.run(5s);
  const std::uint64_t heard = mesh.relays[1].inputs_heard;
  player.run(10s);
  EXPECT_LE(mesh.relays[1].inputs_heard - heard, 50U);
  player.forget();
  mesh.promote(1, {1, 2});
  player.run(100ms);
  EXPECT_GE(player.verdicts.size(), kOpenInputsMax);
}

TEST(Failover, OverdueVerdictsGoToTheStandbysEvenWhileFramesArrive) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(2s);
  mesh.match.commits = false;
  player.run(100ms);
  for (const std::size_t standby : {1, 2}) {
    ASSERT_FALSE(mesh.relays[standby].kept.empty());
    const auto message = decode<up::Message>(mesh.relays[standby].kept.front().first);
    EXPECT_EQ(std::get<up::Inputs>(message.value()).skipped, 0);
  }
}

TEST(Failover, FollowsAHandoffToARelayThatHadNoSeat) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(2s);
  mesh.promote(3, {3, 1, 2});
  player.run(1s);
  EXPECT_EQ(player.stats().via_relay, 4U);
  EXPECT_EQ(player.share_on_tick(), 1);
}

TEST(Failover, FindsTheMatchWhenAllItsFirstSeatsAreGone) {
  FakeMesh mesh({});
  mesh.relays[0].up = mesh.relays[1].up = mesh.relays[2].up = false;
  mesh.promote(3, {3, 4});
  Player player(mesh);
  player.run(1s);
  EXPECT_FALSE(player.frames.empty());
  EXPECT_EQ(player.stats().via_relay, 4U);
}

/// A relay keeps only a few of a player's links, so each needless one can close one that is in use.
TEST(Failover, F1232ASearchMakesNoSecondLinkToASeatThatHasANewId) {
  FakeMesh mesh({.renamed = 1});
  Player player(mesh);
  player.run(2s);
  const std::size_t links = mesh.relays[1].sessions.size();
  ASSERT_TRUE(mesh.relays[4].sessions.empty());
  mesh.relays[0].up = false;
  player.run(1s);
  EXPECT_EQ(mesh.relays[4].sessions.size(), 1U);
  EXPECT_EQ(mesh.relays[1].sessions.size(), links);
  mesh.promote(1, {1, 2});
  player.run(1s);
  EXPECT_EQ(player.stats().via_relay, 2U);
}

TEST(Failover, F1233AnEntryRelayThatIsOfferedUnderANewIdGetsNoSecondLink) {
  FakeMesh mesh({.by_entries = true});
  Player player(mesh);
  player.run(2s);
  const std::size_t links = mesh.relays[0].sessions.size();
  const std::vector<TicketRelay> ways = std::get<Ticket>(ticket_from_text(FakeMesh({}).ticket())).relays;
  down::Route offer{.authority = kNoRelay};
  offer.seats = {{RelayId{7}, ways[0].address}, {ways[3].relay, ways[3].address}};
  mesh.garble = [&](Bytes& message) {
    if (std::holds_alternative<down::Route>(decode<down::Message>(message).value()))
      message = encode(down::Message{offer});
  };
  mesh.reseat({0, 1, 2});
  player.run(2s);
  EXPECT_EQ(mesh.relays[3].sessions.size(), 1U) << "the offer was taken";
  EXPECT_EQ(mesh.relays[0].sessions.size(), links);
}

TEST(Failover, DropsFramesOfAnOlderEpoch) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(1s);
  mesh.promote(0, {0, 1, 2});
  player.run(1s);
  mesh.match.epoch = Epoch{1};
  player.run(30ms);
  player.forget();
  player.run(1s);
  EXPECT_TRUE(player.frames.empty());
  EXPECT_TRUE(player.verdicts.empty());
}

TEST(Paths, PlaysThroughAStandbyWhileTheAuthorityIsCutOffAndThenReturns) {
  for (const auto& [hears, reaches] : {std::pair{false, false}, {true, false}, {false, true}}) {
    FakeMesh mesh({});
    Player player(mesh);
    player.run(2s);
    mesh.relays[0].hears_player = hears;
    mesh.relays[0].reaches_player = reaches;
    player.run(10s);
    EXPECT_NE(player.stats().via_relay, 1U);
    EXPECT_LE(player.longest_wait, 150ms);
    mesh.relays[0].hears_player = mesh.relays[0].reaches_player = true;
    player.run(2s);
    EXPECT_EQ(player.stats().via_relay, 1U);
    EXPECT_EQ(player.share_on_tick(), 1);
    EXPECT_LE(player.stats().path_changes, 3U);
  }
}

TEST(Paths, TakesADetourOnlyIfItIsClearlyShorter) {
  for (const auto& [direct, via_relay] : {std::pair{30ms, 4U}, {15ms, 1U}}) {
    FakeMesh mesh({.distances = {direct, 40ms, 40ms, 9ms, 40ms}});
    Player player(mesh);
    player.run(70s);
    EXPECT_EQ(player.stats().via_relay, via_relay);
    EXPECT_LE(player.stats().path_changes, 1U);
    EXPECT_EQ(player.share_on_tick(), 1);
  }
}

TEST(Paths, AStallDoesNotMakeALongerWayLookShorter) {
  // The standbys are near enough to be measured, but the way through them is longer.
  FakeMesh mesh({.interfaces = {{.delay = 3ms, .stall_every = 4s, .stall = 600ms}},
                 .distances = {20ms, 10ms, 10ms, 40ms, 40ms},
                 .trunk = 15ms});
  Player player(mesh);
  int indirect = 0;
  for (int look = 0; look < 1200; ++look, player.run(100ms))
    indirect += player.stats().via_relay != 1 ? 1 : 0;
  EXPECT_LE(indirect, 240);  // It tries other ways during the stalls, which are 15% of the time.
}

TEST(Paths, LeavesADetourWhenTheDirectWayRecovers) {
  FakeMesh mesh({.distances = {40ms, 40ms, 40ms, 9ms, 40ms}});
  Player player(mesh);
  player.run(3s);
  EXPECT_EQ(player.stats().via_relay, 4U);
  mesh.relays[0].distance = 5ms;
  player.run(4s);
  EXPECT_EQ(player.stats().via_relay, 1U);
}

TEST(Paths, AFarPlayerStaysOnItsOnlyGoodPath) {
  FakeMesh mesh({.distances = {130ms, 135ms, 135ms, 140ms, 140ms}});
  Player player(mesh);
  player.run(5s);
  EXPECT_EQ(player.stats().path_changes, 0U);
  EXPECT_EQ(player.stats().datagrams_duplicated, 0U);
  EXPECT_EQ(player.share_late(), 0);
}

TEST(Paths, PlayGoesOnFromANewAddress) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(2s);
  ++player.endpoint->address;
  player.run(2s);
  EXPECT_EQ(player.share_on_tick(), 1);
  EXPECT_LE(player.longest_wait, 70ms);
}

TEST(Paths, MovesToTheSecondInterfaceWhenTheFirstDies) {
  for (const std::uint8_t multipath : Bytes{TW_MULTIPATH_AUTO, TW_MULTIPATH_NEVER}) {
    FakeMesh mesh({.interfaces = {kWired, kCellular}});
    Player player(mesh, {.multipath = multipath});
    player.run(2s);
    mesh.interface_up[0] = false;
    player.run(30s);
    EXPECT_EQ(player.stats().via_interface, 1U);
    EXPECT_EQ(player.share_on_tick(), 1);
    mesh.interface_up[0] = true;
    player.run(60s);
    EXPECT_EQ(player.stats().via_interface, 0U);
  }
}

TEST(Paths, ASecondInterfaceRescuesABadFirst) {
  FakeMesh mesh({.interfaces = {kBadWifi, kCellular}});
  Player player(mesh);
  player.run(120s);
  EXPECT_GE(player.share_on_tick(), 0.995);
}

TEST(Paths, DuplicatesOnlyWhenAskedOrInTrouble) {
  const auto duplicated = [](std::uint8_t multipath, bool withdrawn) {
    FakeMesh mesh({.interfaces = {kWired, kCellular}});
    mesh.match.one_path = withdrawn;
    Player player(mesh, {.multipath = multipath});
    player.run(10s);
    return player.stats().datagrams_duplicated;
  };
  EXPECT_EQ(duplicated(TW_MULTIPATH_AUTO, false), 0U);
  EXPECT_GE(duplicated(TW_MULTIPATH_ALWAYS, false), 590U);
  EXPECT_LE(duplicated(TW_MULTIPATH_ALWAYS, true), 2U);
}

TEST(Paths, ASlowerFrameRateIsNotTrouble) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(2s);
  mesh.match.stride = 3;
  player.run(5s);
  mesh.match.stride = 1;
  player.run(5s);
  EXPECT_EQ(player.stats().datagrams_duplicated, 0U);
  EXPECT_EQ(player.stats().path_changes, 0U);
}

TEST(Links, NoKeyAndNumberRepeatAcrossARestartOrAReplayedWelcome) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(1s);
  mesh.restart(0);
  player.run(1s);
  for (const Bytes& datagram : std::vector(mesh.sent_down)) player.endpoint->take(datagram);
  player.run(1s);
  EXPECT_EQ(player.stats().via_relay, 1U);
  EXPECT_EQ(player.share_on_tick(), 1);

  // Here a handle names one pair of keys.
  std::set<std::pair<std::uint32_t, std::uint32_t>> used;
  for (const Bytes& datagram : mesh.sent_up) {
    const std::optional<UpHeader> header = UpHeader::peek(datagram);
    EXPECT_TRUE(!header || used.emplace(header->link, header->number).second);
  }
}

TEST(Links, DamagedDatagramsAreCountedAndDropped) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(1s);
  const std::vector<Bytes> samples{mesh.sent_down.front(), mesh.sent_down.back()};
  std::uint64_t damaged = player.stats().datagrams_dropped;
  for (const Bytes& sample : samples) {
    for (std::size_t at = 0; at < sample.size(); ++at, damaged += 2) {
      Bytes changed = sample;
      changed[at] ^= 0x41;
      player.endpoint->take(changed);
      player.endpoint->take(ByteView{sample}.first(at));
    }
  }
  player.endpoint->take(Bytes(9000, 0x13));
  player.run(1s);
  EXPECT_EQ(player.stats().datagrams_dropped, damaged + 1);
  EXPECT_EQ(player.stats().frames_missed, 0U);
}

TEST(Links, NonsenseFromAnAuthenticRelayNeverCrashesOrStallsTheGame) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    FakeMesh mesh({.seed = seed});
    std::mt19937_64 random(seed);
    mesh.garble = [&](Bytes& message) {
      while (random() % 3 == 0) message[random() % message.size()] = static_cast<std::uint8_t>(random());
    };
    mesh.match.announce(1, mesh.now);
    Player player(mesh, {}, Player::Trust::kNothing);
    tw_screen screen;
    for (int frame = 0; frame < 100; ++frame, player.run(20ms)) {
      if (tw_client_screen(player.client, player.clock_ns(), &screen) == 0) continue;
      ASSERT_TRUE(screen.fraction >= 0 && screen.fraction <= 1) << seed;
      ASSERT_NE(tw_client_predict(player.client, [](void*, const tw_input*) {}), nullptr);
    }
    EXPECT_LE(player.calls, 2000U) << seed;
  }
}

}  // namespace
}  // namespace tw::client::testing
