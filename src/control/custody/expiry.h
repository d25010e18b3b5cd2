// How far results have expired. The mesh file says so for a retention that has been lengthened, since it
// outlives every disk and backup. A relay notes what it has found due only to hold the file to that.
#pragma once

#include "control/results/store.h"
#include "mesh/mesh.h"

namespace tw {

/// The line for a date that a relay of this mesh has found due.
[[nodiscard]] std::string expiry_line(const Mesh& mesh, std::int64_t through_s);
/// The date in the mesh's line if that is such a one, and so neither mistyped nor another mesh's.
[[nodiscard]] std::int64_t proven_expiry_s(const Mesh& mesh);

struct Expiry {
  std::int64_t through_s = store::kUndated;  ///< This relay may have called results expired up to this date.
  std::uint32_t retention_s = 0;             ///< Under which it last did. 0 if that was not recorded.

  /// By the agreed calendar and retention. Returns whether anything changed.
  bool advance(std::int64_t date_s, std::uint32_t agreed_retention_s);
  /// The agreed date when it last advanced, or an earlier one.
  [[nodiscard]] std::int64_t noted_on_s() const { return through_s + retention_s; }
  /// Why expired results could come back under `next`, if they could.
  [[nodiscard]] std::optional<std::string> objection_to(const Mesh& next, std::int64_t date_s) const;

  bool operator==(const Expiry&) const = default;
};

}  // namespace tw
