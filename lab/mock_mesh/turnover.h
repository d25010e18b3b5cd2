// A mock mesh whose matches end and are asked for again, while its first site dies and returns.
#pragma once

#include "lab/mock_mesh/mock_mesh.h"

namespace tw::lab {

struct Turnover {
  std::size_t matches = 0;  ///< Wanted at once, from each site by its relays.
  Duration length = 30s;    ///< Of a mean match. The mesh fills in a third of that.
  Duration dies_at = 20s;
  Duration returns_at = 35s;
  Duration ends_at = 55s;
  Duration sample_period = 5s;
  /// The backend then hangs up and asks again. A match that is born later holds its room for `orphan_life`.
  Duration patience = kRequestTimeout;
  Duration orphan_life = 8s;
};

struct TurnoverSample {
  /// For the players of some sites. Refusals are counted since the last sample.
  struct Players {
    std::size_t wanted = 0;
    std::size_t live = 0;
    std::size_t abroad = 0;  ///< Of those: born in another region.
    std::size_t refused = 0;
  };

  Duration at{};
  Players struck;  ///< In the first site's region.
  Players others;
  std::size_t orphans = 0;  ///< Matches that run for nobody.
  Duration slowest_answer{};
};

void turn_over(MockMesh& world, const Turnover& turnover,
               const std::function<void(const TurnoverSample&)>& tell);

}  // namespace tw::lab
