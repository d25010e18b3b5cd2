// A gateway's QUIC, on the real libraries, with a clock and a network that its caller runs. Behind it is a
// socket that stands for a relay, and answers each datagram with one as long.
#pragma once

#include <sys/eventfd.h>

#include "gateway/quic_listener.h"
#include "net/socket_port.h"
#include "protocol/link.h"
#include "tests/gateway/quic_client.h"

namespace tw::gateway {

/// The start of a client's control stream.
inline Bytes settings_frame(const Bytes& settings = varints({0x33, 1, 0x2b603742, 1})) {
  return with_data({QuicFrame::kStream | QuicFrame::kHasLength, 2}, with_data({0, 4}, settings));
}

inline Bytes request_frame(bool with_scheme = true) {
  using namespace std::string_view_literals;
  const ByteView fields =
      bytes_of("\0\0\xcf\x50\x01g\x51\x0a/v1/tunnel\x27\x02:protocol\x0cwebtransport\xd7"sv);
  return with_data({QuicFrame::kStream | QuicFrame::kHasLength, 0},
                   with_data({1}, fields.first(fields.size() - (with_scheme ? 0 : 1))));
}

/// The frames that ask for a WebTransport session.
inline Bytes connect_frame() {
  return joined({settings_frame(), request_frame()});
}

inline Bytes message_frame(const tunnel::Up& message) {
  return with_data({QuicFrame::kDatagram + 1}, joined({Bytes{0}, encode(message)}));
}

class QuicServer {
 public:
  struct Packet {
    Bytes bytes;
    Address peer;
  };

  explicit QuicServer(Credentials credentials) : shared_{{std::move(credentials)}, {}, Instant{1000s}} {
    shared_.directory.follow({.ports = {{relay_->address(), relay_->address()}}});
  }

  void receive(Packet packet) {
    if (packet.bytes.size() <= net::kPayloadBytesMax) arriving_ = std::move(packet);
    pass(100us);
  }

  void pass(Duration time) {
    shared_.now += time;
    shared_.tunnels.serve();
    arriving_.reset();
    while (listener_.has_pending()) listener_.serve_one_pending();
    relay_->receive_turn([&](const Received& up) {
      up.bytes[0] = static_cast<std::uint8_t>(DatagramType::kDown);
      relay_->send(up.from, up.bytes);
    });
    relay_->flush();
    shared_.pending.serve();
    shared_.tunnels.serve();
    listener_.finish_turn();
    connections_.review(false);
    connections_.sweep();
  }

  void stop() { connections_.close_all(); }
  [[nodiscard]] std::uint64_t connections() const {
    return shared_.figures.pending + shared_.figures.tunnels;
  }

  /// A frame with a datagram of that size for the relay.
  [[nodiscard]] Bytes frame_for_relay(std::size_t size) const {
    const Bytes datagram(size, static_cast<std::uint8_t>(DatagramType::kUp));
    return message_frame(tunnel::ToRelay{tunnel::destination_of(relay_->address()), datagram});
  }

  std::deque<Packet> sent;

 private:
  class Wire final : public net::Port {
   public:
    explicit Wire(QuicServer& server) : server_(server) {}

    ByteSpan datagram(const Address& to, std::size_t size, Instant) override {
      return server_.sent.emplace_back(Packet{Bytes(size), to}).bytes;
    }
    Batch receive() override {
      if (!server_.arriving_) return {};
      received_ = {server_.arriving_->bytes, server_.arriving_->peer};
      return {{&received_, 1}};
    }
    void flush() override {}
    [[nodiscard]] Address address() const override { return {}; }
    [[nodiscard]] int descriptor() const override { return always_readable_.get(); }
    [[nodiscard]] net::PortCounters counters() const override { return {}; }

   private:
    QuicServer& server_;
    Received received_;
    net::Descriptor always_readable_{eventfd(1, EFD_CLOEXEC)};
  };

  std::unique_ptr<net::Port> relay_ =
      net::open_socket_port(Address::from_v4({127, 0, 0, 1}, 0), {.batch = 4, .coalesce = false});
  std::optional<Packet> arriving_;
  Shared shared_;
  Connections connections_{shared_, {}};
  QuicListener listener_{std::make_unique<Wire>(*this), connections_};
};

}  // namespace tw::gateway
