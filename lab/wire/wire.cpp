#include "lab/wire/wire.h"

#include <fmt/format.h>
#include <net/if.h>

#include "lab/network/namespace.h"
#include "net/xdp/divert.h"

namespace tw::lab {
namespace {

const char* laid(const char* name) {
  if (if_nametoindex(name) == 0) throw std::runtime_error("this machine has no wire; `fleet wire` lays one");
  return name;
}

}  // namespace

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
                         kind.relays_end, kind.bots_end, TW_DIVERT_SHARDS_MAX, fmt::join(BotsEnd::kMac, ":"),
                         ip, fmt::join(kind.network, ".")));
}

Wire::Wire(const Kind& kind, const Address& relay)
    : kind_(kind),
      relays_end_(net::Interface::find(laid(kind.relays_end), relay)),
      program_({kind.bots_end}),
      bursts_(kind.bots_end) {}

std::unique_ptr<BotSockets> Wire::open_socket() {
  return program_.open_queue(bursts_, kind_.bots_end, relays_end_.mac,
                             Address::from_v4({kind_.network[0], kind_.network[1], 0, 0}, 0));
}

}  // namespace tw::lab
