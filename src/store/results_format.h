// How results.db is laid out: its schema in each version, and its rows.
#pragma once

#include "control/results/store.h"
#include "store/sqlite.h"
#include "store/wreck_pages.h"

namespace tw::results_format {

/// The file is ours, but from a later release. It must be left alone.
struct TooNew : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Expiry looks at rows in blocks of this many, by their rowids.
inline constexpr std::int64_t kRowsPerBlock = 256;
/// Among the columns that copy_in() reads, and after them.
inline constexpr int kChecksumColumn = 2;
inline constexpr int kRowidColumn = 5;
/// In the column `settled`.
inline constexpr std::int64_t kSettledFlag = 1;
inline constexpr std::int64_t kDateFixedFlag = 2;

/// Makes the tables in an empty file, and migrates those of an earlier version. That leaves a transaction
/// open.
void bring_up_to_date(sqlite::Database& database);

/// As in store::Summary, of a file that is up to date. Unless `reading_rows`, which can take long, it says
/// yes if any row may be open. It says no if the file cannot be read.
bool may_have_old_marks(const std::filesystem::path& file, bool reading_rows);

/// For the column `settled`.
std::int64_t flags_of(const store::Copy& copy);
/// For the column `stored_at`. A copy that was emptied by a fixed date has its game there.
std::int64_t date_column_of(const store::Copy& copy);
/// SQLite checks its own structure, but not the bytes in a row.
std::int64_t checksum_of(const store::Copy& copy);
std::int64_t checksum_of(const store::MarkUnfinished& note);
/// Of a date that an earlier format kept with no checksum: whether Tidewater existed then.
bool is_plausible(std::int64_t date_s);
std::optional<MatchId> id_in(const sqlite::Rows& rows, int column);
/// From the columns id, settled, checksum, result and stored_at. Nothing if the row is damaged.
std::optional<store::Copy> copy_in(const sqlite::Rows& rows);
std::optional<store::Copy> copy_in(const LooseRow& row);
/// Likewise, from a row of `unfinished`.
std::optional<store::MarkUnfinished> note_in(const sqlite::Rows& rows);
std::optional<store::MarkUnfinished> note_in(const LooseRow& row);

}  // namespace tw::results_format
