#include "store/results_file.h"

#include "store/results_format.h"

namespace tw {

using namespace results_format;
using sqlite::fail_as_corrupt;

namespace {

/// A few milliseconds' work, so that saving is not held up.
constexpr std::int64_t kTidiedPerJob = 256;

bool writes(const store::Task& task) {
  return std::holds_alternative<store::Put>(task) || std::holds_alternative<store::Settle>(task) ||
         std::holds_alternative<store::Drop>(task) || std::holds_alternative<store::MarkUnfinished>(task) ||
         std::holds_alternative<store::LogEndings>(task) || std::holds_alternative<store::Expire>(task) ||
         std::holds_alternative<store::Tidy>(task);
}

}  // namespace

ResultsFile::ResultsFile(const std::filesystem::path& file, Calendar calendar)
    : calendar_(std::move(calendar)),
      now_s_(calendar_()),
      database_(file, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE),
      tallies_(kSlotCount) {
  bring_up_to_date(database_, now_s_);
  for (sqlite::Rows rows = database_.query("SELECT slot, count, digest FROM slots"); rows.next();) {
    const auto slot = static_cast<std::size_t>(rows.integer(0));
    if (slot >= kSlotCount) fail_as_corrupt("a slot's number is out of range");
    tallies_[slot] = {rows.integer(1), static_cast<Digest>(rows.integer(2))};
  }
  // A crash can leave a commit in the log, readable but never synced. This syncs it.
  database_.run("PRAGMA wal_checkpoint(PASSIVE)");
}

std::vector<store::Outcome> ResultsFile::execute(const std::vector<store::Job>& jobs,
                                                 const std::optional<store::Failed>& refusal) {
  std::vector<store::Outcome> outcomes;
  outcomes.reserve(jobs.size());
  now_s_ = calendar_();
  database_.run("BEGIN");
  for (const store::Job& job : jobs) {
    store::Answer answer = refusal && writes(job.task)
                               ? store::Answer(*refusal)
                               : std::visit([this](const auto& task) { return perform(task); }, job.task);
    outcomes.push_back({job.number, std::move(answer), std::exchange(damaged_, false)});
  }
  database_.run("COMMIT");
  return outcomes;
}

std::uint32_t ResultsFile::age_of(std::int64_t stored_at_s) const {
  constexpr std::int64_t kAgeMaxS = std::numeric_limits<std::uint32_t>::max();
  return static_cast<std::uint32_t>(now_s_ - std::clamp(stored_at_s, now_s_ - kAgeMaxS, now_s_));
}

std::optional<store::Copy> ResultsFile::read(const MatchId& match) {
  {
    // By way of the rowid, so that a damaged index cannot pass one row off as another.
    sqlite::Rows rows =
        database_.query("SELECT * FROM results WHERE rowid = (SELECT rowid FROM results WHERE id = ?)",
                        ByteView(match.bytes));
    if (!rows.next()) return std::nullopt;
    if (std::optional<store::Copy> copy = copy_in(rows); copy && copy->match == match) {
      if (!copy->expired()) copy->age_s = age_of(rows.integer(4));
      return copy;
    }
  }
  cleanse(slot_of(match));
  return std::nullopt;
}

/// Deletes the slot's damaged rows, and makes its tally true.
void ResultsFile::cleanse(Slot slot) {
  const IdRange range{slot};
  Tally found;
  std::vector<std::int64_t> rotten;
  for (sqlite::Rows rows = database_.query(
           "SELECT id, settled, checksum, result, rowid FROM results WHERE id BETWEEN ? AND ?",
           ByteView(range.first().bytes), ByteView(range.last().bytes));
       rows.next();) {
    if (const std::optional<store::Copy> copy = copy_in(rows)) {
      found = {found.count + 1, found.digest ^ digest_of(copy->match)};
    } else {
      rotten.push_back(rows.integer(4));
    }
  }
  if (rotten.empty() && found == tallies_[slot]) return;
  damaged_ = true;
  for (const std::int64_t row : rotten) database_.run("DELETE FROM results WHERE rowid = ?", row);
  set_tally(slot, found);
}

void ResultsFile::set_tally(Slot slot, Tally tally) {
  tallies_[slot] = tally;
  database_.run("REPLACE INTO slots VALUES(?, ?, ?)", std::int64_t{slot}, tally.count,
                static_cast<std::int64_t>(tally.digest));
}

store::Answer ResultsFile::perform(const store::Put& put) {
  const store::Copy& copy = put.copy;
  if (read(copy.match)) return copy.settled ? perform(store::Settle{copy.match}) : store::Done{};
  database_.run("INSERT INTO results VALUES(?, ?, ?, ?, ?)", ByteView(copy.match.bytes),
                std::int64_t{copy.settled}, checksum_of(copy), ByteView(copy.result), now_s_ - copy.age_s);
  database_.run("DELETE FROM unfinished WHERE id = ?", ByteView(copy.match.bytes));
  if (const std::optional<MatchEnding> ending = ending_of(copy.result)) endings_.add(*ending, now_s_);
  const Slot slot = slot_of(copy.match);
  set_tally(slot, {tallies_[slot].count + 1, tallies_[slot].digest ^ digest_of(copy.match)});
  return store::Done{};
}

store::Answer ResultsFile::perform(const store::Settle& settle) {
  if (std::optional<store::Copy> copy = read(settle.match); copy && !copy->settled) {
    copy->settled = true;
    database_.run("UPDATE results SET settled = 1, checksum = ? WHERE id = ?", checksum_of(*copy),
                  ByteView(settle.match.bytes));
  }
  return store::Done{};
}

store::Answer ResultsFile::perform(const store::Get& get) {
  store::Copies found;
  for (const MatchId& match : get.matches) {
    if (std::optional<store::Copy> copy = read(match)) found.copies.push_back(std::move(*copy));
  }
  return found;
}

store::Answer ResultsFile::perform(const store::Summarize& /*summarize*/) {
  store::Summary summary;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (tallies_[slot].count == 0) continue;
    summary.count += static_cast<std::uint64_t>(tallies_[slot].count);
    summary.slots.push_back({slot, tallies_[slot].digest});
  }
  return summary;
}

