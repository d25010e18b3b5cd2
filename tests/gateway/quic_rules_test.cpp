// What RFC 9000, RFC 9114 and WebTransport's draft 02 ask of a server. See F944.
#include "tests/base/dice.h"
#include "tests/base/known_bug.h"
#include "tests/gateway/quic_fixture.h"

namespace tw::gateway {
namespace {

using QuicRules = Quic;
constexpr std::uint8_t kStreamFrame = QuicFrame::kStream | QuicFrame::kHasLength;
constexpr std::uint8_t kLastStreamFrame = kStreamFrame | QuicFrame::kHasOffset | 1;
constexpr std::uint8_t kFieldOf200 = 0xc0 | 25;

std::size_t data_bytes_in(ByteView frame) {
  return take_frame(frame).value().data.size();
}

TEST_F(QuicRules, AChallengeIsAnsweredAtOnce) {
  open_session();
  server->sent.clear();
  send(joined({varints({QuicFrame::kPathChallenge}), Bytes(8, 7)}));
  EXPECT_EQ(server->sent.size(), 1);
}

TEST_F(QuicRules, APacketIsAcknowledgedWithinTheStatedDelayOnALongLine) {
  client.emplace(QuicClient::Options{});
  for (int trip = 0; trip < 10; ++trip) {
    exchange();
    server->pass(400ms);
  }
  exchange();
  send(varints({QuicFrame::kPing}));
  server->pass(1s);
  server->sent.clear();
  send(varints({QuicFrame::kPing}));
  server->pass(25ms);
  EXPECT_EQ(server->sent.size(), 1);
}

TEST_F(QuicRules, TheTwoPacketsOfAHelloMayChangePlaces) {
  QuicClient::Options wordy;
  wordy.parameters[27] = Bytes(1000);
  client.emplace(wordy);
  exchange();
  client->receive(std::exchange(server->sent, {}).at(0).bytes);
  const Bytes first = client->seal(QuicClient::kInitial, client->take_due(QuicClient::kInitial));
  server->receive({client->seal(QuicClient::kInitial, client->take_due(QuicClient::kInitial)), at});
  server->receive({first, at});
  talk();
  EXPECT_TRUE(client->is_established);
}

TEST_F(QuicRules, AnotherVersionIsToldWhichWeSpeak) {
  for (const Bytes& version : {Bytes{0x6b, 0x33, 0x43, 0xcf}, Bytes{0xff, 0, 0, 29}, Bytes(4)}) {
    for (const std::size_t size : {1199, 1200}) {
      Bytes packet = joined({Bytes{0xc0}, version, Bytes{2, 5, 5, 1, 6}});
      packet.resize(size);
      server->sent.clear();
      server->receive({packet, at});
      ASSERT_EQ(server->sent.size(), size == 1200 && version != Bytes(4) ? 1 : 0);
      if (server->sent.empty()) continue;
      EXPECT_EQ(joined({ByteView{server->sent[0].bytes}.subspan(1)}),
                (Bytes{0, 0, 0, 0, 1, 6, 2, 5, 5, 0, 0, 0, 1}));
    }
  }
}

TEST_F(QuicRules, ARetrysTokenFromAnotherPortIsCalledInvalid) {
  client.emplace(QuicClient::Options{});
  exchange();
  client->receive(std::exchange(server->sent, {}).at(0).bytes);
  ++at.port;
  talk();
  EXPECT_EQ(client->close_code, 0x0b);
}

TEST_F(QuicRules, ALostCloseIsRepeated) {
  open_session();
  server->stop();
  server->sent.clear();
  send(server->frame_for_relay(40));
  talk();
  EXPECT_NE(client->close_code, std::nullopt);
}

TEST_F(QuicRules, OnlyALargeDatagramMakesAPacketOfOver1200Bytes) {
  server.emplace(self_signed(5000));
  client.emplace(QuicClient::Options{});
  for (int trip = 0; trip < 10; ++trip) {
    talk(1);
    for (const QuicServer::Packet& packet : server->sent) ASSERT_LE(packet.bytes.size(), 1200);
  }
  EXPECT_TRUE(client->is_established);
}

TEST_F(QuicRules, ADatagramThatIsTooLargeForTheClientIsSkipped) {
  QuicClient::Options small;
  small.parameters[QuicClient::kMaxDatagram] = varints({500});
  connect(small);
  send(connect_frame());
  EXPECT_FALSE(plays());
  EXPECT_EQ(client->close_code, std::nullopt);
}

TEST_F(QuicRules, ARequestWaitsForItsSettingsAndItsAnswerNamesTheDraft) {
  connect();
  send(request_frame());
  talk();
  EXPECT_THAT(client->answer, testing::IsEmpty());
  send(settings_frame());
  EXPECT_TRUE(plays());
  EXPECT_EQ(client->answer.at(4), kFieldOf200);
  EXPECT_THAT(std::string(text_of(client->answer)), testing::EndsWith("draft02"));
}

TEST_F(QuicRules, NoSessionOpensWithoutDatagramsOrAScheme) {
  for (const Bytes& frames : {joined({settings_frame(varints({0x33, 0})), request_frame()}),
                              joined({settings_frame(), request_frame(false)})}) {
    connect();
    send(frames);
    EXPECT_FALSE(plays());
    EXPECT_NE(client->answer.at(4), kFieldOf200);
  }
}

TEST_F(QuicRules, AFaultOfTheControlStreamHasItsOwnCode) {
  const std::size_t sent = data_bytes_in(settings_frame());
  for (const auto& [frames, code] :
       {std::pair{settings_frame(varints({0x2b603742, 2})), 0x109U},
        {settings_frame(varints({0x33})), 0x106U},
        {with_data({kStreamFrame, 2}, Bytes{0, 7, 1, 0}), 0x10aU},
        {joined({settings_frame(), with_data({kStreamFrame, 6}, Bytes{0})}), 0x103U},
        {joined({settings_frame(), varints({kLastStreamFrame, 2, sent, 0})}), 0x104U},
        {joined({settings_frame(), varints({QuicFrame::kResetStream, 2, 0, sent})}), 0x104U}}) {
    connect();
    send(frames);
    talk();
    EXPECT_EQ(client->close_code, code);
  }
}

TEST_F(QuicRules, ASessionEndsWithItsStream) {
  const std::size_t sent = data_bytes_in(request_frame());
  for (const Bytes& end :
       {varints({kLastStreamFrame, 0, sent, 0}), varints({QuicFrame::kResetStream, 0, 0, sent})}) {
    open_session();
    send(end);
    talk();
    EXPECT_TRUE(client->answer_ended);
    EXPECT_EQ(client->close_code, 0x100);
  }
}

TEST_F(QuicRules, AClientThatMigratesIsAddressedByANewId) {
  open_session();
  send(client->new_id_frame(1, 0));
  ++at.port;
  client->destination = client->servers_ids.at(1);
  ASSERT_TRUE(plays());
  KNOWN_BUG("F944") EXPECT_EQ(client->addressed_as, client->own_id(1));
}

TEST_F(Quic, F949LossOnALineWithRoomHoldsNoFrameBack) {
  constexpr int kFrames = 600;
  constexpr std::size_t kDatagramsPerFrame = 3;
  constexpr std::size_t kFramesPerRoundTrip = 9;
  open_session();
  client->datagrams.clear();
  Dice dice(1);
  std::deque<std::deque<QuicServer::Packet>> line(kFramesPerRoundTrip);
  for (int frame = 0; frame < kFrames; ++frame) {
    for (std::size_t count = 0; count < kDatagramsPerFrame; ++count) send(server->frame_for_relay(1000));
    server->pass(16ms);
    std::erase_if(server->sent, [&](const QuicServer::Packet&) { return dice.chance(2); });
    line.push_back(std::exchange(server->sent, std::move(line.front())));
    line.pop_front();
    exchange();
  }
  const std::size_t arrived = client->datagrams.size();
  KNOWN_BUG("F949") EXPECT_GT(arrived, kFrames * kDatagramsPerFrame * 9 / 10);
}

}  // namespace
}  // namespace tw::gateway
