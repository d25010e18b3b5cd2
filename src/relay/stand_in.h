// Speaks for one shard, while that waits for a slow call into a game.
#pragma once

#include "exchange/exchange.h"
#include "net/port.h"

namespace tw {

class StandIn {
 public:
  /// It speaks from a port of its own on the host of `bind`. Throws std::system_error.
  explicit StandIn(const Address& bind);

  /// When the shard's peers change.
  void keep_company(Company company);
  void speak();

 private:
  std::unique_ptr<net::Port> port_;
  Company company_;
};

}  // namespace tw
