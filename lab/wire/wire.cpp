#include "lab/wire/wire.h"

#include <fmt/format.h>
#include <net/if.h>

#include "lab/network/namespace.h"
#include "net/xdp/packet.h"
#include "net/xdp/send_queue.h"

namespace tw::lab {
namespace {

constexpr net::Mac kBotsMac{2, 0, 0, 0, 0, 1};

net::Interface find_bots_end(const char* name) {
  const unsigned index = if_nametoindex(name);
  if (index == 0) throw std::runtime_error("this machine has no wire; `fleet wire` lays one");
  return {.name = name, .index = index, .mac = kBotsMac};
}

}  // namespace

/// Sends through a queue of its own.
class Wire::Socket final : public BotsEnd::Socket {
 public:
  explicit Socket(Wire& wire)
      : BotsEnd::Socket(wire.program_), wire_(wire), queue_(wire.bots_end_, number(), false) {}

  void send(HostNumber from, const Address& to, ByteView bytes) override {
    const ByteSpan packet = queue_.add(net::kIpv4HeadersBytes + bytes.size(), kNever);
    if (packet.empty()) return void(++refused_);
    const Address source =
        Address::from_v4({wire_.kind_.network[0], wire_.kind_.network[1],
                          static_cast<std::uint8_t>(from >> 8), static_cast<std::uint8_t>(from)},
                         port());
    net::write_headers({kBotsMac, wire_.relays_end_.mac, source, to}, packet);
    copy_bytes(bytes, &packet[net::kIpv4HeadersBytes]);
  }

  void flush() override { queue_.flush(); }

  [[nodiscard]] std::size_t room() const override { return SIZE_MAX; }

  [[nodiscard]] std::uint64_t dropped() const override {
    return BotsEnd::Socket::dropped() + refused_ + queue_.counters().unsent;
  }

 private:
  const Wire& wire_;
  net::SendQueue queue_;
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
      program_({kind.bots_end}) {}

std::unique_ptr<BotSockets> Wire::open_socket() {
  return std::make_unique<Socket>(*this);
}

}  // namespace tw::lab
