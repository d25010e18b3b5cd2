#include "shard/authority/seeder.h"

namespace tw {

bool Seeder::wants_snapshot() const {
  return office_.leader.wants_snapshot() && context_.egress.budgets.admits(Traffic::kBulk);
}

bool Seeder::wants_packing(Instant now) const {
  return context_.packer.is_free(now) && (office_.state.owes_checkpoint() || wants_snapshot());
}

void Seeder::pack(Instant now) {
  if (!wants_packing(now)) return;
  if (!wants_snapshot()) return office_.state.send_checkpoint(office_.referee);
  std::optional<Snapshot> snapshot = office_.state.snapshot(office_.leader.saw_divergence());
  if (!snapshot) return;
  ++context_.counters.snapshots_sent;
  if (office_.tape != nullptr) {
    snapshot->sheaf = office_.tape->unplaced_through(snapshot->index, office_.group.log());
    if (office_.group.condition.lacks_pieces) snapshot->sheaf.more_from = 1;
  }
  office_.leader.send_snapshot(*std::move(snapshot), now);
}

}  // namespace tw
