#pragma once

#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "net/descriptor.h"

namespace tw::lab::fleet {

/// Shows the other machines that this one still needs their relays. It is a TCP port that listens and never
/// accepts, so it carries nothing, and is taken down by the death of its process too.
class BusySign {
 public:
  /// Throws std::system_error.
  explicit BusySign(const Address& own);

  /// Takes it down, and returns when no host shows one. False if one still does at the deadline.
  bool await_all(const std::vector<Address>& hosts, Instant deadline);

 private:
  net::Descriptor listener_;
};

}  // namespace tw::lab::fleet
