#include "lab/fleet/local_ways.h"

#include "lab/bots/split_sockets.h"

namespace tw::lab::fleet {

LocalWays::LocalWays(const MeshFile& mesh, const RelayEntry* beside) {
  if (beside == nullptr) return;
  machine_ = beside->address;
  for (const RelayEntry& relay : mesh.relays) {
    if (relay.address.ip != machine_->ip) continue;
    const auto* const kind = std::ranges::find(Wire::kKinds, relay.xdp_interface, &Wire::Kind::relays_end);
    if (kind == Wire::kKinds.end()) {
      all_wired_ = false;
    } else {
      wired_.push_back({relay.address, relay.threads, Wire(*kind, relay.address)});
    }
  }
}

std::unique_ptr<BotSockets> LocalWays::open_sockets(bool crowded) {
  std::unique_ptr<BotSockets> sockets = open_bot_sockets(Address::from_v4({}, 0));
  const auto divert = [&](SplitSockets::IsNear is_near, std::unique_ptr<BotSockets> near) {
    sockets = std::make_unique<SplitSockets>(std::move(is_near), std::move(near), std::move(sockets));
  };
  if (!all_wired_) {
    divert([this](const Address& to) { return to.ip == machine_->ip; },
           open_bot_sockets(Address::from_v4({127, 1, 0, 0}, 0), crowded));
  }
  for (Wired& relay : wired_) {
    divert(
        [&relay](const Address& to) {
          return to.ip == relay.first.ip && to.port >= relay.first.port &&
                 to.port <= relay.first.port + relay.threads;
        },
        relay.wire.open_socket());
  }
  return sockets;
}

}  // namespace tw::lab::fleet
