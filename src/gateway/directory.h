// One thread's index of the Listing.
#pragma once

#include <unordered_map>

#include "gateway/listing.h"

namespace tw::gateway {

class Directory {
 public:
  /// True if the offer has changed.
  bool follow(const Listing& listing);

  /// Null unless it is a port at which a relay takes players. A gateway sends nowhere else.
  [[nodiscard]] const Address* find(tunnel::Destination destination) const;
  /// Whether it is one of those ports.
  [[nodiscard]] bool is_relay(const Address& address) const;
  /// An encoded tunnel::Offer.
  [[nodiscard]] ByteView offer() const { return offer_; }

 private:
  using Port = Listing::Port;

  std::unordered_map<tunnel::Destination, Address> by_destination_;
  std::vector<Port> ports_;
  Bytes offer_;
};

}  // namespace tw::gateway
