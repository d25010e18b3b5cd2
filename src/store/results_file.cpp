#include "store/results_file.h"

#include "store/results_format.h"

namespace tw {

using namespace results_format;
using sqlite::fail_as_corrupt;

namespace {

bool is_refused(const store::Task& task, const ResultsFile::Refusal& refusal) {
  if (store::grows(task)) return true;
  return refusal.all_writes &&
         (std::holds_alternative<store::Settle>(task) || std::holds_alternative<store::Drop>(task) ||
          std::holds_alternative<store::MarkUnfinished>(task) ||
          std::holds_alternative<store::DropTail>(task) || std::holds_alternative<store::Expire>(task) ||
          std::holds_alternative<store::Redate>(task) || std::holds_alternative<store::Tidy>(task));
}

}  // namespace

ResultsFile::ResultsFile(const std::filesystem::path& file, std::int64_t noted_commits, bool takes_writes)
    : database_(file, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE) {
  const bool is_alone = !takes_writes && sqlite::lacks_room_for_index(file);
  if (is_alone) database_.keep_index_in_memory();
  // The log is synced before any of it is moved, and can be read where it is.
  const auto sync_log = [&] {
    try {
      checkpoint();
    } catch (const sqlite::Error& error) {
      if (takes_writes || !error.is_failed_write()) throw;
    }
  };
  if (!takes_writes && database_.integer("PRAGMA user_version") > 0) sync_log();
  bring_up_to_date(database_);
  database_.keep_log_files();
  if (takes_writes && database_.in_transaction()) database_.run("COMMIT");
  // It is never committed, so not even the deletion of a rotten row gets into the log.
  if (is_alone && !database_.in_transaction()) database_.run("BEGIN");
  only_reads_ = database_.in_transaction();
  read_tallies();
  if (sqlite::Rows row = database_.query("SELECT commits, noise FROM file"); row.next()) {
    commits_ = std::max(row.integer(0), noted_commits);
    if (!row.blob(1).empty()) witness_ = store::witness_from(text_of(row.blob(1)));
  } else {
    fail_as_corrupt("the count of commits is missing");
  }
  database_.watch_log();
  // A crash can leave a commit in the log, readable but never synced.
  sync_log();
}

bool ResultsFile::gives_up_index() {
  if (database_.can_write_index()) return false;
  database_.leave_log_at_close();
  return true;
}

void ResultsFile::read_tallies() {
  tallies_.assign(kSlotCount, {});
  for (sqlite::Rows rows = database_.query("SELECT slot, count, digest FROM slots"); rows.next();) {
    const auto slot = static_cast<std::size_t>(rows.integer(0));
    if (slot >= kSlotCount) fail_as_corrupt("a slot's number is out of range");
    tallies_[slot] = {rows.integer(1), static_cast<Digest>(rows.integer(2))};
  }
}

std::vector<store::Outcome> ResultsFile::execute(const std::vector<store::Job>& jobs,
                                                 const std::optional<Refusal>& refusal) {
  std::vector<store::Outcome> outcomes;
  outcomes.reserve(jobs.size());
  const std::int64_t changes = database_.changes();
  if (!only_reads_) database_.run("BEGIN");
  for (const store::Job& job : jobs) {
    now_s_ = job.now_s;
    store::Answer answer = refusal && is_refused(job.task, *refusal)
                               ? store::Answer(refusal->failed)
                               : std::visit([this](const auto& task) { return perform(task); }, job.task);
    outcomes.push_back({job.number, std::move(answer), std::exchange(damaged_, false)});
  }
  note_tallies();
  note_blocks();
  const std::int64_t commits = commits_ + (database_.changes() != changes ? 1 : 0);
  if (commits != commits_ && only_reads_) throw std::runtime_error("the disk is full");
  if (commits != commits_) database_.run("UPDATE file SET commits = ?", commits);
  if (!only_reads_) database_.run("COMMIT");
  commits_ = commits;
  return outcomes;
}

void ResultsFile::roll_back() {
  if (database_.in_transaction()) database_.run("ROLLBACK");
  tallies_changed_.clear();
  blocks_written_.clear();
  first_marked_block_ = 0;
  read_tallies();
}

store::Space ResultsFile::space() {
  const auto page = static_cast<std::uint64_t>(database_.integer("PRAGMA page_size"));
  const auto all = static_cast<std::uint64_t>(database_.integer("PRAGMA page_count"));
  const auto free = static_cast<std::uint64_t>(database_.integer("PRAGMA freelist_count"));
  return {.used_bytes = (all - free) * page, .free_bytes = free * page};
}

std::optional<store::Copy> ResultsFile::read(const MatchId& match) {
  {
    // By way of the rowid, so that a damaged index cannot pass one row off as another.
    sqlite::Rows rows =
        database_.query("SELECT * FROM results WHERE rowid = (SELECT rowid FROM results WHERE id = ?)",
                        ByteView(match.bytes));
    if (!rows.next()) return std::nullopt;
    if (std::optional<store::Copy> copy = copy_in(rows); copy && copy->match == match) return copy;
  }
  cleanse(slot_of(match));
  return std::nullopt;
}

/// Deletes the slot's damaged rows, and makes its tally true.
void ResultsFile::cleanse(Slot slot) {
  const IdRange range{slot};
  Tally found;
  std::vector<std::int64_t> rotten;
  // SQLite would take the id from the index, and never look at the row's own.
  for (sqlite::Rows rows = database_.query(
           "SELECT own.id, own.settled, own.checksum, own.result, own.stored_at, own.rowid, listed.id FROM "
           "results AS listed LEFT JOIN results AS own ON own.rowid = listed.rowid "
           "WHERE listed.id BETWEEN ? AND ?",
           ByteView(range.first().bytes), ByteView(range.last().bytes));
       rows.next();) {
    if (id_in(rows, 0) != id_in(rows, kRowidColumn + 1)) fail_as_corrupt("a row does not match the index");
    if (const std::optional<store::Copy> copy = copy_in(rows)) {
      found = {found.count + 1, found.digest ^ digest_of(copy->match)};
    } else {
      rotten.push_back(rows.integer(kRowidColumn));
    }
  }
  if (rotten.empty() && found == tallies_[slot]) return;
  damaged_ = true;
  for (const std::int64_t row : rotten) database_.run("DELETE FROM results WHERE rowid = ?", row);
  set_tally(slot, found);
}

void ResultsFile::set_tally(Slot slot, Tally tally) {
  tallies_[slot] = tally;
  tallies_changed_.insert(slot);
}

void ResultsFile::note_tallies() {
  for (const Slot slot : std::exchange(tallies_changed_, {})) {
    database_.run("REPLACE INTO slots VALUES(?, ?, ?)", std::int64_t{slot}, tallies_[slot].count,
                  static_cast<std::int64_t>(tallies_[slot].digest));
  }
}

void ResultsFile::insert(store::Copy copy, std::int64_t stored_at_s) {
  copy.stored_at_s = stored_at_s;
  database_.run("INSERT INTO results VALUES(?, ?, ?, ?, ?)", ByteView(copy.match.bytes), flags_of(copy),
                checksum_of(copy), ByteView(copy.result), date_column_of(copy));
  if (copy.expired() && !store::is_open(copy)) return;
  if (copy.expired())
    first_marked_block_ = std::min(first_marked_block_, database_.last_rowid() / kRowsPerBlock);
  const std::int64_t date_s = store::is_open(copy) ? store::kUndated : stored_at_s;
  std::int64_t& oldest =
      blocks_written_.try_emplace(database_.last_rowid() / kRowsPerBlock, date_s).first->second;
  oldest = std::min(oldest, date_s);
}

/// An UPDATE would leave an emptied copy's pages in place, nearly empty. A DELETE gives them back.
void ResultsFile::replace(const store::Copy& copy) {
  database_.run("DELETE FROM results WHERE id = ?", ByteView(copy.match.bytes));
  insert(copy, copy.stored_at_s);
}

void ResultsFile::rewrite(const store::Copy& copy) {
  database_.run("UPDATE results SET settled = ?, checksum = ?, stored_at = ? WHERE id = ?", flags_of(copy),
                checksum_of(copy), date_column_of(copy), ByteView(copy.match.bytes));
}

void ResultsFile::keep(const store::Copy& copy, std::int64_t now_s) {
  if (const std::optional<store::Copy> held = read(copy.match)) {
    if (copy.settled) perform(store::Settle{copy.match});
    if (const std::optional<store::Copy> learned = store::learned_from(copy, *held))
      held->expired() || learned->expired() ? replace(*learned) : rewrite(*learned);
    return;
  }
  insert(copy, store::date_for(copy, now_s));
  database_.run("DELETE FROM unfinished WHERE id = ?", ByteView(copy.match.bytes));
  if (const std::optional<MatchEnding> ending = ending_of(copy.result)) endings_.add(*ending, now_s_);
  const Slot slot = slot_of(copy.match);
  set_tally(slot, {tallies_[slot].count + 1, tallies_[slot].digest ^ digest_of(copy.match)});
}

store::Answer ResultsFile::perform(const store::Put& put) {
  keep(put.copy, now_s_);
  tails_.add(put.tail);
  return store::Done{};
}

store::Answer ResultsFile::perform(const store::PutAll& put) {
  for (const store::Copy& copy : put.copies) keep(copy, store::kUndated);
  tails_.add(put.tail);
  return store::Done{};
}

store::Answer ResultsFile::perform(const store::Settle& settle) {
  if (std::optional<store::Copy> copy = read(settle.match); copy && !copy->settled) {
    copy->settled = true;
    rewrite(*copy);
  }
  return store::Done{};
}

store::Answer ResultsFile::perform(const store::Get& get) {
  store::Copies found;
  for (const MatchId& match : get.matches) {
    if (std::optional<store::Copy> copy = read(match))
      found.copies.push_back(store::as_read_from(witness_, std::move(*copy)));
  }
  return found;
}

store::Answer ResultsFile::perform(const store::Summarize& /*summarize*/) {
  store::Summary summary;
  summary.may_have_open = may_have_open();
  summary.may_have_old_marks = summary.may_have_open && may_have_old_marks();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (tallies_[slot].count == 0) continue;
    const auto count = static_cast<std::uint64_t>(tallies_[slot].count);
    summary.count += count;
    summary.slots.push_back({slot, tallies_[slot].digest, count});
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
  if (list.range.bits == kSlotBits && found != tallies_[list.range.slot()])
    fail_as_corrupt("a slot does not match its tally");
  if (list.with_open) held.open = open_among(held.ids);
  if (list.with_old_marks) held.old_marks = old_marks_in(list.range);
  return held;
}

store::Answer ResultsFile::perform(const store::Scrub& scrub) {
  if (scrub.drops_caches) database_.drop_caches();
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
  if (mark.unfinished) {
    database_.run(
        "INSERT INTO unfinished SELECT ?1, ?2, ?3 WHERE NOT EXISTS (SELECT 1 FROM results WHERE id = ?1) "
        "ON CONFLICT DO UPDATE SET game = ?2, checksum = ?3 WHERE length(?2) > 0",
        ByteView(mark.match.bytes), bytes_of(mark.game_name), checksum_of(mark));
  } else {
    database_.run("DELETE FROM unfinished WHERE id = ?", ByteView(mark.match.bytes));
  }
  return store::Done{};
}

store::Answer ResultsFile::perform(const store::ListUnfinished& /*list*/) {
  store::Unfinished unfinished{.tails = tails_.list()};
  for (sqlite::Rows rows = database_.query("SELECT * FROM unfinished"); rows.next();) {
    std::optional<store::MarkUnfinished> note = note_in(rows);
    if (!note) fail_as_corrupt("the note of an unfinished match is damaged");
    unfinished.games.emplace(note->match, std::move(note->game_name));
  }
  return unfinished;
}

}  // namespace tw
