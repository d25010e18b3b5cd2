#include "store/results_format.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "store/endings_tables.h"

namespace tw::results_format {
namespace {

constexpr std::int64_t kApplicationId = 0x54575253;  // "TWRS"
constexpr std::int64_t kFormatVersion = 6;

/// Rows are appended in the order that they come, and only the small index is in the random order of ids.
/// `slots` holds what repair compares, so that a start reads no results.
constexpr const char* kSchemaOf1 = R"(
  CREATE TABLE results(id BLOB NOT NULL UNIQUE, settled INTEGER NOT NULL, checksum INTEGER NOT NULL,
                       result BLOB NOT NULL);
  CREATE TABLE slots(slot INTEGER PRIMARY KEY, count INTEGER NOT NULL, digest INTEGER NOT NULL);
)";

/// No row is rewritten. Those of version 1 have no date, until tidying gives them one. `unlogged` holds
/// the range of them whose endings have yet to be logged.
constexpr const char* kFrom1To2 = R"(
  ALTER TABLE results ADD COLUMN stored_at INTEGER NOT NULL DEFAULT 0;
  CREATE TABLE unfinished(id BLOB PRIMARY KEY) WITHOUT ROWID;
  CREATE TABLE unlogged(after INTEGER NOT NULL, last INTEGER NOT NULL);
  INSERT INTO unlogged SELECT 0, rowid FROM results ORDER BY rowid DESC LIMIT 1;
)";

/// Version 2's index of dates took a random write for each repaired row. `blocks` says instead when each
/// block is next worth a look.
constexpr const char* kFrom2To3 = R"(
  DROP INDEX IF EXISTS unexpired;
  CREATE TABLE blocks(number INTEGER PRIMARY KEY, oldest INTEGER NOT NULL);
  CREATE INDEX by_age ON blocks(oldest);
  CREATE TABLE probe(number INTEGER PRIMARY KEY, noise BLOB NOT NULL);
)";

/// Version 4 has kDateFixedFlag, and gives no date to a block that may hold an open copy. In version 5 old
/// marks are open too. So all blocks are due at once, and their rows get checksums that cover the dates.
constexpr const char* kFrom3Or4To5 = R"(
  DELETE FROM blocks;
  WITH RECURSIVE next(row) AS (
    SELECT min(rowid) FROM results UNION ALL
    SELECT (SELECT min(rowid) FROM results WHERE rowid >= (row / {0} + 1) * {0}) FROM next WHERE row NOT NULL)
  INSERT INTO blocks SELECT row / {0}, 0 FROM next WHERE row NOT NULL;
  ALTER TABLE unfinished ADD COLUMN game BLOB;
)";

/// In version 6 a salvage can find and check the rows of `unfinished`, marks name their games, and the log of
/// endings can have gaps. For `file`, see store/commit_count.h and control/results/witnesses.h.
constexpr const char* kFrom5To6 = R"(
  ALTER TABLE unfinished RENAME TO unchecked;
  CREATE TABLE unfinished(id BLOB NOT NULL UNIQUE, game BLOB NOT NULL, checksum INTEGER NOT NULL);
  ALTER TABLE pulled ADD COLUMN pulled_at INTEGER NOT NULL DEFAULT 0;
  UPDATE pulled SET pulled_at = (
    SELECT max(logged_at & 0xffffffff) FROM (SELECT logged_at FROM endings ORDER BY position DESC LIMIT 1000));
  CREATE TABLE file(commits INTEGER NOT NULL, noise BLOB);
  INSERT INTO file VALUES(0, (SELECT noise FROM probe));
)";

void add_checksums_to_unfinished(sqlite::Database& database) {
  for (sqlite::Rows rows = database.query("SELECT id, game FROM unchecked"); rows.next();) {
    const std::optional<MatchId> id = id_in(rows, 0);
    if (!id) continue;
    database.run("INSERT OR IGNORE INTO unfinished VALUES(?, ?, ?)", rows.blob(0), rows.blob(1),
                 checksum_of(store::MarkUnfinished{*id, true, std::string(text_of(rows.blob(1)))}));
  }
  database.run_script("DROP TABLE unchecked");
}

/// All that versions 1 and 2 had.
std::uint64_t checksum_without_date(const store::Copy& copy) {
  const std::uint64_t seed = scatter(digest_of(copy.match), static_cast<std::uint64_t>(flags_of(copy)));
  return XXH3_64bits_withSeed(copy.result.data(), copy.result.size(), seed);
}

