#include "relay/stand_in.h"

#include "net/clock.h"
#include "net/socket_port.h"
#include "shard/vouching.h"

namespace tw {

StandIn::StandIn(const Address& bind)
    : port_(
          net::open_socket_port({bind.ip, 0}, {.buffer_bytes = 256 << 10, .batch = 16, .coalesce = false})) {}

void StandIn::keep_company(Company company) {
  const std::scoped_lock lock(mutex_);
  company_ = std::move(company);
}

void StandIn::speak() {
  std::unique_lock lock(mutex_);
  const Company company = company_;
  lock.unlock();
  if (company.peers.empty()) return;
  vouch_for(company, fresh_secret(), *port_, net::now());
  port_->flush();
}

}  // namespace tw
