// A real gateway without TLS, between sockets that stand for clients and for a relay. tests/web has browsers.
#include "gateway/gateway.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/resource.h>

#include <deque>
#include <list>
#include <thread>

#include "gateway/requests.h"
#include "net/clock.h"
#include "net/descriptor.h"
#include "net/socket_address.h"
#include "net/socket_port.h"
#include "protocol/doubted_hello.h"
#include "protocol/tunnel.h"
#include "websocket/framer.h"

namespace tw::gateway {
namespace {

using testing::HasSubstr;

/// Only a failure waits this long.
constexpr int kPatienceMs = 30'000;

bool becomes_readable(int descriptor, int patience_ms = kPatienceMs) {
  pollfd watched{descriptor, POLLIN};
  return poll(&watched, 1, patience_ms) == 1;
}

bool comes_true(const auto& condition) {
  const Instant deadline = net::now() + std::chrono::milliseconds{kPatienceMs};
  for (; !condition(); std::this_thread::sleep_for(1ms)) {
    if (net::now() > deadline) return false;
  }
  return true;
}

Bytes datagram_of(DatagramType type, std::size_t size = 40, std::uint8_t filling = 0) {
  Bytes bytes(size, filling);
  bytes[0] = static_cast<std::uint8_t>(type);
  return bytes;
}

std::string upgrade_request(std::string_view further_fields = "") {
  return fmt::format(
      "GET /v1/tunnel HTTP/1.1\r\nHost: a\r\nupgrade: WebSocket\r\nConnection: keep-alive, Upgrade\r\n"
      "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n{}\r\n",
      further_fields);
}

class Caller {
 public:
  Caller(const Address& gateway, std::uint8_t host) : socket_(socket(AF_INET, SOCK_STREAM, 0)) {
    const auto from = net::SocketAddress::of(Address::from_v4({127, 0, 0, host}, 0));
    const auto to = net::SocketAddress::of(gateway);
    const int small = 4096;
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &small, sizeof small);
    net::checked(bind(socket_.get(), &from.any, from.size()), "bind");
    net::checked(connect(socket_.get(), &to.any, to.size()), "connect");
  }

  void write(ByteView bytes) { ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL); }

  std::string ask(std::string_view request) {
    write(bytes_of(request));
    std::string head;
    for (char next = 0; !head.ends_with("\r\n\r\n") && recv(socket_.get(), &next, 1, 0) == 1;) head += next;
    return head;
  }

  /// Why it was refused, or nothing.
  std::string open(std::string_view further_fields = "") {
    EXPECT_THAT(ask(upgrade_request(further_fields)), HasSubstr("s3pPLMBiTxaQ9kYGzzhZRbK+xOo="));
    const tunnel::Down first = decode<tunnel::Down>(receive().value()).value();
    return std::holds_alternative<tunnel::Offer>(first) ? "" : std::get<tunnel::Refusal>(first).why;
  }

  void send(const Address& to, ByteView datagram) {
    framer_.write(encode(tunnel::Up{tunnel::ToRelay{tunnel::destination_of(to), datagram}}));
    write(framer_.take_output());
  }

  /// Nothing if the gateway has closed, or is silent.
  std::optional<Bytes> receive(int patience_ms = kPatienceMs) {
    for (std::array<std::uint8_t, 4096> bytes{}; messages_.empty();) {
      if (!becomes_readable(socket_.get(), patience_ms)) return std::nullopt;
      const ssize_t size = recv(socket_.get(), bytes.data(), bytes.size(), 0);
      closed_ = size <= 0 || !framer_.read(ByteView{bytes}.first(size));
      got_close_frame = closed_ && size > 0;
      if (closed_) return std::nullopt;
    }
    Bytes message = std::move(messages_.front());
    messages_.pop_front();
    return message;
  }

  /// Sooner than any time-out would close it.
  bool is_closed() {
    while (receive(static_cast<int>(to_ms(tunnel::kOpeningMax)))) continue;
    return closed_;
  }

  bool got_close_frame = false;

 private:
  net::Descriptor socket_;
  std::deque<Bytes> messages_;
  websocket::Framer framer_{SIZE_MAX, Secret{}, [this](ByteView message) {
                              messages_.emplace_back(message.begin(), message.end());
                            }};
  bool closed_ = false;
};

