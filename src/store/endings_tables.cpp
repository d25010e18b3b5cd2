#include "store/endings_tables.h"

#include "store/results_format.h"

namespace tw {
namespace {

std::int64_t stored(std::uint64_t word) {
  return static_cast<std::int64_t>(word);
}

/// In `pulled`, in place of a relay: the log is EndingsPage::partial.
constexpr std::int64_t kPartial = -1;
/// Likewise: the date of our first pull from any log. It stands for those that have yet to give us a row.
constexpr std::int64_t kFirstPull = -2;
/// Likewise: the last Skip that counted, with its log in place of a position.
constexpr std::int64_t kLastSkip = -3;

constexpr std::uint64_t kDateMask = 0xffff'ffff;

/// The chain does not cover a row's date, so its upper half is a check on its lower.
std::int64_t checked_date(std::int64_t date_s) {
  const std::uint64_t date = static_cast<std::uint64_t>(date_s) & kDateMask;
  return stored((scatter(date, kDateMask) & ~kDateMask) | date);
}

/// An earlier format had no check.
std::int64_t date_in(std::int64_t column) {
  if (column == checked_date(column)) return stored(static_cast<std::uint64_t>(column) & kDateMask);
  return results_format::is_plausible(column) ? column : store::kUndated;
}

}  // namespace

/// The oldest row is never read out. It stands for all that was trimmed, so that the next can be checked.
const char* const EndingsTables::kSchema = R"(
  CREATE TABLE endings(position INTEGER PRIMARY KEY, chain INTEGER NOT NULL, logged_at INTEGER NOT NULL,
                       id BLOB NOT NULL, lost INTEGER NOT NULL, ending BLOB NOT NULL, UNIQUE(id, lost));
  INSERT INTO endings VALUES(0, 0, 0, x'', 0, x'');
  CREATE TABLE pulled(relay INTEGER PRIMARY KEY, position INTEGER NOT NULL, chain INTEGER NOT NULL);
)";

LogMark EndingsTables::mark_from(sqlite::Rows rows) {
  if (!rows.next()) sqlite::fail_as_corrupt("the log of endings is empty");
  return {kNoRelay, static_cast<std::uint64_t>(rows.integer(0)), static_cast<std::uint64_t>(rows.integer(1))};
}

LogMark EndingsTables::newest() {
  return mark_from(database_.query("SELECT position, chain FROM endings ORDER BY position DESC LIMIT 1"));
}

LogMark EndingsTables::oldest() {
  return mark_from(database_.query("SELECT position, chain FROM endings ORDER BY position LIMIT 1"));
}

std::optional<LogMark> EndingsTables::pulled_from(RelayId relay) {
  sqlite::Rows rows =
      database_.query("SELECT position, chain FROM pulled WHERE relay = ?", static_cast<std::int64_t>(relay));
  if (!rows.next()) return std::nullopt;
  return LogMark{relay, static_cast<std::uint64_t>(rows.integer(0)),
                 static_cast<std::uint64_t>(rows.integer(1))};
}

void EndingsTables::add(const MatchEnding& ending, std::int64_t now_s) {
  const ByteView id(ending.match.bytes);
  const std::int64_t lost = ending.presumed_lost ? 1 : 0;
  if (database_.query("SELECT 1 FROM endings WHERE id = ? AND lost <= ?", id, lost).next()) return;
  append(id, ending.presumed_lost, encode(ending), now_s);
}

void EndingsTables::append(ByteView id, bool lost, ByteView ending, std::int64_t now_s) {
  const LogMark last = newest();
  database_.run("INSERT INTO endings VALUES(?, ?, ?, ?, ?, ?)", stored(last.position + 1),
                stored(chain_after(last.chain, ending)), checked_date(now_s), id, std::int64_t{lost ? 1 : 0},
                ending);
}

/// Its id is unique, and too short for a match's.
void EndingsTables::add_gap(std::int64_t now_s) {
  append(encode(newest().position), false, {}, now_s);
}

void EndingsTables::begin_with_gap() {
  if (newest().position == 0) add_gap(store::kUndated);
}

