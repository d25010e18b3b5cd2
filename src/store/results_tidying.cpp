// The work on results.db that can wait: expiry, and bringing an earlier format's rows up to date.
#include "store/results_file.h"
#include "store/results_format.h"

namespace tw {

using namespace results_format;

namespace {

/// A few milliseconds' work, so that saving is not held up.
constexpr std::int64_t kTidiedPerJob = 256;
constexpr std::size_t kBlocksPerJob = 4;
/// Repair puts results of every age into one block, so that a large store may have hundreds due each second.
/// While more than so many are, each is read only this often. Otherwise a copy is emptied as it falls due.
constexpr std::size_t kPromptBlocksMax = 32;
constexpr std::int64_t kVisitsPerRetention = 100;
/// A new block's first visit is early by up to this, so that a batch's entries share pages of the index.
constexpr std::int64_t kFirstVisitGridS = 3600;

}  // namespace

store::Answer ResultsFile::perform(const store::Tidy& tidy) {
  if (tidy.probe) database_.run("REPLACE INTO probe VALUES(0, randomblob(8))");
  // Nothing is emptied before its ending is logged.
  if (log_older_results()) return store::Tidied{true};
  if (now_s_ == store::kUndated) return store::Tidied{};

  const std::int64_t horizon_s = store::horizon_of(now_s_, tidy.retention_s);
  note_blocks();
  std::vector<std::int64_t> blocks;
  for (sqlite::Rows rows =
           database_.query("SELECT number FROM blocks WHERE oldest BETWEEN 1 AND ? ORDER BY oldest LIMIT ?",
                           horizon_s, std::int64_t{kPromptBlocksMax + 1});
       rows.next();) {
    blocks.push_back(rows.integer(0));
  }
  const std::int64_t rest_s = blocks.size() > kPromptBlocksMax ? tidy.retention_s / kVisitsPerRetention : 0;
  bool more = blocks.size() > kBlocksPerJob;
  if (more) blocks.resize(kBlocksPerJob);
  std::int64_t changed = 0;
  std::vector<MatchId> due;
  for (const std::int64_t block : blocks) {
    more |= changed >= kTidiedPerJob;
    if (changed < kTidiedPerJob) changed += tidy_block(block, tidy.retention_s, rest_s, due);
  }
  more |= tidy_open_blocks(tidy.retention_s, changed, due);
  if (tidy.expired_through_s > horizon_s) list_through_line(horizon_s, tidy.expired_through_s, due);
  if (tidy.retention_s != 0)
    more |= endings_.trim(now_s_ - std::max(tidy.retention_s, kEndingsKeptMinS), kTidiedPerJob);
  return store::Tidied{more, std::move(due)};
}

/// They take turns, since a copy stays open while one of its homes is silent. Returns whether to go on at
/// once, as one of these has no open copy left, and others wait.
bool ResultsFile::tidy_open_blocks(std::uint32_t retention_s, std::int64_t changed,
                                   std::vector<MatchId>& due) {
  std::vector<std::int64_t> blocks;
  for (const std::int64_t first : {next_open_block_, std::int64_t{0}}) {
    for (sqlite::Rows rows = database_.query(
             "SELECT number FROM blocks WHERE oldest = 0 AND number >= ? ORDER BY number", first);
         blocks.size() <= kBlocksPerJob && rows.next();) {
      if (std::ranges::count(blocks, rows.integer(0)) == 0) blocks.push_back(rows.integer(0));
    }
  }
  bool closed = false;
  for (std::size_t nth = 0; nth < blocks.size(); ++nth) {
    if (nth == kBlocksPerJob || changed >= kTidiedPerJob) return closed;
    changed += tidy_block(blocks[nth], retention_s, 0, due);
    closed |= !database_.query("SELECT 1 FROM blocks WHERE number = ? AND oldest = 0", blocks[nth]).next();
    next_open_block_ = blocks[nth] + 1;
  }
  return false;
}

/// One block in turn. Its date stays true, since the line may be taken back.
void ResultsFile::list_through_line(std::int64_t horizon_s, std::int64_t line_s, std::vector<MatchId>& due) {
  const auto [after_s, after_block] = std::max(std::exchange(listed_by_line_, {}), {horizon_s + 1, -1});
  if (sqlite::Rows next = database_.query(
          "SELECT oldest, number FROM blocks WHERE (oldest, number) > (?, ?) AND oldest <= ? ORDER BY 1, 2",
          after_s, after_block, line_s);
      next.next()) {
    listed_by_line_ = {next.integer(0), next.integer(1)};
  } else {
    return;
  }
  const std::int64_t block = listed_by_line_.second;
  std::int64_t oldest = line_s + 1;
  for (sqlite::Rows rows =
           database_.query("SELECT * FROM results WHERE rowid BETWEEN ? AND ? AND length(result) > 0",
                           block * kRowsPerBlock, (block + 1) * kRowsPerBlock - 1);
       rows.next();) {
    const std::optional<store::Copy> copy = copy_in(rows);
    if (!copy || !copy->is_due(line_s)) continue;
    due.push_back(copy->match);
    oldest = std::min(oldest, copy->stored_at_s);
  }
  database_.run("UPDATE blocks SET oldest = ?1 WHERE number = ?2 AND oldest < ?1", oldest, block);
}

/// It reads a few blocks each time, and says yes until it has read all that are open.
bool ResultsFile::may_have_old_marks() {
  constexpr int kBlocksPerLook = 16;
  for (int looked = 0; looked < kBlocksPerLook; ++looked, ++first_marked_block_) {
    sqlite::Rows open = database_.query(
        "SELECT number FROM blocks WHERE oldest = 0 AND number >= ? ORDER BY number", first_marked_block_);
    if (!open.next()) return false;
    first_marked_block_ = open.integer(0);
    const std::int64_t first = first_marked_block_ * kRowsPerBlock;
    sqlite::Rows marks = database_.query(
        "SELECT 1 FROM results WHERE rowid BETWEEN ? AND ? AND length(result) = 0 AND settled & ? = 0", first,
        first + kRowsPerBlock - 1, kDateFixedFlag);
    if (marks.next()) break;
  }
  return true;
}

bool ResultsFile::may_have_open() {
  note_blocks();
  return database_.integer("SELECT EXISTS(SELECT 1 FROM blocks WHERE oldest = 0)") != 0;
}

std::vector<MatchId> ResultsFile::open_among(const std::vector<MatchId>& ids) {
  std::vector<MatchId> open;
  if (!may_have_open()) return open;
  for (const MatchId& match : ids) {
    if (const std::optional<store::Copy> copy = read(match); copy && store::is_open(*copy))
      open.push_back(match);
  }
  return open;
}

std::vector<MatchId> ResultsFile::old_marks_in(const IdRange& range) {
  std::vector<MatchId> marks;
  if (!may_have_open()) return marks;
  const MatchId first = range.first();
  const MatchId last = range.last();
  // The index of ids gives the block, and CASE keeps the rows of other blocks from being read.
  for (sqlite::Rows rows = database_.query(
           "SELECT id, settled, checksum, result, stored_at FROM results WHERE id BETWEEN ? AND ? AND CASE "
           "WHEN EXISTS(SELECT 1 FROM blocks WHERE number = results.rowid / ? AND oldest = 0) "
           "THEN length(result) = 0 END ORDER BY id",
           ByteView(first.bytes), ByteView(last.bytes), kRowsPerBlock);
       rows.next();) {
    if (const std::optional<store::Copy> copy = copy_in(rows); copy && store::is_open(*copy))
      marks.push_back(copy->match);
  }
  return marks;
}

/// Returns whether there may be more to do.
bool ResultsFile::log_older_results() {
  std::int64_t count = 0;
  std::int64_t last = 0;
  for (sqlite::Rows rows = database_.query(
           "SELECT id, settled, checksum, result, stored_at, results.rowid FROM unlogged CROSS JOIN results "
           "WHERE results.rowid > after AND results.rowid <= last LIMIT ?",
           kTidiedPerJob);
       rows.next(); ++count) {
    last = rows.integer(kRowidColumn);
    const std::optional<store::Copy> copy = copy_in(rows);
    if (const auto ending = copy ? ending_of(copy->result) : std::nullopt) endings_.add(*ending, now_s_);
  }
  if (count > 0) database_.run("UPDATE unlogged SET after = ?", last);
  if (count > 0 && count < kTidiedPerJob) database_.run("DELETE FROM unlogged");
  return count == kTidiedPerJob;
}

/// Adds the rows that are due or open. Returns how many there are, with those that it rewrote.
std::int64_t ResultsFile::tidy_block(std::int64_t block, std::uint32_t retention_s, std::int64_t rest_s,
                                     std::vector<MatchId>& due) {
  const std::int64_t horizon_s = store::horizon_of(now_s_, retention_s);
  const std::int64_t due_before = std::ssize(due);
  std::vector<store::Copy> to_rewrite;
  std::optional<std::int64_t> oldest;
  bool any_open = false;
  for (sqlite::Rows rows =
           database_.query("SELECT id, settled, checksum, result, stored_at FROM results "
                           "WHERE rowid BETWEEN ? AND ? AND (length(result) > 0 OR settled & ? = 0)",
                           block * kRowsPerBlock, (block + 1) * kRowsPerBlock - 1, kDateFixedFlag);
       rows.next();) {
    std::optional<store::Copy> copy = copy_in(rows);
    if (!copy) continue;  // The scrub will find it.
    const bool open = store::is_open(*copy);
    if (copy->expired() && !open) continue;
    any_open |= open;
    if (open || copy->stored_at_s <= horizon_s) {
      due.push_back(copy->match);
      oldest = horizon_s;
      continue;
    }
    oldest = std::min(copy->stored_at_s, oldest.value_or(copy->stored_at_s));
    if (checksum_of(*copy) != rows.integer(kChecksumColumn)) to_rewrite.push_back(*std::move(copy));
  }
  for (const store::Copy& copy : to_rewrite) rewrite(copy);
  if (oldest) {
    database_.run("UPDATE blocks SET oldest = ? WHERE number = ?",
                  any_open ? store::kUndated : std::max(*oldest, horizon_s + 1 + rest_s), block);
  } else {
    database_.run("DELETE FROM blocks WHERE number = ?", block);
  }
  return std::ssize(due) - due_before + std::ssize(to_rewrite);
}

store::Answer ResultsFile::perform(const store::Expire& expire) {
  const std::optional<store::Copy> copy = read(expire.match);
  if (copy && !copy->expired()) replace(store::mark_of(*copy, expire.date_fixed));
  if (copy && copy->expired() && store::is_open(*copy)) rewrite(store::mark_of(*copy, expire.date_fixed));
  return store::Done{};
}

store::Answer ResultsFile::perform(const store::Redate& redate) {
  std::optional<store::Copy> copy = read(redate.match);
  if (copy && store::dating_of(*copy) == store::Dating::kOpen) {
    copy->stored_at_s = redate.stored_at_s;
    copy->date_fixed = redate.date_fixed;
    rewrite(*copy);
  }
  return store::Done{};
}

void ResultsFile::note_blocks() {
  for (const auto& [block, oldest] : std::exchange(blocks_written_, {})) {
    database_.run("INSERT INTO blocks VALUES(?1, ?2) ON CONFLICT DO UPDATE SET oldest = ?2 WHERE oldest > ?2",
                  block, oldest - oldest % kFirstVisitGridS);
  }
}

}  // namespace tw