class GatewayTest : public testing::Test {
 protected:
  GatewayTest() {
    const auto below = [](const net::Port& port) { return port.address().plus_ports(0xffff); };
    Mesh mesh{.sites = {{"paris"}}};
    mesh.relays = {{.id = RelayId{1}, .address = below(*relay), .gateway = "ws://a:1"},
                   {.id = RelayId{2}, .address = below(*private_relay), .is_private = true}};
    Lister lister(below(*relay));
    lister.follow(MeshView(std::make_shared<const Mesh>(mesh), RelayId{1}));
    gateway.emplace(Settings{address, 1, {.tunnels = 4, .pending = 3}},
                    Terms{.origins = {"https://play.example"}}, lister.listing());
    gateway->start();
  }

  /// The next datagram at the relay, and where it came from.
  std::pair<Bytes, Address> at_relay() {
    EXPECT_TRUE(becomes_readable(relay->descriptor()));
    const Received first = relay->receive().datagrams.front();
    return {{first.bytes.begin(), first.bytes.end()}, first.from};
  }

  void from_relay(const Address& to, ByteView datagram) {
    relay->send(to, datagram);
    relay->flush();
  }

  /// One round trip, which makes it a tunnel. Returns its address as the relay sees it.
  Address play(Caller& caller) {
    const Bytes up = datagram_of(DatagramType::kUp, kDatagramBytesMax, 7);
    const Bytes down = datagram_of(DatagramType::kDown, kDatagramBytesMax, 9);
    caller.send(relay->address(), up);
    const auto [arrived, from] = at_relay();
    EXPECT_EQ(arrived, up);
    from_relay(from, down);
    EXPECT_EQ(caller.receive(), encode(tunnel::Down{tunnel::FromRelay{down}}));
    return from;
  }

  /// As a spectator keeps its spare channel open.
  void keep_spare(Caller& caller) {
    caller.send(relay->address(), datagram_of(DatagramType::kHello));
    ASSERT_TRUE(becomes_readable(relay->descriptor(), static_cast<int>(to_ms(tunnel::kOpeningMax))));
    from_relay(at_relay().second, datagram_of(DatagramType::kWelcome));
    ASSERT_TRUE(caller.receive());
  }

  /// With room for 16 pending connections.
  void start_with_few_files() {
    rlimit usual{};
    getrlimit(RLIMIT_NOFILE, &usual);
    const rlimit few{128, usual.rlim_max};
    setrlimit(RLIMIT_NOFILE, &few);
    gateway.emplace(Settings{address}, Terms{}, Listing{});
    setrlimit(RLIMIT_NOFILE, &usual);
    gateway->start();
  }

  Caller& call(std::uint8_t host = 1) { return callers.emplace_back(address, host); }

  static Address own_loopback(std::uint16_t port) {
    const auto id = std::bit_cast<std::array<std::uint8_t, 4>>(getpid());
    return Address::from_v4({127, static_cast<std::uint8_t>(128 + id[2]), id[1], id[0]}, port);
  }

  const Address address = own_loopback(7443);
  std::unique_ptr<net::Port> relay = net::open_socket_port(own_loopback(0));
  std::unique_ptr<net::Port> private_relay = net::open_socket_port(own_loopback(0));
  std::optional<Gateway> gateway;
  std::list<Caller> callers;
};

TEST_F(GatewayTest, PassesOnlyPlayersDatagramsAndOnlyToAndFromPublicRelays) {
  Caller& caller = call();
  ASSERT_EQ(caller.open(), "");
  const std::unique_ptr<net::Port> stranger = net::open_socket_port(own_loopback(0));
  caller.send(stranger->address(), datagram_of(DatagramType::kHello));
  caller.send(private_relay->address(), datagram_of(DatagramType::kHello));
  caller.send(relay->address(), datagram_of(DatagramType::kTrunk));
  stranger->send(play(caller), datagram_of(DatagramType::kDown));
  stranger->flush();
  play(caller);
  caller.send(relay->address(), datagram_of(DatagramType::kUnlinked));
  EXPECT_EQ(at_relay().first, datagram_of(DatagramType::kUnlinked));
  EXPECT_FALSE(becomes_readable(stranger->descriptor(), 0));
  EXPECT_FALSE(becomes_readable(private_relay->descriptor(), 0));
}

TEST_F(GatewayTest, AnOriginThatIsNotListedIsToldSoAndReachesNoRelayUntilAReloadListsIt) {
  Caller& stranger = call();
  EXPECT_THAT(stranger.open("Origin: https://other.example\r\n"),
              HasSubstr("not list https://other.example"));
  stranger.send(relay->address(), datagram_of(DatagramType::kHello));
  Caller& page = call();
  EXPECT_EQ(page.open("Origin: https://play.example\r\n"), "");
  play(page);
  gateway->use({.origins = {"https://other.example"}});
  EXPECT_TRUE(
      comes_true([&] { return Caller(address, 1).open("Origin: https://other.example\r\n").empty(); }));
}

