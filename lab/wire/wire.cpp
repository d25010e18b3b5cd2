#include "lab/wire/wire.h"

#include <bpf/bpf.h>
#include <fmt/format.h>
#include <net/if.h>

#include "lab/bots/ring_socket.h"
#include "lab/network/namespace.h"
#include "net/xdp/packet.h"
#include "net/xdp/receive_ring.h"
#include "net/xdp/send_queue.h"

TW_EMBED_BPF(bots_end_object)

namespace tw::lab {
namespace {

constexpr net::Mac kBotsMac{2, 0, 0, 0, 0, 1};
constexpr std::uint16_t kFirstPort = 20000;

net::Interface find_bots_end(const char* name) {
  const unsigned index = if_nametoindex(name);
  if (index == 0) throw std::runtime_error("this machine has no wire; `fleet wire` lays one");
  return {.name = name, .index = index, .mac = kBotsMac};
}

}  // namespace

/// Sends through a queue of its own, and reads what is sent to its port from a ring.
class Wire::Socket final : public BotSockets {
 public:
  Socket(const Wire& wire, std::uint32_t number)
      : wire_(wire), number_(number), queue_(wire.bots_end_, number, false) {
    const int ring = ring_.descriptor();
    net::checked(bpf_map_update_elem(wire.map("rings"), &number, &ring, BPF_ANY),
                 "cannot give the bots' end of the wire a ring");
  }

  void send(HostNumber from, const Address& to, ByteView bytes) override {
    const ByteSpan packet = queue_.add(net::kIpv4HeadersBytes + bytes.size(), kNever);
    if (packet.empty()) return void(++refused_);
    const Address source =
        Address::from_v4({wire_.kind_.network[0], wire_.kind_.network[1],
                          static_cast<std::uint8_t>(from >> 8), static_cast<std::uint8_t>(from)},
                         static_cast<std::uint16_t>(kFirstPort + number_));
    net::write_headers({kBotsMac, wire_.relays_end_.mac, source, to}, packet);
    copy_bytes(bytes, &packet[net::kIpv4HeadersBytes]);
  }

  void flush() override { queue_.flush(); }

  std::span<const Datagram> receive() override {
    received_.clear();
    for (const ByteSpan packet : ring_.receive().packets) {
      net::Datagram datagram;
      if (!net::read_packet(packet, datagram)) {
        ++refused_;
        continue;
      }
      const auto to = net::destination_of(packet);
      received_.push_back(
          {datagram.bytes, datagram.from, static_cast<HostNumber>(to[14] << 8 | to[15]), datagram.arrival});
    }
    return received_;
  }

  [[nodiscard]] std::size_t room() const override { return SIZE_MAX; }

  [[nodiscard]] std::uint64_t dropped() const override {
    std::uint64_t lost = 0;
    bpf_map_lookup_elem(wire_.map("lost"), &number_, &lost);
    return refused_ + queue_.counters().unsent + lost;
  }

 private:
  const Wire& wire_;
  std::uint32_t number_;
  net::SendQueue queue_;
  net::ReceiveRing ring_{RingSocket::kRingBytes};
  std::vector<Datagram> received_;
  std::uint64_t refused_ = 0;
};

/// Whoever sends a packet also receives it for the other end, at once, so its buffer never leaves that core.
void Wire::lay(const Kind& kind, const std::string& ip) {
  run_script(fmt::format(R"(
    ip link delete {0} 2>/dev/null || true
    ip link add {0} numrxqueues {2} numtxqueues {2} type veth \
      peer name {1} numrxqueues {2} numtxqueues {2} address {3:02x}
    ip link set {0} up
    ip link set {1} up
    ip address add {4}/32 dev {0}
    ip neighbour add {5}.0.0 lladdr {3:02x} dev {0} nud permanent
    ip route add {5}.0.0/16 via {5}.0.0 dev {0} onlink
  )",
                         kind.relays_end, kind.bots_end, TW_DIVERT_SHARDS_MAX, fmt::join(kBotsMac, ":"), ip,
                         fmt::join(kind.network, ".")));
}

Wire::Wire(const Kind& kind, const Address& relay)
    : kind_(kind),
      bots_end_(find_bots_end(kind.bots_end)),
      relays_end_(net::Interface::find(kind.relays_end, relay)),
      program_(net::load_bpf(bots_end_object(), std::as_bytes(std::span(&kFirstPort, 1)))),
      link_(net::checked(bpf_link_create(bpf_program__fd(bpf_object__next_program(program_.get(), nullptr)),
                                         static_cast<int>(bots_end_.index), BPF_XDP, nullptr),
                         "cannot take the bots' end of the wire")) {}

std::unique_ptr<BotSockets> Wire::open_socket() {
  return std::make_unique<Socket>(*this, sockets_++);
}

int Wire::map(const char* name) const {
  return bpf_object__find_map_fd_by_name(program_.get(), name);
}

}  // namespace tw::lab
