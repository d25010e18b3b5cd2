#include "gateway/directory.h"

namespace tw::gateway {

bool Directory::follow(const Listing& listing) {
  // Relays come and go all the time, and hashing a large mesh's ports anew would hold up every tunnel.
  std::vector<Port> gone;
  std::vector<Port> come;
  std::ranges::set_difference(ports_, listing.ports, std::back_inserter(gone));
  std::ranges::set_difference(listing.ports, ports_, std::back_inserter(come));
  for (const Port& port : gone) by_destination_.erase(tunnel::destination_of(port.advertised));
  for (const Port& port : come) by_destination_[tunnel::destination_of(port.advertised)] = port.reached;
  ports_ = listing.ports;
  const Bytes before = std::exchange(offer_, encode(tunnel::Down{listing.offer}));
  return before != offer_;
}

bool Directory::is_relay(const Address& address) const {
  return std::ranges::binary_search(ports_, address, {}, &Port::reached);
}

const Address* Directory::find(tunnel::Destination destination) const {
  const auto found = by_destination_.find(destination);
  return found == by_destination_.end() ? nullptr : &found->second;
}

}  // namespace tw::gateway
