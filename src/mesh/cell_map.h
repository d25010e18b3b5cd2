// What all relays plan their cells from, beside the mesh file. It is soft state, which spreads with the
// probes.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/wire.h"
#include "mesh/mesh.h"

namespace tw {

/// Round trips in milliseconds. Each relay's own measurements waver, differ from the others', and grow under
/// congestion. These are the same everywhere, and only ever shrink.
class SiteDistances {
 public:
  static constexpr std::uint8_t kUnknown = 0xff;

  explicit SiteDistances(std::size_t sites) : sites_(sites), rtt_ms_(sites * sites, kUnknown) {}

  [[nodiscard]] int between(SiteIndex a, SiteIndex b) const { return a == b ? 0 : rtt_ms_[a * sites_ + b]; }
  void set(SiteIndex a, SiteIndex b, int rtt_ms) {
    rtt_ms_[a * sites_ + b] = rtt_ms_[b * sites_ + a] = static_cast<std::uint8_t>(rtt_ms);
  }

 private:
  std::size_t sites_;
  std::vector<std::uint8_t> rtt_ms_;
};

/// A listed relay's own id. For a joined one, one that a restart at the same address does not change.
[[nodiscard]] RelayId lasting_id(const Relay& relay);

/// Where a relay's threads are among the cells of its region.
struct CellRun {
  RelayId relay{};          ///< Its lasting_id().
  std::uint32_t first = 0;  ///< The number of a cell.

  bool operator==(const CellRun&) const = default;
  void fields(auto& io) { io(relay, first); }
};

/// It passes between relays whose mesh files may differ.
struct CellMap {
  /// The higher wins. Its high half counts revisions, and its low half tells those of one count apart.
  std::uint64_t version = 0;
  std::vector<std::uint32_t> sites{};  ///< Hashes of their names.
  Bytes rtt_ms{};                      ///< From each site to every one before it.
  /// Of the last plan, in rising order of relay. The next keeps to them where it can.
  std::vector<CellRun> runs{};

  [[nodiscard]] SiteDistances distances_in(const Mesh& mesh) const;

  using Measurement = std::function<std::optional<int>(SiteIndex, SiteIndex)>;
  /// The next version, if the runs have changed, or some round trip is new or clearly shorter.
  [[nodiscard]] std::optional<CellMap> revised(const Mesh& mesh, const Measurement& measured_ms,
                                               std::vector<CellRun> planned = {}) const;

  void fields(auto& io) {
    io(version, sites, rtt_ms, runs);
    io.require(2 * rtt_ms.size() + sites.size() == sites.size() * sites.size() &&
               std::ranges::is_sorted(runs, {}, &CellRun::relay));
  }
};

}  // namespace tw
