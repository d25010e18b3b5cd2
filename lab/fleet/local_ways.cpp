#include "lab/fleet/local_ways.h"

#include "lab/bots/split_sockets.h"
#include "lab/fleet/feeds.h"

namespace tw::lab::fleet {

/// Counts datagrams by their way, and drops those that have none.
class LocalWays::Counter final : public BotSockets {
 public:
  Counter(LocalWays& ways, std::unique_ptr<BotSockets> sockets) : ways_(ways), sockets_(std::move(sockets)) {}

  void send(HostNumber from, const Address& to, ByteView bytes) override {
    const Way way = ways_.way_to(to);
    ++counts_[way];
    if (way != kNone) sockets_->send(from, to, bytes);
  }

  void flush() override {
    sockets_->flush();
    for (std::size_t way = 0; way < kWays; ++way) {
      if (counts_[way] > 0) ways_.counts_[way] += std::exchange(counts_[way], 0);
    }
  }

  std::span<const Datagram> receive() override {
    const std::span<const Datagram> received = sockets_->receive();
    for (const Datagram& datagram : received) ++counts_[ways_.way_to(datagram.from)];
    return received;
  }

  [[nodiscard]] std::size_t room() const override { return sockets_->room(); }
  [[nodiscard]] std::uint64_t dropped() const override { return sockets_->dropped(); }

 private:
  LocalWays& ways_;
  std::unique_ptr<BotSockets> sockets_;
  std::array<std::uint64_t, kWays> counts_{};
};

LocalWays::Way LocalWays::way_to(const Address& relay) const {
  if (machine_ && relay.ip == machine_->ip) return kOnMachine;
  const auto found = ways_.find(relay.ip);
  return found == ways_.end() ? kOverNetwork : found->second;
}

LocalWays::LocalWays(const MeshFile& mesh, const RelayEntry* beside) {
  for (const RelayEntry& relay : mesh.relays) {
    const bool only_by_wire =
        relay.address.ip != relay.trunk_address.ip &&
        std::ranges::count(Wire::kKinds, relay.xdp_interface, &Wire::Kind::relays_end) > 0;
    if (only_by_wire) ways_[relay.address.ip] = kNone;
    if (is_local(relay.address)) ways_[relay.address.ip] = kOnMachine;
  }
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
  return std::make_unique<Counter>(*this, std::move(sockets));
}

}  // namespace tw::lab::fleet
