#include "relay/stand_in.h"

#include "net/clock.h"
#include "net/socket_port.h"
#include "shard/peers/vouching.h"

namespace tw {

StandIn::StandIn(const Address& bind)
    : port_(
          net::open_socket_port({bind.ip, 0}, {.buffer_bytes = 256 << 10, .batch = 16, .coalesce = false})) {}

void StandIn::keep_company(Company company) {
  company_ = std::move(company);
}

void StandIn::speak() {
  if (company_.peers.empty()) return;
  vouch_for(company_, fresh_secret(), *port_, net::now());
  port_->flush();
}

}  // namespace tw
