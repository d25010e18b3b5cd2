// WebSocket after its opening handshake (RFC 6455), on wslay, for either end. It does no I/O.
#pragma once

#include <functional>
#include <memory>

#include "crypto/keys.h"

struct wslay_event_context;

namespace tw::websocket {

/// The Sec-WebSocket-Accept that answers a Sec-WebSocket-Key.
std::string accept_key(std::string_view key);

class Framer {
 public:
  using Taker = std::function<void(ByteView message)>;

  /// A client gives a seed for its masks, and a server none. A longer message than the limit is an error.
  Framer(std::size_t message_bytes_max, const std::optional<Secret>& mask_seed, Taker take);
  Framer(const Framer&) = delete;
  Framer& operator=(const Framer&) = delete;
  ~Framer();

  /// Hands over each binary message that these bytes complete. False once the peer has closed or erred.
  [[nodiscard]] bool read(ByteView bytes);
  void write(ByteView message);
  /// Says that this end is going away, unless a close has been said already.
  void write_close();
  /// The bytes of what was written since the last call, and of answers to pings. Good until the next.
  ByteView take_output();

 private:
  struct Callbacks;

  wslay_event_context* context_ = nullptr;
  Random masks_;
  Taker take_;
  ByteView input_;
  Bytes output_;
};

}  // namespace tw::websocket
