// Matches that were founded here though their players belong to another region. Each site at which those use
// entry relays is one more busy peer for the thread, so a thread takes guests from only a few,
// unless it is nearly idle and they would otherwise be refused.
#pragma once

#include <bitset>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "mesh/mesh.h"

namespace tw::control {

class Guests {
 public:
  /// With its own site's, a thread then has four peers for entry relays.
  static constexpr std::size_t kEntrySitesMax = 3;

  using Sites = std::vector<std::string>;
  using Ports = std::bitset<256>;

  void add(const MatchId& match, Sites entry_sites);
  void keep_only(const std::function<bool(const MatchId&)>& is_here);
  /// The threads that could take one more. A match that has more sites by itself needs a thread to which its
  /// guests bring no others.
  [[nodiscard]] Ports ports_for(const Sites& entry_sites, const Relay& me) const;

 private:
  std::map<MatchId, Sites> entry_sites_;
};

}  // namespace tw::control