TEST_F(GatewayTest, F948AnOriginMayBeListedWithItsSchemesOwnPort) {
  gateway.emplace(Settings{address}, Terms{.origins = {"https://other.example:443"}}, Listing{});
  gateway->start();
  EXPECT_EQ(call().open("Origin: https://other.example\r\n"), "");
  EXPECT_NE(call().open("Origin: http://other.example\r\n"), "");
}

TEST_F(GatewayTest, SilentConnectionsCrowdOutOnlyEachOther) {
  Caller& player = call();
  ASSERT_EQ(player.open(), "");
  play(player);
  for (int count = 0; count < 200; ++count) call(2);
  ASSERT_TRUE(comes_true([&] { return gateway->figures().refused >= 197; }));
  EXPECT_EQ(gateway->figures().pending, 3);
  play(player);
  Caller& newcomer = call(3);
  ASSERT_EQ(newcomer.open(), "");
  play(newcomer);
}

TEST_F(GatewayTest, F1180SpareChannelsWaitInTheRoomThatTunnelsLeave) {
  for (std::uint8_t host = 1; host <= 4; ++host) {
    ASSERT_EQ(call(host).open(), "");
    ASSERT_NO_FATAL_FAILURE(keep_spare(callers.back()));
  }
  for (std::uint8_t host = 10; host < 20; ++host) ASSERT_EQ(call(host).open(), "");
  ASSERT_TRUE(comes_true([&] { return gateway->figures().refused >= 7; }));
  ASSERT_EQ(gateway->figures().refused, 7);
  std::for_each_n(callers.begin(), 4, [&](Caller& spare) { play(spare); });
}

TEST_F(GatewayTest, F1180ReplayedHellosKeepNoPlayerOutAndFillOnlyThatRoom) {
  for (std::uint8_t host = 10; host < 30; ++host) {
    ASSERT_EQ(call(host).open(), "");
    ASSERT_NO_FATAL_FAILURE(keep_spare(callers.back()));
  }
  for (std::uint8_t host = 1; host <= 4; ++host) {
    ASSERT_EQ(call(host).open(), "");
    play(callers.back());
  }
  ASSERT_TRUE(comes_true([&] { return gateway->figures().tunnels == 4; }));
  EXPECT_LE(gateway->figures().pending, 3);
}

TEST_F(GatewayTest, OneAddressGetsNoMoreTunnelsThanItLeavesAndTheRestAreToldThatItIsFull) {
  for (const auto& [host, share] : {std::pair<std::uint8_t, int>{1, 2}, {2, 1}, {3, 1}, {4, 0}}) {
    for (int count = 0; count < share; ++count) {
      ASSERT_EQ(call(host).open(), "");
      play(callers.back());
    }
    EXPECT_EQ(Caller(address, host).open(), "the gateway is full");
  }
  callers.clear();
  ASSERT_TRUE(comes_true([&] { return Caller(address, 1).open().empty(); }));
}

TEST_F(GatewayTest, FramesForAClientThatDoesNotReadAreSkippedAndNotQueued) {
  Caller& caller = call();
  ASSERT_EQ(caller.open(), "");
  const Address seen_as = play(caller);
  for (int frame = 0; frame < 60; ++frame) {
    from_relay(seen_as, datagram_of(DatagramType::kDown, 1000));
    // Its answer shows that the gateway has had a turn.
    caller.send(relay->address(), datagram_of(DatagramType::kUp));
    at_relay();
    std::this_thread::sleep_for(10ms);
  }
  int stale = 0;
  while (caller.receive(1000)) ++stale;
  EXPECT_LT(stale, 15) << "more than its own socket holds";
  EXPECT_TRUE(comes_true([&] { return gateway->figures().skipped_datagrams == 60U - stale; }));
  play(caller);
}

