// WebTransport clients that move, repeat themselves and leave things out.
#include <gmock/gmock.h>

#include "tests/base/dice.h"
#include "tests/gateway/quic_server.h"
#include "tests/gateway/self_signed.h"

namespace tw::gateway {
namespace {

constexpr std::uint64_t kTlsAlertCodes = 0x100;

class Quic : public testing::Test {
 protected:
  void connect(QuicClient::Options options = {}) {
    client.emplace(std::move(options));
    talk();
  }

  void open_session(QuicClient::Options options = {}) {
    connect(std::move(options));
    send(connect_frame());
    ASSERT_TRUE(plays());
  }

  void send(Bytes frames) {
    server->receive({client->seal(QuicClient::kApplication, std::move(frames)), at});
  }

  /// One round trip. Only what is sent to the client's present address reaches it.
  void exchange() {
    for (const QuicServer::Packet& packet : std::exchange(server->sent, {})) {
      if (packet.peer == at && packet.peer.local == at.local) client->receive(packet.bytes);
    }
    for (const auto level : {QuicClient::kInitial, QuicClient::kHandshake, QuicClient::kApplication}) {
      if (Bytes due = client->take_due(level); !due.empty()) server->receive({client->seal(level, due), at});
    }
  }

  void talk(int round_trips = 10) {
    for (int count = 0; count < round_trips; ++count) {
      exchange();
      server->pass(10ms);
    }
  }

  /// Whether a datagram of the greatest size comes back from the relay, in a few tries.
  bool plays(int tries = 3) {
    client->datagrams.clear();
    for (int count = 0; count < tries; ++count) {
      send(server->frame_for_relay(kDatagramBytesMax));
      talk();
      if (!client->datagrams.empty() && client->datagrams.back().size() > kDatagramBytesMax) return true;
    }
    return false;
  }

  std::optional<QuicServer> server{self_signed()};
  std::optional<QuicClient> client;
  Address at = Address::from_v4({192, 0, 2, 1}, 5000);
};

TEST_F(Quic, F700AClientThatReturnsToAnAddressPlaysOn) {
  for (const std::size_t id_bytes : {0, 8}) {
    for (int round_trips = 0; round_trips < 4; ++round_trips) {
      open_session({.id_bytes = id_bytes});
      ++at.port;
      send(message_frame(tunnel::Probe{}));
      server->pass(50ms);
      for (int count = 0; count < round_trips; ++count) {
        exchange();
        server->pass(50ms);
      }
      --at.port;
      EXPECT_TRUE(plays()) << id_bytes << " " << round_trips;
    }
  }
}

TEST_F(Quic, F740AHelloWithoutTransportParametersIsToldSo) {
  connect({.parameters = {}});
  EXPECT_EQ(client->close_code, kTlsAlertCodes + GNUTLS_A_MISSING_EXTENSION);
  EXPECT_EQ(server->connections(), 0);
}

TEST_F(Quic, F740AClientThatMigratesAfterARebindingPlaysOn) {
  open_session();
  send(client->new_id_frame(1, 0));
  ++at.port;
  ASSERT_TRUE(plays());
  ++at.port;
  client->destination = client->servers_ids.at(1);
  // It answers challenges, but acknowledges nothing for a while.
  for (int count = 0; count < 40; ++count) {
    send(server->frame_for_relay(kDatagramBytesMax));
    server->pass(100ms);
    for (const QuicServer::Packet& packet : std::exchange(server->sent, {})) client->receive(packet.bytes);
    client->spaces[QuicClient::kApplication].owes_ack = false;
    exchange();
  }
  client->spaces[QuicClient::kApplication].owes_ack = true;
  EXPECT_TRUE(plays());
}

TEST_F(Quic, F740AClientThatReplacesItsIdAndRepeatsItselfPlaysOnUnderTheLastId) {
  open_session();
  for (const std::uint64_t number : {2, 1, 1, 2}) send(client->new_id_frame(number, number));
  EXPECT_TRUE(plays());
  EXPECT_EQ(client->addressed_as, client->own_id(2));
}

TEST_F(Quic, F740NoFrameHidesBehindOneOfAnUnknownType) {
  open_session();
  const Bytes taken_for_a_stream =
      with_data({QuicFrame::kUndefined | QuicFrame::kStream | QuicFrame::kHasLength, 2}, {});
  send(joined({taken_for_a_stream, client->new_id_frame(2, 2), client->new_id_frame(1, 1),
               client->new_id_frame(1, 1)}));
  talk();
  constexpr std::uint64_t kFrameEncodingError = 7;
  EXPECT_EQ(client->close_code, kFrameEncodingError);
}

TEST_F(Quic, AnAddressThatHasNotAnsweredGetsNoMoreThanThriceWhatCameFromIt) {
  open_session();
  ++at.ip.back();
  const Bytes forged = client->seal(QuicClient::kApplication, varints({QuicFrame::kPing}));
  server->receive({forged, at});
  for (int count = 0; count < 100; ++count) server->pass(100ms);
  std::size_t bytes = 0;
  for (const QuicServer::Packet& packet : server->sent) bytes += packet.peer == at ? packet.bytes.size() : 0;
  EXPECT_GT(bytes, 0);
  EXPECT_LE(bytes, 3 * forged.size());
}

TEST_F(Quic, AClientPlaysOnAfterAnyMovesAndLosses) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Dice dice(seed);
    open_session({.id_bytes = seed % 2 * 8});
    if (seed % 2 == 1) send(client->new_id_frame(1, 0));
    for (int step = 0; step < 30; ++step) {
      if (dice.chance(30)) at.port = dice.below<std::uint16_t>(3);
      if (dice.chance(10)) at.ip.back() = dice.below<std::uint8_t>(2);
      if (dice.chance(5)) at.local = dice.below<std::uint8_t>(2);
      if (dice.chance(10)) client->destination = client->servers_ids.at(1);
      if (dice.chance(20)) server->sent.clear();
      send(server->frame_for_relay(1 + dice.below(kDatagramBytesMax)));
      talk(dice.below<int>(4));
    }
    ASSERT_TRUE(plays(10)) << "seed " << seed;
    server->stop();
    server->sent.clear();
  }
}

TEST_F(Quic, AClientOfAnotherProtocolIsToldSo) {
  connect({.protocol = "doq"});
  EXPECT_EQ(client->close_code, kTlsAlertCodes + GNUTLS_A_NO_APPLICATION_PROTOCOL);
}

}  // namespace
}  // namespace tw::gateway
