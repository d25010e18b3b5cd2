// The mesh as its file describes it, and as one relay has lately measured it.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "crypto/keys.h"

namespace tw {

/// A position in Mesh::sites. It can change when the file does, so it is never sent or stored.
using SiteIndex = std::uint16_t;

/// One socket of a relay: its control plane's, or one of its shards'. Port `n` listens `n` ports above
/// the relay's address.
using PortIndex = std::uint8_t;
inline constexpr PortIndex kControlPort = 0;

struct Site {
  std::string name;
};

struct Relay {
  RelayId id{};
  std::string name;
  SiteIndex site = 0;
  std::uint8_t threads = 1;
  Address address;        ///< Where players reach it.
  Address trunk_address;  ///< Where other relays do.

  /// The port of the shard that serves a match.
  [[nodiscard]] PortIndex port_for(const MatchId& match) const {
    return static_cast<PortIndex>(1 + match.lane() % threads);
  }
};

struct Mesh {
  Secret secret{};
  std::uint8_t seats = 3;  ///< In a whole group: 3 or 5, and fewer if there are fewer sites.
  std::vector<Site> sites;
  std::vector<Relay> relays;  ///< In rising order of id.

  [[nodiscard]] const Relay* find(RelayId id) const {
    const auto found = std::ranges::lower_bound(relays, id, {}, &Relay::id);
    return found != relays.end() && found->id == id ? &*found : nullptr;
  }
  [[nodiscard]] std::size_t group_size() const { return std::min<std::size_t>(seats, sites.size()); }
};

/// Immutable once shared. The control plane hands its shards a new one several times a second.
struct MeshView {
  std::shared_ptr<const Mesh> mesh;
  RelayId self{};
};

}  // namespace tw
