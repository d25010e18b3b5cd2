// A WebTransport client without a ticket, through ngtcp2, nghttp3 and GnuTLS. It shakes hands for real, and
// at any point says anything, moves, waits, and has packets lost, repeated, reordered or damaged.
//
// The libraries are not instrumented, so coverage leads the fuzzer little: most choices here are valid ones.
#include "fuzz/fuzz.h"
#include "tests/gateway/quic_server.h"
#include "tests/gateway/self_signed.h"

namespace tw {
namespace {

using namespace gateway;
using Level = QuicClient::Level;

constexpr std::array kLevels{QuicClient::kInitial, QuicClient::kHandshake, QuicClient::kApplication};
constexpr int kStepsMax = 300;

class Visit {
 public:
  Visit(FuzzedDataProvider& input, Credentials credentials)
      : input_(input), server_(std::move(credentials)), client_(take_options()) {}

  void run() {
    const std::size_t round_trips = one_in(3) ? below(4) : 4;
    for (std::size_t count = 0; count < round_trips; ++count) exchange();
    if (!one_in(4)) send(client_.seal(QuicClient::kApplication, connect_frame()));
    for (int count = 0; count < kStepsMax && input_.remaining_bytes() > 0 && !client_.close_code; ++count)
      step();

    if (one_in(2)) server_.stop();
    // Each turn reads only some of the relay's answers, and those keep the connection open.
    for (int turn = 0; turn < 100 && server_.connections() > 0; ++turn) server_.pass({});
    server_.pass(kLinkIdleMax + 2 * tunnel::kOpeningMax);
    TW_CHECK(server_.connections() == 0);
    listen();
  }

 private:
  std::size_t below(std::size_t end) { return input_.ConsumeIntegralInRange<std::size_t>(0, end - 1); }
  bool one_in(std::size_t count) { return below(count) == count - 1; }

  std::uint64_t number() {
    if (!one_in(6)) return below(4);
    const std::uint64_t greatest = (std::uint64_t{1} << below(63)) - 1;
    return greatest - below(std::min<std::uint64_t>(greatest, 255) + 1);
  }

  std::uint64_t stream() {
    return one_in(16) ? number() : input_.PickValueInArray<std::uint64_t>({0, 0, 2, 3, 6, 10});
  }

  QuicClient::Options take_options() {
    QuicClient::Options options{.id_bytes = input_.PickValueInArray<std::size_t>({8, 0, 1, 20})};
    if (one_in(64)) options.protocol = "other";
    if (one_in(64)) options.parameters.clear();
    while (one_in(3))
      options.parameters[below(0x21)] = one_in(8) ? take_bytes(input_, 60) : varints({number()});
    if (constexpr std::uint64_t kVersions = 0xff73db; one_in(16))
      options.parameters[kVersions] = joined({Bytes{0, 0, 0, 1}, take_bytes(input_, 12)});
    return options;
  }

  Bytes take_frame(Level level) {
    const QuicClient::Space& space = client_.spaces[level];
    switch (below(level == QuicClient::kApplication ? 24 : 5)) {
      case 0:
        return varints({QuicFrame::kPing});
      case 1:
        return Bytes(below(1300), QuicFrame::kPadding);
      case 2: {
        const std::uint64_t last = space.received.empty() ? 0 : *space.received.rbegin();
        const std::uint64_t greatest = last - std::min<std::uint64_t>(last, below(4));
        const Bytes ack = varints({greatest, number(), 0, below(greatest + 1)});
        if (one_in(2)) return joined({varints({QuicFrame::kAck}), ack});
        return joined({varints({QuicFrame::kAck + 1}), ack, varints({number(), number(), number()})});
      }
      case 3:
        return with_data({QuicFrame::kCrypto, space.tls_sent + number()}, take_bytes(input_, 40));
      case 4:
        return one_in(2) ? take_bytes(input_, 40) : varints({below(0x40), number(), number(), number()});
      case 5:
        return connect_frame();
      case 6:
      case 7:
        return with_data(
            {QuicFrame::kStream | QuicFrame::kHasLength | QuicFrame::kHasOffset | (one_in(8) ? 1U : 0U),
             stream(), number()},
            take_bytes(input_, 60));
      case 8:
        return varints({QuicFrame::kResetStream, stream(), number(), number()});
      case 9:
        return varints({input_.PickValueInArray({QuicFrame::kStopSending, QuicFrame::kMaxStreamData,
                                                 QuicFrame::kStreamDataBlocked}),
                        stream(), number()});
      case 10:
        return varints(
            {one_in(2) ? std::size_t{QuicFrame::kMaxData} : QuicFrame::kMaxStreams + below(3), number()});
      case 11:
      case 12:
      case 13: {
        const std::uint64_t issued = one_in(2) ? ++last_id_ : below(last_id_ + 1);
        return client_.own_id(0).empty() ? Bytes{} : client_.new_id_frame(issued, issued - below(issued + 1));
      }
      case 14:
        return varints({QuicFrame::kRetireConnectionId, below(client_.servers_ids.size() + 1)});
      case 15:
      case 16:
        return joined(
            {varints({QuicFrame::kPathChallenge}), Bytes(8, static_cast<std::uint8_t>(below(256)))});
      case 17:
        return with_data({QuicFrame::kDatagram + 1}, take_bytes(input_, 20));
      case 18:
        return message_frame(tunnel::Probe{});
      case 19:
        return client_.take_due(level);
      default:
        return server_.frame_for_relay(kDatagramBytesMax - below(kDatagramBytesMax));
    }
  }

