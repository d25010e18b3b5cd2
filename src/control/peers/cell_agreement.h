// Keeps this relay's cells the same as the others'. Probes carry the version of the sender's CellMap, and
// whoever has a higher one sends it. The first relay that is up revises it.
//
// Nothing waits for that relay: each plans from the last map and its own mesh file. If two revise it at once,
// across a partition, one version wins afterwards.
#pragma once

#include "control/context.h"
#include "control/peers/round_trip_table.h"
#include "mesh/cells.h"

namespace tw::control {

class CellAgreement {
 public:
  explicit CellAgreement(const Context& context) : context_(context) {}

  [[nodiscard]] const CellMap& map() const { return map_; }
  /// Whether it was news.
  bool on(CellMap map);

  void mesh_changed() { cells_.reset(); }
  /// Of the context's mesh.
  [[nodiscard]] const std::shared_ptr<const Cells>& cells();
  void revise(const RoundTripTable& round_trips);
  /// Whether the map has joined relays that we may only be too young to have heard of.
  [[nodiscard]] bool may_lack_members() const;
  [[nodiscard]] Instant started_at() const { return started_at_; }

 private:
  const Context& context_;
  Instant started_at_ = context_.now;
  CellMap map_;
  std::shared_ptr<const Cells> cells_;  ///< Null when they must be planned again.
};

}  // namespace tw::control
