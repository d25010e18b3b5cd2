// One client and one gateway, with the network between them in the test's hands.
#pragma once

#include <gmock/gmock.h>

#include "tests/gateway/quic_server.h"
#include "tests/gateway/self_signed.h"

namespace tw::gateway {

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

}  // namespace tw::gateway
