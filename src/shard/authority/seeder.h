// Sends an authority's state to standbys: snapshots to new ones, and checkpoints to those that do not replay.
#pragma once

#include "shard/authority/office.h"

namespace tw {

class Seeder {
 public:
  Seeder(ShardContext& context, const Office& office) : context_(context), office_(office) {}

  /// A standby is waiting for one, and the shard has room to make it.
  [[nodiscard]] bool wants_packing(Instant now) const;
  /// Makes it, between ticks.
  void pack(Instant now);

 private:
  [[nodiscard]] bool wants_snapshot() const;

  ShardContext& context_;
  const Office& office_;
};

}  // namespace tw
