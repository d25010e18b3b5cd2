#include "store/results_format.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "store/endings_tables.h"

namespace tw::results_format {
namespace {

constexpr std::int64_t kApplicationId = 0x54575253;  // "TWRS"
constexpr std::int64_t kFormatVersion = 2;

/// Rows are appended in the order that they come, and only the small index is in the random order of ids.
/// `slots` holds what repair compares, so that a start reads no results.
constexpr const char* kSchemaOf1 = R"(
  CREATE TABLE results(id BLOB NOT NULL UNIQUE, settled INTEGER NOT NULL, checksum INTEGER NOT NULL,
                       result BLOB NOT NULL);
  CREATE TABLE slots(slot INTEGER PRIMARY KEY, count INTEGER NOT NULL, digest INTEGER NOT NULL);
)";

/// No row is rewritten. Those of version 1 have no date, so they count as stored now. `unlogged` holds the
/// range of them whose endings have yet to be logged.
constexpr const char* kFrom1To2 = R"(
  ALTER TABLE results ADD COLUMN stored_at INTEGER NOT NULL DEFAULT {};
  CREATE INDEX unexpired ON results(stored_at) WHERE length(result) > 0;
  CREATE TABLE unfinished(id BLOB PRIMARY KEY) WITHOUT ROWID;
  CREATE TABLE unlogged(after INTEGER NOT NULL, last INTEGER NOT NULL);
  INSERT INTO unlogged SELECT 0, rowid FROM results ORDER BY rowid DESC LIMIT 1;
)";

}  // namespace

void bring_up_to_date(sqlite::Database& database, std::int64_t now_s) {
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
      "PRAGMA cache_size = -2048; PRAGMA journal_size_limit = 16777216");
  if (!empty && version == kFormatVersion) return;
  // One transaction: a crash leaves the file as it was. A new file takes the same steps as an old one.
  database.run_script(fmt::format(
      "BEGIN; {} {} {} PRAGMA application_id = {}; PRAGMA user_version = {}; COMMIT", empty ? kSchemaOf1 : "",
      fmt::format(kFrom1To2, now_s), EndingsTables::kSchema, kApplicationId, kFormatVersion));
}

std::int64_t checksum_of(const store::Copy& copy) {
  const std::uint64_t seed = scatter(digest_of(copy.match), copy.settled ? 1 : 0);
  return static_cast<std::int64_t>(XXH3_64bits_withSeed(copy.result.data(), copy.result.size(), seed));
}

std::optional<MatchId> id_in(const sqlite::Rows& rows, int column) {
  return decode<MatchId>(rows.blob(column));
}

std::optional<store::Copy> copy_in(const sqlite::Rows& rows) {
  const std::optional<MatchId> match = id_in(rows, 0);
  if (!match) return std::nullopt;
  const ByteView result = rows.blob(3);
  store::Copy copy{*match, Bytes(result.begin(), result.end()), rows.integer(1) != 0};
  return checksum_of(copy) == rows.integer(2) ? std::optional(std::move(copy)) : std::nullopt;
}

}  // namespace tw::results_format
