// Relays that have the mesh's secret and are not in our file. New ones that cannot tell us from a site that
// has never run will found matches without us, and we must not deny those.
#pragma once

#include <map>

#include "control/context.h"

namespace tw::control {

class Strangers {
 public:
  explicit Strangers(Context& context) : context_(context) {}

  /// For a datagram that the trunks refused.
  void examine(ByteSpan datagram);
  /// Enough have been heard lately to be the homes of a match, and to do without us.
  [[nodiscard]] bool may_have_matches() const;

 private:
  Context& context_;
  std::map<RelayId, Instant> heard_at_;
};

}  // namespace tw::control
