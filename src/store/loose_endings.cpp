#include "store/loose_endings.h"

namespace tw {

bool LooseEndings::add(const LooseRow& row, std::vector<MatchEnding>& intact) {
  // As in EndingsTables::kSchema.
  constexpr std::size_t kChain = 1;
  constexpr std::size_t kEnding = 5;
  if (row.columns.size() != kEnding + 1 || row.rowid < 0) return false;
  const auto prove = [&](const LooseRow& next) {
    const auto before = chains_.find(next.rowid - 1);
    if (before == chains_.end() ||
        chain_after(before->second, next.blob(kEnding)) != static_cast<std::uint64_t>(next.integer(kChain)))
      return false;
    chains_.erase(before);
    if (!next.blob(kEnding).empty()) intact.push_back(*decode<MatchEnding>(next.blob(kEnding)));
    return true;
  };

  // The log's first row has no ending, nor has a gap.
  if (!row.blob(kEnding).empty() && !decode<MatchEnding>(row.blob(kEnding))) return false;
  const bool is_intact = prove(row);
  if (!is_intact) unproved_[row.rowid - 1] = row;
  chains_[row.rowid] = static_cast<std::uint64_t>(row.integer(kChain));
  if (const auto next = unproved_.find(row.rowid); next != unproved_.end() && prove(next->second))
    unproved_.erase(next);
  return is_intact;
}

}  // namespace tw
