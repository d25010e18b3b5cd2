// A QUIC client with a real handshake and no judgement of its own: it seals whatever frames it is given, and
// notes what the server says. A library's client would refuse to misbehave, and has aborts of its own.
#pragma once

#include <gnutls/gnutls.h>

#include <map>
#include <set>
#include <string>

#include "gateway/quic_frames.h"

namespace tw::gateway {

Bytes varints(std::initializer_list<std::uint64_t> numbers);
Bytes joined(std::initializer_list<ByteView> parts);
/// A frame's type and integers, then the length of `data`, and `data`.
Bytes with_data(std::initializer_list<std::uint64_t> numbers, ByteView data);

class QuicClient {
 public:
  enum Level : std::uint8_t { kInitial, kHandshake, kApplication };
  /// Some transport parameters.
  enum Parameter : std::uint8_t {
    kMaxData = 0x04,
    kMaxRequestData = 0x05,
    kMaxOneWayData = 0x07,
    kMaxOneWayStreams = 0x09,
    kFirstId = 0x0f,
    kMaxDatagram = 0x20,
  };

  struct Options {
    std::size_t id_bytes = 8;  ///< Chromium's ids are empty.
    std::string protocol = "h3";
    /// With none, the ClientHello lacks the extension.
    std::map<std::uint64_t, Bytes> parameters{{kMaxData, varints({9000})},
                                              {kMaxRequestData, varints({9000})},
                                              {kMaxOneWayData, varints({9000})},
                                              {kMaxOneWayStreams, varints({3})},
                                              {kMaxDatagram, varints({65535})}};
  };

  struct Keys {
    Bytes secret;
    Bytes for_headers;
    bool phase = false;
  };

  /// One level's state, which a test may change.
  struct Space {
    Keys sending;
    Keys reading;
    std::uint32_t next_number = 0;
    std::set<std::uint64_t> received;
    bool owes_ack = false;
    Bytes tls_output;
    std::size_t tls_sent = 0;
    std::map<std::uint64_t, Bytes> tls_input;  ///< By offset.
    std::uint64_t tls_read = 0;
  };

  explicit QuicClient(Options options);
  QuicClient(const QuicClient&) = delete;
  QuicClient& operator=(const QuicClient&) = delete;
  ~QuicClient() { gnutls_deinit(tls_); }

  void receive(ByteView datagram);
  /// The frames that a sound client would send now: acknowledgements, TLS, and answers to challenges.
  Bytes take_due(Level level);
  /// Empty while the level has no keys.
  Bytes seal(Level level, Bytes frames);
  void update_keys();

  [[nodiscard]] Bytes own_id(std::uint64_t number) const;
  [[nodiscard]] Bytes new_id_frame(std::uint64_t number, std::uint64_t retires_below) const;

  std::array<Space, 3> spaces;
  Bytes destination;  ///< The server's id that packets bear.

  // What the server has said.
  bool is_established = false;
  std::optional<std::uint64_t> close_code;
  std::map<std::uint64_t, Bytes> servers_ids;
  Bytes addressed_as;  ///< The id on its last packet.
  std::vector<Bytes> datagrams;
  Bytes answer;  ///< On the stream of the request, in the order that it came.
  bool answer_ended = false;

 private:
  struct Hooks;

  void start_initial();
  /// Returns the packets that follow the first.
  ByteView receive_packet(ByteView bytes);
  void open(Level level, Bytes packet, std::size_t number_at);
  void take(Level level, const QuicFrame& frame);

  Options options_;
  gnutls_session_t tls_ = nullptr;
  Bytes token_;
  Bytes responses_;
};

}  // namespace tw::gateway
