// One thread's UDP port for QUIC: it finds each packet's connection, opens new ones and runs their timers.
#pragma once

#include <deque>
#include <set>
#include <unordered_map>

#include "gateway/connections.h"
#include "net/port.h"

namespace tw::gateway {

class WebTransportConnection;

/// What the listener shares with its connections. They enter and remove themselves.
struct QuicEndpoint {
  using Id = std::uint64_t;  ///< Our connection ids are random, and of this size.

  std::unique_ptr<net::Port> port;
  Random random{fresh_secret()};
  std::unordered_map<Id, WebTransportConnection*> by_id{};
  std::set<std::pair<Instant, WebTransportConnection*>> timers{};
};

class QuicListener {
 public:
  QuicListener(std::unique_ptr<net::Port> port, Connections& connections);

  /// Packets that are not a tunnel's wait for the time that pending connections get.
  [[nodiscard]] bool has_pending() const { return !pending_.empty(); }
  void serve_one_pending();

  /// Runs the timers that are due, sends all that was written, and returns when the next is.
  Instant finish_turn();

 private:
  void read();
  [[nodiscard]] WebTransportConnection* find(ByteView packet) const;
  void open(ByteView packet, const Address& from);

  Connections& connections_;
  QuicEndpoint endpoint_;
  Secret retry_secret_ = fresh_secret();
  std::deque<std::pair<Bytes, Address>> pending_;
  Poller::Reader reader_ = [this] { read(); };
};

}  // namespace tw::gateway