void EndingsTables::note_skip(const store::LogEndings::Stretch& stretch, std::int64_t now_s) {
  const auto pulled_at = [&](RelayId log) {
    sqlite::Rows rows =
        database_.query("SELECT pulled_at FROM pulled WHERE relay IN (?, ?) ORDER BY relay = ?",
                        static_cast<std::int64_t>(log), kFirstPull, kFirstPull);
    return rows.next() ? std::optional(date_in(rows.integer(0))) : std::nullopt;
  };
  std::optional<Skip> last;
  if (sqlite::Rows rows =
          database_.query("SELECT position, pulled_at FROM pulled WHERE relay = ?", kLastSkip);
      rows.next())
    last = {static_cast<RelayId>(rows.integer(0)), date_in(rows.integer(1))};
  if (leaves_gap({stretch.after.relay, now_s}, stretch.second_copies, pulled_at, last)) add_gap(now_s);
  if (last) {
    database_.run("REPLACE INTO pulled VALUES(?, ?, 0, ?)", kLastSkip, static_cast<std::int64_t>(last->log),
                  checked_date(last->at_s));
  }
}

LogMark EndingsTables::add(const store::LogEndings& task, std::int64_t now_s) {
  if (task.stretch) {
    const auto& [after, end, partial, skips, second_copies] = *task.stretch;
    if (partial) database_.run("INSERT OR IGNORE INTO pulled VALUES(?, 0, 0, 0)", kPartial);
    if (const LogMark held = pulled_from(after.relay).value_or(LogMark{after.relay}); held != after)
      return held;
    const auto source = static_cast<std::int64_t>(after.relay);
    if (skips) note_skip(*task.stretch, now_s);
    if (now_s != store::kUndated)
      database_.run("INSERT OR IGNORE INTO pulled VALUES(?, 0, 0, ?)", kFirstPull, checked_date(now_s));
    database_.run("REPLACE INTO pulled VALUES(?, ?, ?, ?)", source, stored(end.position), stored(end.chain),
                  checked_date(now_s));
  }
  const LogMark before = task.stretch ? LogMark{} : newest();
  for (const MatchEnding& ending : task.endings) add(ending, now_s);
  if (task.stretch) return task.stretch->end;
  return newest() != before ? newest() : LogMark{};
}

EndingsPage EndingsTables::read(const store::ReadEndings& task) {
  if (task.drops_caches) database_.drop_caches();
  EndingsPage page{.end = task.after ? *task.after : newest(),
                   .partial = database_.query("SELECT 1 FROM pulled WHERE relay = ?", kPartial).next()};
  sqlite::Rows fit = database_.query("SELECT 1 FROM endings WHERE position = ? AND chain = ?",
                                     stored(page.end.position), stored(page.end.chain));
  if (!fit.next()) {
    const LogMark first = oldest();
    page.rewound = page.end.position >= first.position;
    page.trimmed = first.position > 0;
    page.end = first;
  }
  std::size_t bytes = 0;
  for (sqlite::Rows rows =
           database_.query("SELECT position, chain, ending FROM endings WHERE position > ? ORDER BY position",
                           stored(page.end.position));
       rows.next();) {
    page.more = page.endings.size() >= task.limit || bytes >= EndingsPage::kBytesMax;
    if (page.more) return page;
    const ByteView encoded = rows.blob(2);
    page.end = {kNoRelay, page.end.position + 1, chain_after(page.end.chain, encoded)};
    std::optional<MatchEnding> ending = decode<MatchEnding>(encoded);
    if ((!ending && !encoded.empty()) || rows.integer(0) != stored(page.end.position) ||
        rows.integer(1) != stored(page.end.chain))
      sqlite::fail_as_corrupt("the log of endings has a broken chain");
    bytes += encoded.size();
    page.gap |= !ending;
    if (ending) page.endings.push_back(*std::move(ending));
  }
  for (const RelayId other : task.others) {
    if (const std::optional<LogMark> mark = pulled_from(other)) page.covered.push_back(*mark);
  }
  return page;
}

bool EndingsTables::trim(std::int64_t horizon_s, std::int64_t limit) {
  const std::int64_t first = stored(oldest().position);
  std::int64_t last_due = first;
  // A row without a sound date goes with the next that has one.
  for (sqlite::Rows rows = database_.query(
           "SELECT position, logged_at FROM endings WHERE position > ? ORDER BY position", first);
       last_due - first < limit && rows.next();) {
    const std::int64_t date_s = date_in(rows.integer(1));
    if (date_s > horizon_s) break;
    if (date_s != store::kUndated) last_due = rows.integer(0);
  }
  if (last_due > first) database_.run("DELETE FROM endings WHERE position < ?", last_due);
  return last_due - first >= limit;
}

}  // namespace tw
