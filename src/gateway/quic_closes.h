// The last packets of closed QUIC connections. A client that goes on sending has missed its own, and gets it
// again.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "net/port.h"

namespace tw::gateway {

class QuicCloses {
 public:
  /// Past this, the oldest are forgotten.
  static constexpr std::size_t kIdsMax = 4096;

  void keep(const std::vector<std::uint64_t>& ids, const Address& peer, ByteView packet) {
    const auto close = std::make_shared<Close>(Close{peer, {packet.begin(), packet.end()}});
    for (const std::uint64_t id : ids) by_id_[order_.emplace_back(id)] = close;
    for (; order_.size() > kIdsMax; order_.pop_front()) by_id_.erase(order_.front());
  }

  /// Returns whether the id is of a closed connection. The first packet is answered, then the second, the
  /// fourth and so on, and only at the address that was sent the original.
  bool answer(std::uint64_t id, const Address& from, net::Port& port) {
    const auto found = by_id_.find(id);
    if (found == by_id_.end()) return false;
    Close& close = *found->second;
    if (from == close.peer && std::has_single_bit(++close.packets_heard)) port.send(from, close.packet);
    return true;
  }

 private:
  struct Close {
    Address peer;
    Bytes packet;
    std::uint64_t packets_heard = 0;
  };

  std::map<std::uint64_t, std::shared_ptr<Close>> by_id_;
  std::deque<std::uint64_t> order_;
};

}  // namespace tw::gateway
