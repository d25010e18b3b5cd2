#pragma once

#include "control/requests.h"

namespace tw {

/// A relay's own link, from what its threads say of their parts of it. Rates are in bytes a second.
struct LinkFigures {
  std::uint64_t use = 0;
  std::uint64_t limit = 0;  ///< 0 while none is known.
  double share = 0;
  Duration queueing{};
  std::uint64_t datagrams = 0;
  std::uint64_t datagram_limit = 0;  ///< 0 while none is known.

  explicit LinkFigures(const reply::Status& status) {
    std::uint64_t known = 0;
    double asked = 0;
    for (const report::Load& load : status.shards) {
      use += load.link_use_bytes_per_s;
      datagrams += load.datagram_use;
      datagram_limit += load.datagram_limit > 0 ? load.datagram_limit : load.datagram_use;
      known += load.link_limit_bytes_per_s;
      limit += load.link_limit_bytes_per_s > 0 ? load.link_limit_bytes_per_s : load.link_use_bytes_per_s;
      asked += load.link_share * static_cast<double>(load.link_limit_bytes_per_s);
      queueing = std::max(queueing, load.link_queueing);
    }
    if (known == 0) limit = 0;
    if (std::ranges::none_of(status.shards, &report::Load::datagram_limit)) datagram_limit = 0;
    share = known > 0 ? asked / static_cast<double>(known) : 0;
  }
};

}  // namespace tw