TEST_F(GatewayTest, AClientThatSendsTooMuchOrTooFastIsClosed) {
  ASSERT_EQ(call().open(), "");
  callers.back().send({}, Bytes(kDatagramBytesMax + 1));
  EXPECT_TRUE(callers.back().is_closed());
  ASSERT_EQ(call().open(), "");
  for (int count = 0; count < 10'000; ++count) callers.back().send({}, Bytes(1));
  EXPECT_TRUE(callers.back().is_closed());
}

TEST_F(GatewayTest, AnyOtherRequestIsAnsweredAndClosed) {
  for (const std::string& request :
       {std::string("GET / HTTP/1.1\r\n\r\n"), std::string("\x16\x03\x01"),
        "GET /v1/tunnel HTTP/1.1\r\nCookie: " + std::string(kRequestBytesMax, 'a')}) {
    EXPECT_THAT(call().ask(request), HasSubstr("426 Upgrade Required"));
    EXPECT_TRUE(callers.back().is_closed());
  }
}

TEST(Requests, EveryBeginningOfAGoodOneIsIncomplete) {
  using namespace std::string_literals;
  // A frame of an unknown type, and then HEADERS: CONNECT, a scheme, a host, a path, an origin and a
  // protocol.
  const std::string connect =
      "\x21\x01x\x01\x40\x2f\0\0\xcf\xd7\x50\x01g\x51\x0a/v1/tunnel\x5f\x4b\x01o\x27\x02:protocol\x0cwebtransport"s;
  for (const auto& [read, text] :
       {std::pair{&read_upgrade, upgrade_request("Origin: o\r\n")}, {&read_connect, connect}}) {
    for (std::size_t size = 0; size < text.size(); ++size)
      EXPECT_EQ(read(bytes_of(text).first(size)).kind, Request::Kind::kIncomplete) << size;
    EXPECT_EQ(read(bytes_of(text)).kind, Request::Kind::kTunnel);
    EXPECT_EQ(read(bytes_of(text)).origin, "o");
  }
}

TEST(Requests, F944AnUpgradeIsHeldToRfc6455) {
  for (const auto& [old, changed, is_right] :
       {std::tuple<std::string, std::string, bool>{"HTTP/1.1", "HTTP/1.0", false},
        {"Host: a\r\n", "", false},
        {"keep-alive, Upgrade", "keep-alive", false},
        {"dGhlIHNh", "", false},
        {"dGhl", "d hl", false},
        {"WebSocket\r\n", "websockets\r\n", false},
        {"/v1", "https://a:1/v1", true},
        {": 13", ": 13 \t", true},
        {"WebSocket\r\n", "websocket , h2c\r\n", true},
        {"keep-alive, Upgrade", "Upgrade\r\nConnection: keep-alive", true}}) {
    std::string text = upgrade_request();
    text.replace(text.find(old), old.size(), changed);
    EXPECT_EQ(read_upgrade(bytes_of(text)).kind, is_right ? Request::Kind::kTunnel : Request::Kind::kOther)
        << text;
  }
}

TEST_F(GatewayTest, F944SaysThatItCloses) {
  ASSERT_EQ(call().open(), "");
  gateway.reset();
  EXPECT_TRUE(callers.back().is_closed() && callers.back().got_close_frame);
}

TEST_F(GatewayTest, F942PendingConnectionsTakeAQuarterOfTheOpenFilesAtMost) {
  start_with_few_files();
  Caller& slow = call(3);
  for (int count = 0; count < 60; ++count) call(2);
  ASSERT_EQ(call(4).open(), "");
  EXPECT_EQ(slow.open(), "") << "the address with the most makes way";
  ASSERT_TRUE(comes_true([&] { return gateway->figures().pending >= 16; }));
  EXPECT_EQ(gateway->figures().pending, 16);
}

TEST_F(GatewayTest, F942AFewPlayersOfOneAddressDoNotMakeWayForOlderStrangers) {
  start_with_few_files();
  for (std::uint8_t host = 10; host < 24; ++host) call(host);
  ASSERT_TRUE(comes_true([&] { return gateway->figures().pending == 14; }));
  Caller& first = call(2);
  call(2);
  ASSERT_TRUE(comes_true([&] { return gateway->figures().pending == 16; }));
  ASSERT_EQ(call(4).open(), "");
  EXPECT_EQ(first.open(), "");
}

TEST_F(GatewayTest, F943MarksTheHellosOnlyOfAnAddressThatSendsMany) {
  const Bytes hello = write_hello({}, {});
  const auto passes_unmarked = [&](Caller& caller) {
    caller.send(relay->address(), hello);
    const Bytes arrived = at_relay().first;
    EXPECT_THAT(arrived, testing::AnyOf(hello, doubted(hello)));
    return arrived == hello;
  };
  Caller& forger = call(2);
  ASSERT_EQ(forger.open(), "");
  EXPECT_TRUE(passes_unmarked(forger));
  EXPECT_TRUE(comes_true([&] { return !passes_unmarked(forger); }));
  // Addresses share an allowance by a chance of one in a thousand.
  int unmarked = 0;
  for (std::uint8_t host = 3; host < 9; ++host) {
    ASSERT_EQ(call(host).open(), "");
    unmarked += passes_unmarked(callers.back()) ? 1 : 0;
  }
  EXPECT_GE(unmarked, 3);
}

}  // namespace
}  // namespace tw::gateway
