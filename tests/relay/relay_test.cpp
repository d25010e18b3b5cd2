// Whole relays inside the test's process, on loopback.
#include "relay/relay.h"

#include <gmock/gmock.h>

#include <atomic>
#include <random>

#include "game_host/build.h"
#include "games/skyline_brawl/brawl.h"
#include "net/clock.h"
#include "net/socket_port.h"
#include "store/directory.h"

namespace tw {
namespace {

using ::testing::HasSubstr;

constexpr Duration kPatience = 30s;

template <class Wanted>
Wanted ask_until(RelayProcess& relay, const Request& request, auto&& accept) {
  for (const Instant give_up = net::now() + kPatience; net::now() < give_up;
       net::sleep_until(net::now() + 10ms)) {
    const Reply reply = relay.ask(request);
    if (const Wanted* wanted = std::get_if<Wanted>(&reply); wanted != nullptr && accept(*wanted))
      return *wanted;
  }
  throw std::runtime_error("the relay never gave the reply that the test waits for");
}

template <class Wanted>
Wanted ask_until(RelayProcess& relay, const Request& request) {
  return ask_until<Wanted>(relay, request, [](const Wanted&) { return true; });
}

class Relays : public ::testing::Test {
 protected:
  static constexpr std::size_t kCount = 4;

  Relays() {
    mesh->secret = fresh_secret();
    // All of 127/8 is loopback, so addresses from our process id keep tests that run at once apart.
    const auto process = static_cast<unsigned>(getpid());
    for (std::uint8_t index = 0; index < kCount; ++index) {
      const Address address =
          Address::from_v4({127, static_cast<std::uint8_t>(128 + (process >> 16) % 127),
                            static_cast<std::uint8_t>(process >> 8), static_cast<std::uint8_t>(process)},
                           static_cast<std::uint16_t>(1100 + 10 * index));
      const std::string name(1, static_cast<char>('a' + index));
      mesh->sites.push_back({name});
      mesh->relays.push_back({static_cast<RelayId>(index + 1), name, index, 2, address, address});
    }
  }
  ~Relays() override {
    relays.clear();
    if (!HasFailure()) std::filesystem::remove_all(folder);
  }

  [[nodiscard]] RelayProcess::Settings settings(std::size_t index) const {
    const Relay& relay = mesh->relays[index];
    return {.self = relay.id, .bind = relay.address, .data = folder / relay.name};
  }

  RelayProcess& start(const RelayProcess::Settings& chosen) {
    return *relays.emplace_back(std::make_unique<RelayProcess>(chosen, mesh, games));
  }