store::Answer ResultsFile::perform(const store::List& list) {
  const MatchId first = list.range.first();
  const MatchId last = list.range.last();
  store::Ids held;
  Tally found;
  for (sqlite::Rows rows = database_.query("SELECT id FROM results WHERE id BETWEEN ? AND ? ORDER BY id",
                                           ByteView(first.bytes), ByteView(last.bytes));
       rows.next();) {
    const std::optional<MatchId> id = id_in(rows, 0);
    if (!id || *id < (held.ids.empty() ? first : held.ids.back()) || *id > last)
      fail_as_corrupt("the index is out of order");
    held.ids.push_back(*id);
    found = {found.count + 1, found.digest ^ digest_of(*id)};
  }
  if (list.range.bits != kSlotBits || found == tallies_[list.range.slot()]) return held;
  fail_as_corrupt("a slot does not match its tally");
}

store::Answer ResultsFile::perform(const store::Scrub& scrub) {
  cleanse(scrub.slot);
  return store::Done{};
}

store::Answer ResultsFile::perform(const store::Drop& drop) {
  if (tallies_[drop.slot].digest != drop.digest) return store::Done{};
  const IdRange range{drop.slot};
  database_.run("DELETE FROM results WHERE id BETWEEN ? AND ?", ByteView(range.first().bytes),
                ByteView(range.last().bytes));
  set_tally(drop.slot, {});
  return store::Done{};
}

store::Answer ResultsFile::perform(const store::MarkUnfinished& mark) {
  database_.run(mark.unfinished ? "INSERT OR IGNORE INTO unfinished SELECT ?1 WHERE NOT EXISTS (SELECT 1 "
                                  "FROM results WHERE id = ?1)"
                                : "DELETE FROM unfinished WHERE id = ?",
                ByteView(mark.match.bytes));
  return store::Done{};
}

store::Answer ResultsFile::perform(const store::ListUnfinished& /*list*/) {
  store::Ids unfinished;
  for (sqlite::Rows rows = database_.query("SELECT id FROM unfinished ORDER BY id"); rows.next();) {
    if (const std::optional<MatchId> id = id_in(rows, 0)) unfinished.ids.push_back(*id);
  }
  return unfinished;
}

store::Answer ResultsFile::perform(const store::Tidy& tidy) {
  // Nothing is emptied before its ending is logged.
  if (log_older_results()) return store::Tidied{true};
  if (tidy.retention_s == 0) return store::Tidied{};
  const bool more = expire(now_s_ - tidy.retention_s);
  return store::Tidied{endings_.trim(now_s_ - std::max(tidy.retention_s, kEndingsKeptMinS), kTidiedPerJob) ||
                       more};
}

/// Returns whether there may be more to do, like the next.
bool ResultsFile::log_older_results() {
  std::int64_t count = 0;
  std::int64_t last = 0;
  for (sqlite::Rows rows = database_.query(
           "SELECT id, settled, checksum, result, results.rowid FROM unlogged CROSS JOIN results "
           "WHERE results.rowid > after AND results.rowid <= last LIMIT ?",
           kTidiedPerJob);
       rows.next(); ++count) {
    last = rows.integer(4);
    const std::optional<store::Copy> copy = copy_in(rows);
    if (const auto ending = copy ? ending_of(copy->result) : std::nullopt) endings_.add(*ending, now_s_);
  }
  if (count > 0) database_.run("UPDATE unlogged SET after = ?", last);
  if (count > 0 && count < kTidiedPerJob) database_.run("DELETE FROM unlogged");
  return count == kTidiedPerJob;
}

bool ResultsFile::expire(std::int64_t horizon_s) {
  std::vector<MatchId> due;
  for (sqlite::Rows rows =
           database_.query("SELECT id FROM results WHERE length(result) > 0 AND stored_at <= ? LIMIT ?",
                           horizon_s, kTidiedPerJob);
       rows.next();) {
    const std::optional<MatchId> match = id_in(rows, 0);
    if (!match) fail_as_corrupt("an id is damaged");
    due.push_back(*match);
  }
  for (const MatchId& match : due) perform(store::Expire{match});
  return std::ssize(due) == kTidiedPerJob;
}

store::Answer ResultsFile::perform(const store::Expire& expire) {
  const ByteView id(expire.match.bytes);
  if (!read(expire.match)) return store::Done{};
  // An UPDATE would leave the pages in place, nearly empty. A DELETE gives them back.
  database_.run("DELETE FROM results WHERE id = ?", id);
  database_.run("INSERT INTO results VALUES(?, 1, ?, x'', 0)", id, checksum_of({expire.match, {}, true}));
  return store::Done{};
}

}  // namespace tw
