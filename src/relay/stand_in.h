// Speaks for one shard, from the watchdog's thread, while a call into a game holds the shard's own.
#pragma once

#include <mutex>

#include "exchange/exchange.h"
#include "net/port.h"

namespace tw {

class StandIn {
 public:
  /// It speaks from a port of its own on the host of `bind`. Throws std::system_error.
  explicit StandIn(const Address& bind);

  /// From the shard's thread, when its peers change.
  void keep_company(Company company);
  void speak();

 private:
  std::unique_ptr<net::Port> port_;
  std::mutex mutex_;
  Company company_;
};

}  // namespace tw