  std::string refusal(const RelayProcess::Settings& chosen) {
    try {
      start(chosen);
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return "";
  }

  /// Starts every relay, and a match that the first leads.
  MatchId start_match() {
    for (std::size_t index = 0; index < kCount; ++index) start(settings(index));
    const request::Create create{.reference = "ours",
                                 .players = {{.rtt_ms = {{"a", 5}, {"b", 20}, {"c", 20}, {"d", 20}}}}};
    const auto created = ask_until<reply::Created>(*relays[1], create, [](const reply::Created& reply) {
      return reply.whole && reply.seats.front().relay == "a";
    });
    return created.match;
  }

  void expect_led_elsewhere_and_saved(const MatchId& match) {
    ask_until<reply::Live>(*relays[2], request::LookUp{match},
                           [](const reply::Live& live) { return live.seats.front().relay != "a"; });
    ask_until<reply::Saved>(*relays[2], request::End{match});
    EXPECT_EQ(ask_until<reply::Saved>(*relays[3], request::ReadResult{match}).result.reference, "ours");
  }

  std::filesystem::path folder =
      std::filesystem::temp_directory_path() / ("tidewater-" + to_hex(fresh_secret()));
  std::shared_ptr<Mesh> mesh = std::make_shared<Mesh>();
  GameList games{load_build(BRAWL_MODULE).game};
  std::vector<std::unique_ptr<RelayProcess>> relays;
};

TEST_F(Relays, ADrainHandsMatchesOverAndThenStops) {
  const MatchId match = start_match();
  EXPECT_FALSE(relays[0]->wait_for(0s));
  relays[0]->drain();
  ASSERT_TRUE(relays[0]->wait_for(kPatience));
  expect_led_elsewhere_and_saved(match);
}

TEST_F(Relays, AStopIsSurvivedAsACrashAndFreesThePortsAndTheDisk) {
  const MatchId match = start_match();
  relays[0]->stop();
  ASSERT_TRUE(relays[0]->wait_for(kPatience));
  expect_led_elsewhere_and_saved(match);
  EXPECT_EQ(ask_until<reply::Saved>(start(settings(0)), request::ReadResult{match}).result.match, match);
}

TEST_F(Relays, OneWhoseFolderHasBecomeAnothersWritesNothingThere) {
  const std::filesystem::path data = settings(0).data;
  RelayProcess& relay = start(settings(0));
  ask_until<reply::Status>(relay, request::Status{}, [&](const reply::Status&) {
    return std::filesystem::exists(data / "layout-written");
  });
  const std::filesystem::path remade = folder / "remade";
  std::filesystem::create_directory(remade);
  const Directory anothers(remade);
  ASSERT_TRUE(anothers.lock());
  ASSERT_EQ(::renameat2(AT_FDCWD, remade.c_str(), AT_FDCWD, data.c_str(), RENAME_EXCHANGE), 0);
  // It would go on with its own, under the other name.
  for (std::error_code refilled; std::filesystem::exists(remade);)
    std::filesystem::remove_all(remade, refilled);
  ask_until<reply::Status>(relay, request::Status{},
                           [](const reply::Status& status) { return !status.store_trouble.empty(); });
  ASSERT_EQ(relay.reload(mesh, games), std::nullopt);
  net::sleep_until(net::now() + 500ms);
  EXPECT_FALSE(std::filesystem::exists(data / "layout"));
}

TEST_F(Relays, EveryRequestIsAnsweredOnceEvenAcrossAStop) {
  RelayProcess& relay = start(settings(0));  // Alone, so it can answer no look-up soon.
  constexpr int kRequests = 6000;
  std::atomic<int> unavailable = 0;
  for (int count = 0; count < kRequests; ++count) {
    if (count == kRequests - 100) {
      EXPECT_TRUE(std::holds_alternative<reply::Status>(relay.ask(request::Status{})));
      relay.stop();
    }
    relay.ask(request::LookUp{}, [&](const Reply& reply) {
      unavailable += std::holds_alternative<reply::Unavailable>(reply) ? 1 : 0;
    });
  }
  ASSERT_TRUE(relay.wait_for(kPatience));
  EXPECT_EQ(unavailable, kRequests);
  EXPECT_EQ(relay.reload(mesh, games), "this relay has stopped");
}

TEST_F(Relays, JunkOnEveryPortIsCountedAndHarmless) {
  const MatchId match = start_match();
  const auto sender = net::open_socket_port({mesh->relays[0].address.ip, 0});
  std::mt19937 random(2);
  for (unsigned count = 0; count < 600; ++count) {
    const ByteSpan junk =
        sender->datagram(mesh->relays[0].address.plus_ports(count % 3), 1 + random() % 1400, kNever);
    std::ranges::generate(junk, [&] { return static_cast<std::uint8_t>(random()); });
  }
  sender->flush();
  ask_until<reply::Status>(*relays[0], request::Status{}, [](const reply::Status& status) {
    return status.counters.bad_datagrams > 0 && status.shards.at(0).counters.bad_datagrams > 0 &&
           status.shards.at(1).counters.bad_datagrams > 0;
  });
  ask_until<reply::Saved>(*relays[0], request::End{match});
}

TEST_F(Relays, AReloadIsTakenWholeOrNotAtAll) {
  RelayProcess& relay = start(settings(0));
  // A relay that it has never compared with might hold the only copies, and could not be left out.
  for (std::size_t index = 1; index < kCount; ++index) start(settings(index));
  ask_until<reply::Status>(relay, request::Status{},
                           [](const reply::Status& status) { return status.caught_up; });
  auto smaller = std::make_shared<Mesh>(*mesh);
  smaller->relays.pop_back();
  smaller->sites.pop_back();
  auto rethreaded = std::make_shared<Mesh>(*smaller);
  rethreaded->relays[0].threads = 3;

  EXPECT_NE(relay.reload(rethreaded, games), std::nullopt);
  EXPECT_EQ(std::get<reply::Status>(relay.ask(request::Status{})).peers.size(), kCount);
  EXPECT_EQ(relay.reload(smaller, games), std::nullopt);
  EXPECT_EQ(std::get<reply::Status>(relay.ask(request::Status{})).peers.size(), kCount - 1);
}

TEST_F(Relays, OneThatCannotStartSaysWhy) {
  const Address shard = mesh->relays[0].address.plus_ports(2);
  {
    const auto squatter = net::open_socket_port(shard);
    EXPECT_THAT(refusal(settings(0)), HasSubstr(shard.to_string()));
  }
  RelayProcess::Settings misplaced = settings(0);
  misplaced.cpus = {1022, 1023};
  EXPECT_THAT(refusal(misplaced), HasSubstr("cannot run on cpu 1022"));
  EXPECT_EQ(refusal(settings(0)), "");
}

TEST_F(Relays, OneThatIsRefusedXdpRunsOnSocketsAndSaysWhy) {
  RelayProcess::Settings chosen = settings(0);
  chosen.xdp_interface = "tw-absent";
  const RelayProcess::Io io = start(chosen).io();
  EXPECT_EQ(io.back_end, "sockets");
  EXPECT_EQ(io.refusal, "there is no network interface named tw-absent");
  EXPECT_EQ(io.shards.size(), 2U);
}

}  // namespace
}  // namespace tw