std::optional<store::Copy> checked_copy(const auto& row) {
  const std::optional<MatchId> match = decode<MatchId>(row.blob(0));
  if (!match) return std::nullopt;
  const ByteView result = row.blob(3);
  const std::int64_t flags = row.integer(1);
  store::Copy copy{*match, Bytes(result.begin(), result.end()), (flags & kSettledFlag) != 0, row.integer(4),
                   (flags & kDateFixedFlag) != 0};
  if (copy.expired() && copy.date_fixed)
    copy.game = static_cast<GameTag>(std::exchange(copy.stored_at_s, store::kUndated));
  const std::int64_t checksum = row.integer(kChecksumColumn);
  if (checksum == checksum_of(copy)) return copy;
  if (checksum != static_cast<std::int64_t>(checksum_without_date(copy))) return std::nullopt;
  if (!is_plausible(copy.stored_at_s)) copy.stored_at_s = store::kUndated;
  return copy;
}

std::optional<store::MarkUnfinished> checked_note(const auto& row) {
  const std::optional<MatchId> match = decode<MatchId>(row.blob(0));
  if (!match) return std::nullopt;
  const store::MarkUnfinished note{*match, true, std::string(text_of(row.blob(1)))};
  return checksum_of(note) == row.integer(2) ? std::optional(note) : std::nullopt;
}

}  // namespace

void bring_up_to_date(sqlite::Database& database) {
  const bool ours = database.integer("PRAGMA application_id") == kApplicationId;
  const std::int64_t version = database.integer("PRAGMA user_version");
  if (ours && version > kFormatVersion) {
    throw TooNew(
        fmt::format("its format is version {}, and this release reads up to {}", version, kFormatVersion));
  }
  const bool empty = database.integer("SELECT count(*) FROM sqlite_schema") == 0;
  if (!empty && !(ours && version >= 1)) sqlite::fail_as_corrupt("it is not a file of results");

  // The kernel caches the file too, in memory that it can take back. Ours needs to hold only one batch.
  database.run_script(
      "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cell_size_check = ON;"
      "PRAGMA secure_delete = ON;"
      "PRAGMA cache_size = -2048; PRAGMA journal_size_limit = 16777216");
  if (!empty && version == kFormatVersion) return;
  // One transaction: a crash leaves the file as it was. A new file takes the same steps as an old one.
  std::string steps = empty ? kSchemaOf1 : "";
  if (empty || version < 2) steps += std::string(kFrom1To2) + EndingsTables::kSchema;
  if (empty || version < 3) steps += kFrom2To3;
  if (empty || version < 5) steps += fmt::format(kFrom3Or4To5, kRowsPerBlock);
  steps += kFrom5To6;
  // Expiry overwrites what it deletes. A dropped index is not worth the room that this takes in the log.
  database.run_script("PRAGMA secure_delete = OFF; BEGIN; " + steps);
  add_checksums_to_unfinished(database);
  database.run_script(
      fmt::format("PRAGMA application_id = {}; PRAGMA user_version = {}; PRAGMA secure_delete = ON",
                  kApplicationId, kFormatVersion));
}

bool may_have_old_marks(const std::filesystem::path& file, bool reading_rows) {
  try {
    sqlite::Database database(file, SQLITE_OPEN_READONLY);
    if (!reading_rows) return database.query("SELECT 1 FROM blocks WHERE oldest = 0").next();
    return database
        .query(
            "SELECT 1 FROM blocks CROSS JOIN results WHERE oldest = 0 AND results.rowid BETWEEN number * ?1 "
            "AND (number + 1) * ?1 - 1 AND length(result) = 0 AND settled & ?2 = 0",
            kRowsPerBlock, kDateFixedFlag)
        .next();
  } catch (const sqlite::Error&) {
    return false;
  }
}

std::int64_t flags_of(const store::Copy& copy) {
  return (copy.settled ? kSettledFlag : 0) | (copy.date_fixed ? kDateFixedFlag : 0);
}

std::int64_t date_column_of(const store::Copy& copy) {
  return copy.expired() && copy.date_fixed ? copy.game : copy.stored_at_s;
}

std::int64_t checksum_of(const store::MarkUnfinished& note) {
  return static_cast<std::int64_t>(scatter(digest_of(note.match), scatter_text(note.game_name)));
}

std::int64_t checksum_of(const store::Copy& copy) {
  return static_cast<std::int64_t>(
      scatter(checksum_without_date(copy), static_cast<std::uint64_t>(date_column_of(copy))));
}

bool is_plausible(std::int64_t date_s) {
  constexpr std::int64_t k2020 = 1'577'836'800;
  return date_s >= k2020 && date_s <= std::numeric_limits<std::int32_t>::max();
}

std::optional<MatchId> id_in(const sqlite::Rows& rows, int column) {
  return decode<MatchId>(rows.blob(column));
}

std::optional<store::Copy> copy_in(const sqlite::Rows& rows) {
  return checked_copy(rows);
}

std::optional<store::Copy> copy_in(const LooseRow& row) {
  return checked_copy(row);
}

std::optional<store::MarkUnfinished> note_in(const sqlite::Rows& rows) {
  return checked_note(rows);
}

std::optional<store::MarkUnfinished> note_in(const LooseRow& row) {
  return checked_note(row);
}

}  // namespace tw::results_format
