#include "shard/authority/seeder.h"

namespace tw {

bool Seeder::wants_snapshot() const {
  return office_.leader.wants_snapshot() && context_.egress.budgets.admits(Traffic::kBulk);
}

bool Seeder::wants_sheaf() const {
  return office_.tape != nullptr && office_.leader.wants_sheaf() &&
         context_.egress.budgets.admits(Traffic::kBulk);
}

bool Seeder::wants_packing(Instant now) const {
  return context_.packer.is_free(now) &&
         (office_.state.owes_checkpoint() || wants_snapshot() || wants_sheaf());
}

void Seeder::pack(Instant now) {
  if (!wants_packing(now)) return;
  if (!wants_snapshot()) {
    if (!wants_sheaf()) return office_.state.send_checkpoint(office_.referee);
    const auto sheaf = [&](recording::Position from, LogIndex through) {
      return office_.tape->unplaced_between(from, through, office_.group.log());
    };
    return office_.leader.send_sheaf(sheaf, now);
  }
  std::optional<Snapshot> snapshot = office_.state.snapshot(office_.leader.saw_divergence());
  if (!snapshot) return;
  ++context_.counters.snapshots_sent;
  if (office_.tape != nullptr)
    snapshot->sheaf = office_.tape->unplaced_through(snapshot->index, office_.group.log());
  office_.leader.send_snapshot(*std::move(snapshot), now);
}

}  // namespace tw
