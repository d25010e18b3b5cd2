#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "tests/client/player.h"

namespace tw::client::testing {
namespace {

using ::testing::HasSubstr;

std::string refusal(const std::string& ticket, const tw_transport* transport = nullptr) {
  const tw_client_options options{ticket.c_str(), transport};
  tw_error error{};
  tw_client_close(tw_client_open(&options, &error));
  return error.message;
}

TEST(Opening, NamesWhatIsWrong) {
  const FakeMesh mesh({});
  const std::string ticket = mesh.ticket();
  EXPECT_THAT(refusal(""), HasSubstr("empty"));
  EXPECT_THAT(refusal(ticket.substr(0, 100)), HasSubstr("cut short"));
  EXPECT_THAT(refusal('"' + ticket + '"'), HasSubstr("quotes"));
  EXPECT_THAT(refusal(mesh.ticket(kPingPlayer)), HasSubstr("ping ticket"));
  EXPECT_THAT(refusal(ticket_to_text({.player = kSpectatorPlayer, .relays = {{}}})),
              HasSubstr("a spectator's ticket"));
  const tw_transport mute{.interface_count = 1};
  EXPECT_THAT(refusal(ticket, &mute), HasSubstr("send"));
  EXPECT_EQ(tw_client_open(nullptr, nullptr), nullptr);
}

TEST(Opening, TakesATicketAsAFileHoldsIt) {
  const std::string text = "\xef\xbb\xbf" + FakeMesh({}).ticket() + "\r\n";
  const tw_client_options options{text.c_str()};
  tw_client* const client = tw_client_open(&options, nullptr);
  ASSERT_NE(client, nullptr);
  tw_match_info info;
  tw_client_info(client, &info);
  EXPECT_STREQ(info.match, "ab000000000000000000000000000000");
  EXPECT_EQ(std::tuple(info.team, info.tick_rate, info.view_bytes), std::tuple(1, 60, 100));
  tw_client_close(client);
}

TEST(Opening, ASeedRepeatsARunExactly) {
  const auto run = [] {
    FakeMesh mesh({});
    Player(mesh).run(1s);
    return mesh.sent_up;
  };
  EXPECT_EQ(run(), run());
}

TEST(Ping, ReportsEachSitesLeastRoundTrip) {
  FakeMesh mesh({.interfaces = {{.delay = 3ms, .jitter = 1ms, .loss_pct = 10}}});
  mesh.relays[2].up = false;
  std::pair context{&mesh, std::make_shared<Endpoint>()};
  const tw_transport transport{
      &context, 1,
      [](void* raw, std::uint32_t via, const tw_address* to, const std::uint8_t* data, std::uint32_t size) {
        auto& [to_mesh, endpoint] = *static_cast<decltype(context)*>(raw);
        to_mesh->send(endpoint, via, {std::to_array(to->ip), to->port}, {data, size});
      }};
  const std::string ticket = mesh.ticket(kPingPlayer);
  const tw_client_options options{ticket.c_str(), &transport};
  tw_ping* const ping = tw_ping_open(&options, nullptr);
  const auto now_ns = [&] { return mesh.now.time_since_epoch().count(); };
  context.second->take = [&](ByteView datagram) {
    tw_ping_receive(ping, now_ns(), datagram.data(), static_cast<std::uint32_t>(datagram.size()));
  };
  while (tw_ping_update(ping, now_ns()) != 0) mesh.run_until(mesh.now + 20ms);
  EXPECT_LE(mesh.now - mesh.setup.start, 2s);

  std::uint32_t count = 0;
  const tw_site_rtt* const sites = tw_ping_sites(ping, &count);
  ASSERT_EQ(count, 5U);
  EXPECT_STREQ(sites[4].site, "site4");
  EXPECT_NEAR(sites[0].rtt_us, 11'000, 1'000);
  EXPECT_NEAR(sites[4].rtt_us, 47'000, 1'000);
  EXPECT_EQ(sites[2].rtt_us, -1);
  tw_ping_close(ping);
}

/// A loopback socket that sends back one datagram.
class Mirror {
 public:
  explicit Mirror(const Address& loopback) : socket_(socket(AF_INET6, SOCK_DGRAM, 0)) {
    sockaddr_in6 bound{.sin6_family = AF_INET6};
    std::memcpy(&bound.sin6_addr, loopback.ip.data(), loopback.ip.size());
    socklen_t size = sizeof bound;
    if (bind(socket_, reinterpret_cast<sockaddr*>(&bound), size) != 0) return;
    getsockname(socket_, reinterpret_cast<sockaddr*>(&bound), &size);
    std::ranges::copy(loopback.ip, address.ip);
    address.port = ntohs(bound.sin6_port);
  }
  Mirror(const Mirror&) = delete;
  Mirror& operator=(const Mirror&) = delete;
  ~Mirror() { close(socket_); }

  void reflect() const {
    pollfd waiting{socket_, POLLIN};
    ASSERT_EQ(poll(&waiting, 1, 10'000), 1);
    std::array<std::uint8_t, 100> bytes{};
    sockaddr_in6 from{};
    socklen_t size = sizeof from;
    const ssize_t got =
        recvfrom(socket_, bytes.data(), bytes.size(), 0, reinterpret_cast<sockaddr*>(&from), &size);
    sendto(socket_, bytes.data(), got, 0, reinterpret_cast<sockaddr*>(&from), size);
  }

  tw_address address{};

 private:
  int socket_;
};

class Udp : public ::testing::TestWithParam<const char*> {};

TEST_P(Udp, CarriesDatagramsEvenAfterOneWasRefused) {
  const Address loopback = Address::parse(GetParam()).value();
  const Mirror mirror(loopback);
  if (mirror.address.port == 0) GTEST_SKIP() << "this machine cannot bind " << GetParam();
  tw_transport udp;
  ASSERT_TRUE(tw_udp_open(nullptr, 0, &udp, nullptr));
  const std::array<std::uint8_t, 3> sent{1, 2, 3};
  const tw_address closed = Mirror(loopback).address;
  udp.send(udp.context, 0, &closed, sent.data(), sent.size());
  udp.send(udp.context, 0, &mirror.address, sent.data(), sent.size());
  mirror.reflect();

  std::array<std::uint8_t, TW_DATAGRAM_BYTES_MAX> buffer{};
  std::int64_t waited_ns = -1;
  std::uint32_t size = 0;
  for (int tries = 0; tries < 10'000 && (size = udp.receive(udp.context, buffer.data(), &waited_ns)) == 0;
       ++tries) {
    usleep(1000);
  }
  EXPECT_THAT(std::span(buffer).first(size), ::testing::ElementsAreArray(sent));
  EXPECT_GE(waited_ns, 0);
  tw_udp_close(&udp);
}

INSTANTIATE_TEST_SUITE_P(BothStacks, Udp, ::testing::Values("127.0.0.1:0", "[::1]:0"),
                         [](const auto& test) { return test.index == 0 ? "v4" : "v6"; });

TEST(UdpDevices, AnUnknownOneIsNamed) {
  const char* const device = "nosuch0";
  tw_transport udp;
  tw_error error;
  ASSERT_FALSE(tw_udp_open(&device, 1, &udp, &error));
  EXPECT_THAT(error.message, HasSubstr("'nosuch0'"));
}

}  // namespace
}  // namespace tw::client::testing
