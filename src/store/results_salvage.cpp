// Taking in what is left of a corrupt results.db.
#include "store/results_file.h"
#include "store/results_format.h"

namespace tw {

std::vector<bool> ResultsFile::take_in(std::span<const LooseRow> rows) {
  std::vector<bool> taken;
  std::vector<store::Job> jobs;
  store::LogEndings log;
  store::PutAll tails;
  for (const LooseRow& row : rows) {
    const std::optional<store::Copy> copy = results_format::copy_in(row);
    const std::optional<recording::Piece> piece = TailsTable::piece_in(row.blob(2), row.integer(1));
    const std::optional<store::MarkUnfinished> note = results_format::note_in(row);
    taken.push_back(copy || piece || note || loose_endings_.add(row, log.endings));
    if (piece) tails.tail.push_back(*piece);
    if (note) jobs.push_back({0, *note});
    if (!copy) continue;
    jobs.push_back({0, store::Put{*copy}});
    // A page that was freed may still hold the result as it was before.
    if (copy->expired() && store::dating_of(*copy) != store::Dating::kCopiedMark)
      jobs.push_back({0, store::Expire{copy->match, copy->date_fixed}});
  }
  jobs.push_back({0, std::move(log)});
  jobs.push_back({0, std::move(tails)});
  endings_.begin_with_gap();
  execute(jobs, std::nullopt);
  checkpoint();
  return taken;
}

}  // namespace tw
