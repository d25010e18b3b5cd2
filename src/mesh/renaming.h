// A match knows sites by name, and the mesh file may give a site another.
#pragma once

#include "mesh/mesh.h"
#include "spec/match_spec.h"

namespace tw {

/// The oldest first.
using FormerMeshes = std::span<const std::shared_ptr<const Mesh>>;

/// Digests of a site's relays and their numeric addresses: as a match's seats first knew it, and as they last
/// did. They travel with the match, since a relay that has restarted knows no former mesh.
struct SitePrints {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  /// An excluded site that has been seen beside this one.
  struct Other {
    std::uint32_t name = 0;     ///< A digest.
    RelayId relay = kNoRelay;   ///< One of its listed relays.
    bool has_lost_one = false;  ///< It had another there before, or none.

    void fields(auto& io) { io(name, relay, has_lost_one); }
  };
  std::vector<Other> others{};

  void fields(auto& io) { io(first, last, others); }
};

/// What a request's allowed sites mean to the relay that read it. The founder may have another mesh file.
struct SitesMeant {
  std::vector<std::uint64_t> digests{};
  std::vector<SitePrints::Other> others{};

  static SitesMeant by(const Mesh& mesh, const MatchSpec& spec);
  /// Those that a seat with that relay's file would have taken.
  [[nodiscard]] std::vector<SitePrints> prints() const;

  void fields(auto& io) { io(digests, others); }
};

/// Puts new names in the spec. A site has been renamed if its name has gone, and its last relays are at a new
/// site that has only relays which it had, at the numeric addresses that they had, and has never had any
/// other. Anything else may be a move, which a limit must not follow. `prints` are those of follow_prints().
void follow_renaming(MatchSpec& spec, FormerMeshes former, const Mesh& mesh,
                     std::span<const SitePrints> prints = {});

/// The same for allowed sites that no former mesh had, by their `prints`, which it keeps up to date.
void follow_prints(MatchSpec& spec, std::vector<SitePrints>& prints, FormerMeshes former, const Mesh& mesh);

}  // namespace tw
