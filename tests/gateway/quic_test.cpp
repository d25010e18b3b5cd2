// WebTransport clients that move, repeat themselves and leave things out.
#include <gmock/gmock.h>

#include "gateway/tls.h"
#include "tests/base/dice.h"
#include "tests/base/scratch.h"
#include "tests/gateway/quic_fixture.h"

namespace tw::gateway {
namespace {

constexpr std::uint64_t kTlsAlertCodes = 0x100;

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

TEST_F(Quic, F800ALatePacketMayAcknowledgeTheAnswerToALaterOne) {
  open_session();
  QuicClient::Space& space = client->spaces[QuicClient::kApplication];
  for (int keys = 0; keys < 8; ++keys) {
    const std::uint32_t skipped = space.next_number++;
    send(server->frame_for_relay(40));
    for (const QuicServer::Packet& packet : std::exchange(server->sent, {})) client->receive(packet.bytes);
    space.next_number = skipped;
    send(joined({client->take_due(QuicClient::kApplication), server->frame_for_relay(50)}));
    space.next_number = skipped + 2;
    talk();
    EXPECT_EQ(client->datagrams.back().size(), 2 + 50) << "a late packet's datagram still counts";
    client->update_keys();
    ASSERT_TRUE(plays());
    talk(30);
  }
}

TEST_F(Quic, F800ALatePacketMayFollowOneThatIsDiscardedAfterItsAcknowledgement) {
  client.emplace(QuicClient::Options{});
  QuicClient::Space& space = client->spaces[QuicClient::kInitial];
  exchange();
  const std::uint32_t skipped = space.next_number++;
  exchange();
  server->receive(
      {client->seal(QuicClient::kInitial, varints({QuicFrame::kAck, 0, 0, 0, 0, QuicFrame::kUndefined})),
       at});
  space.next_number = skipped;
  server->receive({client->seal(QuicClient::kInitial, varints({QuicFrame::kPing})), at});
  space.next_number = skipped + 3;
  talk();
  EXPECT_TRUE(client->is_established);
}

TEST_F(Quic, AnAddressThatHasNotAnsweredGetsNoMoreThanThriceWhatCameFromIt) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    Dice dice(seed);
    open_session({.id_bytes = 0});
    ++at.port;
    std::size_t came = 0;
    for (std::size_t packets = 1 + dice.below(3); packets > 0; --packets) {
      const Bytes packet =
          client->seal(QuicClient::kApplication, Bytes(1 + dice.below(40), QuicFrame::kPing));
      came += packet.size();
      server->receive({packet, at});
      for (int count = 0; count < 20; ++count) server->pass(40ms);
    }
    server->stop();
    std::size_t went = 0;
    for (const QuicServer::Packet& packet : std::exchange(server->sent, {}))
      went += packet.peer == at ? packet.bytes.size() : 0;
    EXPECT_GT(went, 0);
    ASSERT_LE(went, 3 * came) << "seed " << seed;
  }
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

TEST_F(Quic, F731ALargeCertificateIsServed) {
  server.emplace(from_pem(to_pem(self_signed(40'000))));
  open_session();
}

/// The start of a ClientHello of 8 MiB.
Bytes endless_hello() {
  Bytes bytes{GNUTLS_HANDSHAKE_CLIENT_HELLO, 0x80};
  bytes.resize(2 * kHandshakeBytesMax);
  return bytes;
}

TEST_F(Quic, F801AnEndlessHelloIsCutOff) {
  client.emplace(QuicClient::Options{});
  client->spaces[QuicClient::kInitial].tls_output = endless_hello();
  talk(50);
  EXPECT_NE(client->close_code, std::nullopt);
}

TEST(TlsStream, F801AnEndlessHelloIsCutOff) {
  Bytes output;
  TlsStream stream(self_signed(), output);
  const Bytes hello = endless_hello();
  const Bytes record_of_1024{22, 3, 3, 4, 0};
  std::size_t taken = 0;
  while (taken < hello.size() &&
         stream.read(joined({record_of_1024, ByteView{hello}.subspan(taken, 1024)}), [](ByteView) {}))
    taken += 1024;
  EXPECT_NEAR(static_cast<double>(taken), kHandshakeBytesMax, 2048);
}

TEST(QuicThreads, F727AConnectionIsFoundFromAnyPortAndUnderAnyOfItsIds) {
  const auto id = std::bit_cast<std::array<std::uint8_t, 4>>(getpid());
  const Address address = Address::from_v4({127, static_cast<std::uint8_t>(128 + id[2]), id[1], id[0]}, 7443);
  Gateway gateway({address, 4}, {self_signed()}, {});
  gateway.start();
  QuicClient client({});
  std::unique_ptr<net::Port> port = net::open_socket_port({address.ip, 0});
  const auto talk_until = [&](const Bytes& frames, const auto& is_done) {
    return eventually([&] {
      for (const auto level : {QuicClient::kInitial, QuicClient::kHandshake, QuicClient::kApplication}) {
        const Bytes due =
            joined({client.take_due(level), level == QuicClient::kApplication ? frames : Bytes{}});
        if (!due.empty()) port->send(address, client.seal(level, due));
      }
      port->flush();
      port->receive_turn([&](const Received& packet) { client.receive(packet.bytes); });
      return is_done();
    });
  };
  ASSERT_TRUE(talk_until({}, [&] { return client.is_established && client.servers_ids.size() > 1; }));
  for (int move = 0; move < 12; ++move) {
    port = net::open_socket_port({address.ip, 0}, {.batch = 4, .coalesce = false});
    client.destination = client.servers_ids.at(move / 6);
    client.datagrams.clear();
    ASSERT_TRUE(talk_until(joined({connect_frame(), message_frame(tunnel::Probe{})}),
                           [&] { return !client.datagrams.empty(); }));
  }
}

TEST_F(Quic, F802AClientThatGivesCreditLateGetsItsAnswer) {
  open_session();
  const Bytes whole = client->answer;
  ASSERT_GT(whole.size(), 2);
  QuicClient::Options frugal;
  frugal.parameters[QuicClient::kMaxRequestData] = varints({2});
  open_session(frugal);
  send(varints({QuicFrame::kMaxStreamData, 0, 100}));
  talk();
  EXPECT_EQ(client->answer, whole);
}

TEST_F(Quic, F802AClientOfAnotherProtocolIsToldSo) {
  connect({.protocol = "doq"});
  EXPECT_EQ(client->close_code, kTlsAlertCodes + GNUTLS_A_NO_APPLICATION_PROTOCOL);
}

}  // namespace
}  // namespace tw::gateway
