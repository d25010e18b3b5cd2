// How a part's bots reach the relays: by wire or loopback on their own machine, and otherwise by its network.
#pragma once

#include <atomic>
#include <list>

#include "config/mesh_file.h"
#include "lab/fleet/tally.h"
#include "lab/wire/wire.h"

namespace tw::lab::fleet {

class LocalWays {
 public:
  /// `beside`, if not null, is a relay on this machine. Relays at its IP address whose `interface` is the end
  /// of a wire are reached by that. Throws std::runtime_error if one cannot be taken.
  LocalWays(const MeshFile& mesh, const RelayEntry* beside);

  /// As a BotSockets::Opener. What it returns must not outlive this.
  std::unique_ptr<BotSockets> open_sockets(bool crowded);

  [[nodiscard]] PlayersDatagrams counts() const {
    return {counts_[kOnMachine], counts_[kOverNetwork], counts_[kNone]};
  }

 private:
  class Counter;
  enum Way : std::uint8_t { kOnMachine, kOverNetwork, kNone, kWays };

  [[nodiscard]] Way way_to(const Address& relay) const;

  struct Wired {
    Address first;  ///< The relay's own port, and then its threads'.
    unsigned threads;
    Wire wire;
  };

  std::optional<Address> machine_;
  std::map<decltype(Address::ip), Way> ways_;
  std::array<std::atomic<std::uint64_t>, kWays> counts_{};
  bool all_wired_ = true;
  std::list<Wired> wired_;
};

}  // namespace tw::lab::fleet
