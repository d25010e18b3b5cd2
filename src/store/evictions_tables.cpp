#include "store/evictions_tables.h"

namespace tw {
namespace {

constexpr std::int64_t kEvictedIdsPerPage = 2048;
/// Our own are remembered in about a sixteenth of the room, and others' in a quarter of that.
constexpr std::uint64_t kBytesPerOwnId = 1024;
constexpr std::uint64_t kBytesPerOthersId = 4 * kBytesPerOwnId;
constexpr std::uint64_t kCountedBytesMin = 1U << 20;

std::int64_t ids_in(std::uint64_t allowed_bytes, std::uint64_t bytes_per_id) {
  return static_cast<std::int64_t>(std::max(kCountedBytesMin, allowed_bytes) / bytes_per_id);
}

}  // namespace

void EvictionsTables::add_own(std::int64_t recording, std::uint64_t allowed_bytes) {
  database_.run("REPLACE INTO evicted SELECT id FROM recordings WHERE number = ?", recording);
  database_.run("DELETE FROM evicted WHERE rowid <= (SELECT max(rowid) FROM evicted) - ?",
                ids_in(allowed_bytes, kBytesPerOwnId));
}

void EvictionsTables::add_others(const std::vector<MatchId>& matches, std::uint64_t allowed_bytes) {
  if (matches.empty()) return;
  for (const MatchId& match : matches) add_other(match.bytes);
  database_.run("DELETE FROM evicted_elsewhere WHERE rowid <= (SELECT max(rowid) FROM evicted_elsewhere) - ?",
                ids_in(allowed_bytes, kBytesPerOthersId));
}

/// Its second column tells its rows from those of `evicted` in a salvage.
void EvictionsTables::add_other(ByteView id) {
  database_.run(
      "CREATE TABLE IF NOT EXISTS evicted_elsewhere(number INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE)");
  database_.run("INSERT OR IGNORE INTO evicted_elsewhere(id) VALUES(?)", id);
}

bool EvictionsTables::take_in(const LooseRow& row) {
  const bool own = row.columns.size() == 1 && decode<MatchId>(row.blob(0));
  const bool others = row.columns.size() == 2 && decode<MatchId>(row.blob(1));
  if (own) database_.run("INSERT OR IGNORE INTO evicted VALUES(?)", row.blob(0));
  if (others) add_other(row.blob(1));
  return own || others;
}

std::int64_t EvictionsTables::number_of(const MatchId& match) {
  sqlite::Rows rows = database_.query("SELECT rowid FROM evicted WHERE id = ?", ByteView{match.bytes});
  return rows.next() ? rows.integer(0) : 0;
}

bool EvictionsTables::has_others() {
  return database_.integer("SELECT count(*) FROM sqlite_schema WHERE name = 'evicted_elsewhere'") != 0;
}

bool EvictionsTables::is_evicted_elsewhere(const MatchId& match) {
  return has_others() &&
         database_.query("SELECT 1 FROM evicted_elsewhere WHERE id = ?", ByteView{match.bytes}).next();
}

recording::Listed EvictionsTables::list(const recording::List& list) {
  recording::Listed listed{list.question, true};
  const bool own = list.of == recording::List::Of::kEvicted;
  if (!own && !has_others()) return listed;
  for (sqlite::Rows rows = database_.query(
           own ? "SELECT rowid, id FROM evicted WHERE rowid < ? ORDER BY rowid DESC LIMIT ?"
               : "SELECT rowid, id FROM evicted_elsewhere WHERE rowid < ? ORDER BY rowid DESC LIMIT ?",
           list.after != 0 ? static_cast<std::int64_t>(list.after) : INT64_MAX, kEvictedIdsPerPage);
       rows.next();) {
    listed.next = rows.integer(0);
    if (const std::optional<MatchId> match = decode<MatchId>(rows.blob(1))) listed.matches.push_back(*match);
  }
  return listed;
}

}  // namespace tw