  Bytes take_packet() {
    const Level level = kLevels.at(client_.is_established && !one_in(16) ? 2 : below(3));
    Bytes frames = take_frame(level);
    while (one_in(3)) frames = joined({frames, take_frame(level)});
    return client_.seal(level, frames);
  }

  void send(const Bytes& datagram) {
    if (datagram.empty()) return;
    written_.push_back(datagram);
    if (!std::exchange(loses_next_, false)) server_.receive({datagram, at_});
  }

  void listen() {
    for (const QuicServer::Packet& packet : std::exchange(server_.sent, {})) {
      TW_CHECK(packet.bytes.size() <= net::kPayloadBytesMax && addresses_.contains(packet.peer));
      client_.receive(packet.bytes);
    }
  }

  void exchange() {
    listen();
    for (const Level level : kLevels) {
      if (const Bytes due = client_.take_due(level); !due.empty()) send(client_.seal(level, due));
    }
  }

  void move() {
    at_.port = static_cast<std::uint16_t>(below(3));
    if (one_in(4)) at_.ip[one_in(2) ? 0 : 15] ^= 1;
    if (one_in(8)) at_.local ^= 1;
    addresses_.insert(at_);
  }

  void damage(Bytes& bytes) {
    if (bytes.empty()) return;
    if (one_in(4)) return bytes.resize(below(bytes.size() + 40));
    bytes[below(one_in(2) ? bytes.size() : std::min<std::size_t>(bytes.size(), 30))] =
        static_cast<std::uint8_t>(below(256));
  }

  void meddle() {
    QuicClient::Space& space = client_.spaces.at(below(3));
    switch (below(6)) {
      case 0:
        return damage(space.tls_output);
      case 1:
        space.tls_output = joined({space.tls_output, take_bytes(input_, 20)});
        break;
      case 2:
        space.tls_sent = below(space.tls_output.size() + 1);
        break;
      case 3:
        space.next_number += static_cast<std::uint32_t>(number());
        break;
      case 4:
        space.next_number -= static_cast<std::uint32_t>(below(4));
        break;
      default:
        client_.update_keys();
    }
  }

  void step() {
    switch (below(22)) {
      case 0:
      case 1:
      case 2:
      case 3:
        return exchange();
      case 4:
      case 5:
      case 6:
        return server_.pass(take_duration(input_, 12));
      case 7:
      case 8:
        return move();
      case 9:
        if (!server_.sent.empty())
          server_.sent.erase(server_.sent.begin() + static_cast<int>(below(server_.sent.size())));
        return listen();
      case 10:
        loses_next_ = true;
        break;
      case 11: {
        Bytes again = written_.empty() ? Bytes{} : written_[written_.size() - 1 - below(written_.size())];
        if (one_in(3)) damage(again);
        return send(again);
      }
      case 12:
        if (const auto id = client_.servers_ids.find(below(client_.servers_ids.size() + 1));
            id != client_.servers_ids.end())
          client_.destination = id->second;
        break;
      case 13:
        return meddle();
      case 14:
        return send(joined({take_packet(), take_packet()}));
      case 15:
        return send(client_.seal(QuicClient::kApplication, Bytes(1 + below(40), QuicFrame::kPing)));
      case 16:
        for (std::size_t turns = below(30); turns > 0; --turns) server_.pass(30ms);
        break;
      default:
        return send(take_packet());
    }
  }

  FuzzedDataProvider& input_;
  QuicServer server_;
  QuicClient client_;
  Address at_ = Address::from_v4({192, 0, 2, 1}, 1);
  std::set<Address> addresses_{at_};
  std::vector<Bytes> written_;
  std::uint64_t last_id_ = 0;
  bool loses_next_ = false;
};

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  // The second takes several packets.
  static const std::array certificates{self_signed(), self_signed(5000)};
  Visit(input, certificates.at(input.ConsumeBool() ? 1 : 0)).run();
}

}  // namespace tw
