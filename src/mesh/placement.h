// Where a running match's seats belong. Its authority asks, a few times a second at most.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "mesh/mesh.h"
#include "mesh/recruits.h"
#include "spec/match_spec.h"

namespace tw {

/// The match in question, which `view.self` leads.
struct Placing {
  const MeshView& view;
  const MatchId& match;
  const MatchSpec& spec;
  std::span<const RelayId> standbys;  ///< Those that are well, and that mean to stay.
  std::span<const RelayId> avoid;     ///< Relays that lately refused or failed this match.
  Instant now;
  bool lost_a_seat = false;      ///< So have many others, most likely, and they all choose at once.
  Recruits* recruits = nullptr;  ///< Its thread's. Each standby that is chosen is added.
  RelayId relieves = kNoRelay;   ///< A draining relay. Those that leave after it may be chosen too.
  /// Those of `avoid` that said no, as for lack of memory. Unlike a slow member of the cell, they make way
  /// for a spare.
  std::span<const RelayId> refusers{};
  /// The part of its thread's cycle, from 0 up to 1, on whose beat the match ticks. Only if matches are
  /// spread over all of that.
  std::optional<std::pair<double, double>> beat{};
  Duration tenure{};           ///< For how long we have led it.
  bool was_sent_here = false;  ///< By choice: it was not born here, and fled no trouble.
};

/// The seats of this match's group when it is whole: fewer than the mesh's, if it is allowed fewer sites.
std::size_t group_size(const Mesh& mesh, const MatchSpec& spec);

/// The relay for one more standby, on a site that neither we nor `standbys` use.
std::optional<RelayId> choose_standby(const Placing& placing);

/// The same on a site that the group uses already, the one with the fewest seats.
std::optional<RelayId> choose_site_mate(const Placing& placing);

/// The standbys in the order in which they should succeed us. If there are more than a whole group
/// needs, the last is the one to let go.
std::vector<RelayId> rank_standbys(const Placing& placing);

/// The first heir could not lead all that it would inherit from our site, and another standby has room. The
/// seats should be put in the order of rank_standbys(). Only enough matches are told so to end the excess.
bool heir_is_overbooked(const Placing& placing, RelayId first_heir);

/// A relay, perhaps a standby, that the match prefers or that serves its players clearly better than we do,
/// has room, and has been well for long enough that the match will not flap. Or, while the match's thread is
/// overloaded, the next best with room. Few matches get an answer at once, so that they do not swamp it.
std::optional<RelayId> better_authority(const Placing& placing);

/// A relay that would make a clearly better standby than the worst of `standbys`, or that has room to
/// inherit the match when they have none. Or one that has room, in place of one that is ailing.
std::optional<RelayId> better_standby(const Placing& placing);

/// Whether a match that is limited to these sites, if any, may run on a relay. One that says it has moved
/// must be allowed at both places.
bool is_within(std::span<const std::string> allowed_sites, const MeshView& view, const Relay& relay);

/// By its own verdict: see control::Vitals.
bool is_ailing(const MeshView& view, RelayId relay);

/// Our latest round trip to a relay, or a cautious guess.
Duration round_trip_to(const MeshView& view, RelayId relay);

/// Whether a group, the authority first, is too small or too spread out to resume within a second.
bool is_far_flung(const MeshView& view, std::span<const RelayId> seats);

}  // namespace tw
