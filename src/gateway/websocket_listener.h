#pragma once

#include "gateway/connections.h"

namespace tw::gateway {

/// Accepts TCP connections, and adds each to `connections` as one that speaks WebSocket.
class WebSocketListener {
 public:
  WebSocketListener(const Address& bind, bool shares_port, Connections& connections);

 private:
  void accept_one();

  Connections& connections_;
  net::Descriptor socket_;
  net::Descriptor spare_;  ///< Given up for a moment to turn a client away, when the process has no other.
  Poller::Reader reader_ = [this] { accept_one(); };
};

}  // namespace tw::gateway
