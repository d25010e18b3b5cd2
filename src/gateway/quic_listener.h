// One thread's UDP port for QUIC: it finds each packet's connection, opens new ones and runs their timers.
#pragma once

#include <deque>
#include <set>
#include <unordered_map>

#include "gateway/connections.h"
#include "gateway/quic_closes.h"
#include "net/port.h"

namespace tw::gateway {

class WebTransportConnection;

/// What the listener shares with its connections. They enter and remove themselves.
struct QuicEndpoint {
  using Id = std::uint64_t;  ///< Our connection ids are of this size.

  /// Random but for its first byte, by which the kernel finds this thread. That is the same in all of a
  /// connection's ids, from the one that its client made up.
  Id new_id(std::uint8_t first_byte) { return random() << 8 | first_byte; }

  std::unique_ptr<net::Port> port;
  Random random{fresh_secret()};
  std::unordered_map<Id, WebTransportConnection*> by_id{};
  QuicCloses closes{};
  std::set<std::pair<Instant, WebTransportConnection*>> timers{};
};

/// One of that many sockets at `bind`. Each gets all packets of some connections, from wherever they come.
std::unique_ptr<net::Port> open_quic_port(const Address& bind, unsigned sockets);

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
