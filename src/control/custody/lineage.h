// Where saved results may be, as far as one relay knows. It is kept on disk beside them.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "control/custody/absences.h"
#include "control/custody/departures.h"
#include "control/custody/expiry.h"
#include "control/custody/roster.h"

namespace tw {

/// Tells a secret from others, and gives nothing of it away.
inline Secret name_of_secret(const Secret& secret) {
  return derive(secret, "name of secret");
}

/// If `past` is kKnown, every saved result is on `copies` of its homes under `current` or one of `former`.
/// While there are `absences`, other relays may hold it in their place.
struct Lineage {
  enum class Past : std::uint8_t {
    kUnknown,     ///< The disk is new. Any relay that we have not compared with may have run without us.
    kUnreadable,  ///< The record is damaged, so even comparing with every relay in the file proves nothing.
    kKnown,
  };

  Roster current;              ///< Empty if there is no record.
  std::vector<Roster> former;  ///< Those whose results have yet to reach their present homes.
  Past past = Past::kUnknown;
  bool refilling = true;  ///< Our disk may have lost copies, and repair has yet to bring them back.
  /// While there are former rosters: the run in which we first heard from each relay.
  std::map<RelayId, std::uint64_t> first_runs;
  Expiry expiry{};
  /// Our disk may have lost copies whose others are only on relays that have left since a former roster.
  bool stranded = false;
  Absences absences{};
  /// Relays have joined the mesh so lately that a match may still be running on some that we have forgotten.
  bool joined = false;
  /// Those that our own mesh files have named, the latest last. They need nobody's signature.
  std::vector<GameVersion> builds{};
  /// The names of the secrets that our mesh files have had alone. None of them is the new one of a rotation.
  std::vector<Secret> secrets{};
  Departures departures{};
  /// Not stored. Each has the record written, so that its deletion overrules the guards of no later reload.
  std::uint64_t reloads = 0;
  bool old_marks = false;              ///< Not stored. As in store::Summary.
  bool fronted = false;                ///< An entry relay has joined the mesh, however long ago.
  Format format = kOurFormats.oldest;  ///< The newest that this relay has written.

  /// Returns whether the roster has changed.
  bool take_up(const Mesh& mesh, RelayId self);

  bool operator==(const Lineage&) const = default;
};

/// What must be durable before `self` acts on `next`, if anything: the guards of its next start go by it.
/// That is so if the homes change, or the retention becomes shorter than `retention_s`.
[[nodiscard]] std::optional<Lineage> record_for(const Mesh& next, Lineage lineage, RelayId self,
                                                std::uint32_t retention_s);

/// Why taking up `next` could lose the last copy of a result, if it could. `compared`: the relays whose
/// results `self` has fetched since they last started or changed their homes.
[[nodiscard]] std::optional<std::string> objection_to(const Mesh& next, const Lineage& lineage, RelayId self,
                                                      const std::set<RelayId>& compared = {});

/// Likewise, while our disk may have old marks: each passes for a copy, and the only true one may be on any
/// other relay. `drained`: those that have proved that it is not on theirs.
[[nodiscard]] std::optional<std::string> objection_for_old_marks(const Mesh& next, const Lineage& lineage,
                                                                 const std::set<RelayId>& drained = {});

/// The names of the relays that shared a slot with `self` under a former roster, and are not in the present.
[[nodiscard]] std::vector<std::string> departed_fellows(const Lineage& lineage, RelayId self);

/// What is left to guard once the operator has given up whatever `next` leaves behind.
[[nodiscard]] Lineage given_up_for(const Mesh& next, const Lineage& lineage);

}  // namespace tw
