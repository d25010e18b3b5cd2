#pragma once

#include "gateway/connection.h"
#include "gateway/tls.h"
#include "websocket/framer.h"

namespace tw::gateway {

class WebSocketConnection final : public Connection {
 public:
  WebSocketConnection(Connections& all, const Address& from, net::Descriptor socket);

  /// Once it has been added.
  void start();

 private:
  bool put(ByteView message) override;
  void flush() override;
  void hang_up() override;

  void read();
  void take_text(ByteView text);
  void take_request(ByteView text);
  void write(ByteView text);
  void send_unsent();

  net::Descriptor socket_;
  Bytes unsent_;
  std::optional<TlsStream> tls_;
  Bytes request_;
  std::optional<websocket::Framer> framer_;  ///< Once the request has been answered.
  bool ending_ = false;                      ///< It closes after the next flush.
  Instant drained_at_ = kLongAgo;            ///< When the kernel was last seen to have sent everything.
};

}  // namespace tw::gateway
