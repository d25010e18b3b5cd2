#include "store/recordings_file.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <limits>

#include "base/wire.h"
#include "recording/conclusion.h"
#include "recording/format.h"

namespace tw {

using namespace recording;

namespace {

constexpr std::int64_t kApplicationId = 0x54575243;  // "TWRC"
constexpr std::int64_t kSchemaVersion = 1;
constexpr std::int64_t kPageBytes = 4096;
/// In one transaction. Pages that move pass through the log, so a large step would need the room that it
/// frees.
constexpr std::int64_t kPagesShedMax = 4096;
/// In microseconds since 1970: the year 2112.
constexpr std::int64_t kWrittenMax = std::int64_t{1} << 52;
/// A file's time until it has learned the date: the year 2005.
constexpr std::int64_t kFirstDate = std::int64_t{1} << 50;
/// And one that has is past 2020.
constexpr std::int64_t kDatedMin = 1'577'836'800'000'000;
/// Below this, `written` is an earlier release's count of writes. Each is taken to have lasted a second.
constexpr std::int64_t kCountMax = std::int64_t{1} << 40;
constexpr std::int64_t kCountedWriteUs = 1'000'000;
/// Seats go on for a few records after the conclusion. A match that is being played is searched no further.
constexpr int kPiecesAfterConclusionMax = 8;
/// Two relays read the ages that a sweep compares at different moments.
constexpr std::uint64_t kAgeSkewUs = 2'000'000;

constexpr const char* kSchema = R"(
  CREATE TABLE recordings(number INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, length INTEGER NOT NULL,
                          written INTEGER NOT NULL);
  CREATE INDEX by_age ON recordings(written);
  CREATE TABLE pieces(recording INTEGER NOT NULL, first INTEGER NOT NULL, after INTEGER NOT NULL,
                      checksum INTEGER NOT NULL, frame BLOB NOT NULL);
  CREATE INDEX by_position ON pieces(recording, first, after);
  CREATE TABLE evicted(id BLOB NOT NULL UNIQUE);
)";

/// Every commit is synced. Checkpoints are small, so that a result's sync never waits long behind one.
constexpr const char* kSettings = R"(
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  PRAGMA wal_autocheckpoint = 512;
  PRAGMA journal_size_limit = 4194304;
  PRAGMA secure_delete = OFF;
)";

/// SQLite checks its own structure, but not the bytes in a row.
std::int64_t checksum_of(const MatchId& match, Span span, ByteView frame) {
  const Bytes name = encode(match, span);
  return static_cast<std::int64_t>(
      XXH3_64bits_withSeed(frame.data(), frame.size(), XXH3_64bits(name.data(), name.size())));
}

/// The column's upper half is a check on its lower. It is 0 while the end is not known.
std::int64_t length_column(const MatchId& match, std::optional<Position> length) {
  if (!length) return 0;
  // Two bits are always set, so that no flip of one makes it look like the bare length of an earlier release.
  constexpr std::uint64_t kAlways = 3ULL << 61;
  const auto check = static_cast<std::uint64_t>(checksum_of(match, {*length, *length}, {}));
  return static_cast<std::int64_t>(kAlways | check >> 35 << 32 | *length);
}

/// No recording is of one item, and SQLite's codes for 0 and 1 are one bit apart.
bool is_bare_length(std::int64_t column) {
  return column > 1 && column <= std::numeric_limits<Position>::max();
}

std::optional<Position> length_in(const MatchId& match, std::int64_t column) {
  const auto length = static_cast<Position>(column);
  return column == length_column(match, length) ? std::optional(length) : std::nullopt;
}

/// Earlier releases counted writes from 0 in each file, so a wreck's counts go before all of its successor's.
std::int64_t salvaged_date(std::int64_t written) {
  if (written > 0 && written < kCountMax) return written - kCountMax;
  return written < kWrittenMax ? written : 0;
}

/// In place of a frame, in a row of `pieces` whose span is empty and at the recording's end. One page of
/// `recordings` has the lengths of a hundred, so a salvage needs them from somewhere else too.
struct End {
  MatchId match;
  std::int64_t written = 0;

  void fields(auto& io) { io(match, written); }
};

bool has_date(const Offer& offer) {
  return offer.date_us > 0 && offer.date_us < kWrittenMax;
}

Span span_in(const sqlite::Rows& rows) {
  return {static_cast<Position>(rows.integer(0)), static_cast<Position>(rows.integer(1))};
}

}  // namespace

RecordingsFile::RecordingsFile(const std::filesystem::path& file, Usage& usage)
    : database_(file, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE), usage_(usage) {
  check_format();
  database_.run_script(kSettings);
  date_counted_writes();
  last_inherited_ = database_.integer("SELECT max(number) FROM recordings");
  now_us_ = std::max(kFirstDate, database_.integer("SELECT max(written) FROM recordings"));
  usage_.recordings = database_.integer("SELECT count(*) FROM recordings");
  if (database_.integer("SELECT count(*) FROM sqlite_schema WHERE name = 'file'") != 0)
    commits_ = database_.integer("SELECT commits FROM file");
  database_.watch_log();
  guard_bare_lengths();
  closed_at_us_ = now_us_;
  usage_.dated = false;
  usage_.seems_younger = usage_.recordings > 0;
  usage_.bytes = database_.integer("PRAGMA page_count") * kPageBytes;
}

/// Each file began its count at another time, but relays write at like rates and are upgraded together. So
/// counting back from now gives ages that they can compare.
void RecordingsFile::date_counted_writes() {
  const std::int64_t newest = database_.integer("SELECT max(written) FROM recordings");
  if (newest <= 0 || newest >= kCountMax) return;
  database_.run_script(
      "DROP TABLE IF EXISTS guarded; DROP TABLE IF EXISTS calendar");  // Their dates are void.
  database_.run("UPDATE recordings SET written = max(?1, ?2 - (?3 - written) * ?4) WHERE written > 0",
                kCountMax, kFirstDate, newest, kCountedWriteUs);
}

/// A file of 0.5.0 has no `calendar`, and its time was the calendar's. One that has never had a date has no
/// way to tell for how long it was closed.
void RecordingsFile::keep_time(const TaskTime& time) {
  now_us_ += time.clock_us - std::exchange(clock_us_, time.clock_us).value_or(time.clock_us);
  if (!time.calendar_offset_us) return;
  const std::int64_t date_us = time.clock_us + *time.calendar_offset_us;
  if (!lead_us_) {
    const std::optional<std::int64_t> last_lead = last_lead_us();
    const std::int64_t lead_us = last_lead.value_or(0);
    if (!last_lead) {
      for (sqlite::Rows rows = database_.query("SELECT number FROM recordings WHERE written > 0");
           rows.next();)
        written_early_.insert(rows.integer(0));
    }
    closed_for_us_ = date_us + lead_us - now_us_;
    skip_to(date_us + lead_us);
    for (const auto& [number, its_date_us] : std::exchange(early_dates_, {})) {
      database_.run("UPDATE recordings SET written = max(1, min(written, ?)) WHERE number = ?",
                    its_date_us + lead_us, number);
      has_written_ = true;
    }
    usage_.dated = true;
    usage_.seems_younger = false;
    written_early_.clear();
    lead_us_ = lead_us;
  }
  if (std::cmp_less(std::abs(now_us_ - date_us - *lead_us_), kAgeSkewUs)) return;
  lead_us_ = now_us_ - date_us;
  database_.run(
      "CREATE TABLE IF NOT EXISTS calendar(only INTEGER PRIMARY KEY, lead INTEGER NOT NULL, inverse INTEGER "
      "NOT NULL)");
  database_.run("REPLACE INTO calendar VALUES(0, ?1, ~?1)", *lead_us_);
}

std::optional<std::int64_t> RecordingsFile::last_lead_us() {
  if (lead_us_) return lead_us_;
  if (database_.integer("SELECT count(*) FROM sqlite_schema WHERE name = 'calendar'") != 0)
    return database_.integer("SELECT lead FROM calendar WHERE lead = ~inverse");
  return now_us_ >= kDatedMin ? std::optional<std::int64_t>(0) : std::nullopt;
}

std::optional<std::int64_t> RecordingsFile::date_of(const Entry& entry) {
  if (const auto given = early_dates_.find(entry.number); given != early_dates_.end()) return given->second;
  if (lead_us_ || entry.written <= 0 || written_early_.contains(entry.number)) return std::nullopt;
  const std::optional<std::int64_t> lead_us = last_lead_us();
  return lead_us ? std::optional(entry.written - *lead_us) : std::nullopt;
}

std::int64_t RecordingsFile::written_by(const Offer& offer) {
  const std::int64_t by_age =
      now_us_ - static_cast<std::int64_t>(std::min<std::uint64_t>(offer.age_us.value_or(0), now_us_ - 1));
  const std::optional<std::int64_t> lead_us = has_date(offer) ? last_lead_us() : std::nullopt;
  return lead_us ? std::clamp<std::int64_t>(*offer.date_us + *lead_us, 1, by_age) : by_age;
}

void RecordingsFile::skip_to(std::int64_t now_us) {
  if (now_us <= now_us_) return;
  for (const std::int64_t number : written_early_) {
    database_.run("UPDATE recordings SET written = written + ? WHERE number = ?", now_us - now_us_, number);
    has_written_ = true;
  }
  now_us_ = now_us;
}

void RecordingsFile::shorten_closure(std::int64_t by_us) {
  by_us = std::min(by_us, closed_for_us_);
  if (by_us <= static_cast<std::int64_t>(kAgeSkewUs)) return;
  database_.run("UPDATE recordings SET written = written + ? WHERE written BETWEEN 1 AND ? AND number <= ?",
                by_us, closed_at_us_, last_inherited_);
  has_written_ = true;
  closed_at_us_ += by_us;
  closed_for_us_ -= by_us;
}

/// `guarded` holds the latest date that we gave. A later one is an earlier release's, with a bare length.
void RecordingsFile::guard_bare_lengths() {
  begin();
  database_.run("CREATE TABLE IF NOT EXISTS guarded(only INTEGER PRIMARY KEY, written INTEGER NOT NULL)");
  const std::int64_t noted = database_.integer("SELECT written FROM guarded");
  std::vector<std::pair<MatchId, Entry>> guarded;
  for (sqlite::Rows rows =
           database_.query("SELECT number, id, length, written FROM recordings WHERE written > ?", noted);
       rows.next();) {
    const std::optional<MatchId> match = decode<MatchId>(rows.blob(1));
    if (match && is_bare_length(rows.integer(2)))
      guarded.emplace_back(*match,
                           Entry{rows.integer(0), static_cast<Position>(rows.integer(2)), rows.integer(3)});
  }
  for (const auto& [match, entry] : guarded) {
    database_.run("UPDATE recordings SET length = ? WHERE number = ?", length_column(match, entry.length),
                  entry.number);
    add_end(match, entry);
  }
  has_written_ = now_us_ > noted;
  now_us_ = std::max(now_us_, noted);
  commit();
}

/// SQLite waits for a lock only if the transaction has not read yet, and any of ours may come to write.
void RecordingsFile::begin() {
  database_.run("BEGIN IMMEDIATE");
}

void RecordingsFile::commit() {
  if (std::exchange(has_written_, false)) {
    database_.run("REPLACE INTO guarded SELECT 0, coalesce(max(written), 0) FROM recordings");
    // Not sooner, so that an earlier release's file opens on a full disk.
    database_.run("CREATE TABLE IF NOT EXISTS file(only INTEGER PRIMARY KEY, commits INTEGER NOT NULL)");
    database_.run("REPLACE INTO file VALUES(0, ?)", ++commits_);
  }
  database_.run("COMMIT");
}

void RecordingsFile::check_format() {
  const bool ours = database_.integer("PRAGMA application_id") == kApplicationId;
  const std::int64_t version = database_.integer("PRAGMA user_version");
  if (ours && version == kSchemaVersion) return;
  if (ours && version > kSchemaVersion) {
    throw sqlite::Error(
        SQLITE_MISMATCH,
        fmt::format("its format is version {}, and this release reads up to {}", version, kSchemaVersion));
  }
  if (database_.integer("SELECT count(*) FROM sqlite_schema") != 0)
    sqlite::fail_as_corrupt("it is not a file of recordings");
  database_.run_script(fmt::format(
      "PRAGMA page_size = {}; PRAGMA auto_vacuum = INCREMENTAL; BEGIN; {} PRAGMA application_id = {}; "
      "PRAGMA user_version = {}; COMMIT",
      kPageBytes, kSchema, kApplicationId, kSchemaVersion));
}

std::vector<Answer> RecordingsFile::execute(std::span<const Task> tasks, const TaskTime& time,
                                            std::uint64_t free_bytes) {
  std::vector<Answer> answers;
  begin();
  keep_time(time);
  for (const Task& task : tasks)
    answers.push_back(std::visit([this](const auto& kind) { return this->perform(kind); }, task));
  make_room(free_bytes);
  commit();
  return answers;
}

Answer RecordingsFile::perform(const Offer& offer) {
  using State = Offered::State;
  const std::optional<Entry> entry = find(offer.label.match);
  if (entry && holds(*entry, offer.label)) return Offered{offer.question, State::kHeld};
  if (!usage_.room().takes_pieces()) return Offered{offer.question, State::kRefused};
  if (!entry && evictions_.number_of(offer.label.match) != 0 && !usage_.room().has_spare() &&
      !(offer.age_us && age_of(written_by(offer)) < kept_age_us()))
    return Offered{offer.question, State::kEvicted};
  if (offer.frame.empty()) return Offered{offer.question, State::kLacking};
  add(offer);
  return Offered{offer.question, State::kHeld};
}

Answer RecordingsFile::perform(const Seek& seek) {
  if (seek.audit != 0 && audits_.insert(seek.audit).second) database_.drop_caches();
  std::optional<Entry> entry = find(seek.match);
  if (entry && entry->written > 0 && entry->written <= closed_at_us_ && seek.age_us &&
      *seek.age_us < age_of(entry->written)) {
    shorten_closure(static_cast<std::int64_t>(age_of(entry->written) - *seek.age_us));
    entry = find(seek.match);
  }
  Holdings holdings{.question = seek.question,
                    .readable = true,
                    .kept_age_us = kept_age_us(),
                    .oldest_age_us = oldest_age_us(),
                    .eviction = evictions_.number_of(seek.match),
                    .evicted_elsewhere = evictions_.is_evicted_elsewhere(seek.match),
                    .dated = usage_.dated,
                    .seems_younger = usage_.seems_younger};
  holdings.evicted = holdings.eviction != 0;
  if (!entry) return holdings;
  verify(seek, *entry);
  holdings.spans = spans(*entry, {0, std::numeric_limits<Position>::max()});
  holdings.spans.resize(std::min(holdings.spans.size(), Holdings::kSpansMax));
  holdings.unconcluded = unconcluded_in(*entry);
  holdings.length = believed_length(*entry);
  holdings.age_us = age_of(entry->written);
  holdings.date_us = date_of(*entry);
  holdings.written = entry->written;
  return holdings;
}

Answer RecordingsFile::perform(const Pull& pull) {
  constexpr std::size_t kSmallBytes = 2048;
  Pulled pulled = piece_for(pull);
  const auto bytes = [&] { return pulled.frame.size() + pulled.sequel.size(); };
  while (pull.with_sequel && pulled.span.end % kBlockItems != 0 && bytes() < kSmallBytes) {
    const Pulled next = piece_for({.match = pull.match, .position = pulled.span.end});
    if (next.frame.empty() || bytes() + next.frame.size() > Piece::kFrameBytesMax) break;
    append_section(pulled.sequel, next.frame);
    pulled.span.end = next.span.end;
  }
  return pulled;
}

Pulled RecordingsFile::piece_for(const Pull& pull) {
  const std::optional<Entry> entry = find(pull.match);
  while (entry) {
    std::int64_t damaged = 0;
    {
      sqlite::Rows rows = database_.query(
          "SELECT first, after, checksum, frame, rowid FROM pieces WHERE rowid = (SELECT rowid FROM pieces "
          "WHERE recording = ?1 AND first BETWEEN ?2 AND ?3 AND after > ?3 ORDER BY after DESC LIMIT 1)",
          entry->number, block_of(pull.position), pull.position);
      if (!rows.next()) break;
      const ByteView frame = rows.blob(3);
      if (checksum_of(pull.match, span_in(rows), frame) == rows.integer(2))
        return Pulled{pull.question, span_in(rows), {frame.begin(), frame.end()}};
      damaged = rows.integer(4);
    }
    drop_damaged(damaged);
  }
  return Pulled{pull.question};
}

void RecordingsFile::verify(const Seek& seek, Entry& entry) {
  if (seek.audit == 0 && entry.number > last_inherited_) return;
  const auto [last, first_time] = verified_.try_emplace(entry.number, seek.audit);
  if (!first_time && (seek.audit == 0 || std::exchange(last->second, seek.audit) == seek.audit)) return;
  std::vector<std::int64_t> damaged;
  for (sqlite::Rows rows = database_.query(
           "SELECT first, after, checksum, frame, rowid FROM pieces WHERE recording = ?", entry.number);
       rows.next();) {
    if (checksum_of(seek.match, span_in(rows), rows.blob(3)) != rows.integer(2))
      damaged.push_back(rows.integer(4));
  }
  for (const std::int64_t row : damaged) drop_damaged(row);
  if (first_time) check_length(seek.match, entry);
}

void RecordingsFile::check_length(const MatchId& match, Entry& entry) {
  Position end = 0;
  int pieces = 0;
  for (sqlite::Rows rows = database_.query(
           "SELECT frame FROM pieces WHERE recording = ? AND after > first ORDER BY first DESC",
           entry.number);
       end == 0 && (entry.length || pieces++ <= kPiecesAfterConclusionMax) && rows.next();) {
    const std::optional<Position> found = end_in(rows.blob(0));
    if (!found) return;
    end = *found;
  }
  if (end == 0) {
    if (entry.length) unconcluded_[entry.number] = reach(spans(entry, {0, *entry.length}), 0);
    return;
  }
  unconcluded_[entry.number] = end - 1;
  if (entry.length >= end) return;
  entry.length = end;
  database_.run("UPDATE recordings SET length = ? WHERE number = ?", length_column(match, end), entry.number);
  add_end(match, entry);
}

Position RecordingsFile::unconcluded_in(const Entry& entry) const {
  const auto known = unconcluded_.find(entry.number);
  return known != unconcluded_.end() ? known->second : 0;
}

std::optional<Position> RecordingsFile::believed_length(const Entry& entry) const {
  return entry.length > unconcluded_in(entry) ? entry.length : std::nullopt;
}

bool RecordingsFile::ends_sooner(const Entry& entry, const Label& label) const {
  const std::optional<Position> length = believed_length(entry);
  return label.last && label.span.end > unconcluded_in(entry) && (!length || label.span.end < *length);
}

void RecordingsFile::drop_damaged(std::int64_t row) {
  ++usage_.damages;
  ++usage_.losses;
  database_.run("DELETE FROM pieces WHERE rowid = ?", row);
}

Answer RecordingsFile::perform(const NoteEvicted& note) {
  if (!usage_.room().takes_pieces()) return Listed{note.question};
  evictions_.add_others(note.matches, usage_.allowed_bytes);
  return Listed{note.question, true};
}

Answer RecordingsFile::perform(const List& list) {
  if (list.of != List::Of::kHeld) return evictions_.list(list);
  Listed listed{list.question, true};
  if (list.oldest > 0) {
    for (sqlite::Rows rows = database_.query("SELECT number, id FROM recordings ORDER BY written LIMIT ?",
                                             std::int64_t{list.oldest});
         rows.next();)
      listed.matches.push_back(listed_in(rows));
    return listed;
  }
  for (sqlite::Rows rows =
           database_.query("SELECT number, id FROM recordings WHERE number > ? ORDER BY number LIMIT ?",
                           static_cast<std::int64_t>(list.after), Listed::kMatchesMax);
       rows.next();) {
    listed.next = rows.integer(0);
    listed.matches.push_back(listed_in(rows));
  }
  return listed;
}

MatchId RecordingsFile::listed_in(const sqlite::Rows& row) {
  const std::optional<MatchId> match = decode<MatchId>(row.blob(1));
  sqlite::Rows indexed = database_.query("SELECT number FROM recordings WHERE id = ?", row.blob(1));
  if (!match || !indexed.next() || indexed.integer(0) != row.integer(0))
    sqlite::fail_as_corrupt("a recording does not match the index");
  return *match;
}

std::optional<RecordingsFile::Entry> RecordingsFile::find(const MatchId& match) {
  Entry entry;
  {
    sqlite::Rows rows =
        database_.query("SELECT number, length, written FROM recordings WHERE id = ?", ByteView{match.bytes});
    if (!rows.next()) return std::nullopt;
    entry = {rows.integer(0), length_in(match, rows.integer(1)), rows.integer(2)};
    if (entry.length || rows.integer(1) == 0) return entry;
  }
  ++usage_.damages;
  ++usage_.losses;
  database_.run("UPDATE recordings SET length = 0 WHERE number = ?", entry.number);
  return entry;
}

RecordingsFile::Entry RecordingsFile::find_or_add(const MatchId& match) {
  if (const std::optional<Entry> entry = find(match)) return *entry;
  database_.run("INSERT INTO recordings(id, length, written) VALUES(?, 0, 0)", ByteView{match.bytes});
  ++usage_.recordings;
  return {database_.last_rowid()};
}

std::uint64_t RecordingsFile::age_of(std::int64_t written) const {
  return static_cast<std::uint64_t>(now_us_ - std::clamp<std::int64_t>(written, 0, now_us_));
}

std::uint64_t RecordingsFile::oldest_age_us() {
  return usage_.recordings > 0 ? age_of(database_.integer("SELECT min(written) FROM recordings")) : 0;
}

/// Homes date a recording a little differently, so the oldest eighth of our range counts as about to go.
std::uint64_t RecordingsFile::kept_age_us() {
  if (usage_.recordings == 0) return 0;
  const std::uint64_t oldest = oldest_age_us();
  const std::uint64_t newest = age_of(database_.integer("SELECT max(written) FROM recordings"));
  return oldest - std::min(oldest, (oldest - newest) / 8 + kAgeSkewUs);
}

/// Seats cut differently when they come or go, so it is the items that count, not the piece.
bool RecordingsFile::holds(const Entry& entry, const Label& label) {
  if (ends_sooner(entry, label)) return false;
  const Position end = std::min(label.span.end, believed_length(entry).value_or(label.span.end));
  return reach(spans(entry, {block_of(label.span.first), end}), label.span.first) >= end;
}

void RecordingsFile::add(const Offer& offer) {
  const Label& label = offer.label;
  ++now_us_;
  has_written_ = true;
  const std::int64_t written = written_by(offer);
  Entry entry = find_or_add(label.match);
  const bool ends = ends_sooner(entry, label);
  if (ends) entry.length = label.span.end;
  if (!lead_us_ && written > entry.written) {
    written_early_.insert(entry.number);
    early_dates_.erase(entry.number);
    if (has_date(offer)) early_dates_.emplace(entry.number, *offer.date_us);
  }
  entry.written = std::max(entry.written, written);
  database_.run("UPDATE recordings SET length = ?, written = ? WHERE number = ?",
                length_column(label.match, entry.length), entry.written, entry.number);
  if (label.span.first != label.span.end) add_piece(entry, label, offer.frame);
  if (ends) add_end(label.match, entry);
}

void RecordingsFile::add_end(const MatchId& match, const Entry& entry) {
  if (entry.length)
    add_piece(entry, {match, {*entry.length, *entry.length}}, encode(End{match, entry.written}));
}

void RecordingsFile::add_piece(const Entry& entry, const Label& label, ByteView frame) {
  database_.run("INSERT INTO pieces VALUES(?, ?, ?, ?, ?)", entry.number, label.span.first, label.span.end,
                checksum_of(label.match, label.span, frame), frame);
}

std::vector<bool> RecordingsFile::take_in(std::span<const LooseRow> rows) {
  std::vector<bool> taken;
  begin();
  for (const LooseRow& row : rows) taken.push_back(take_in(row));
  last_inherited_ = database_.integer("SELECT max(number) FROM recordings");
  verified_.clear();
  usage_.seems_younger = !usage_.dated;
  has_written_ = true;
  commit();
  give_back();
  return taken;
}

/// The tables' rows have different numbers of columns, and may come in any order.
bool RecordingsFile::take_in(const LooseRow& row) {
  if (evictions_.take_in(row)) return true;
  if (const std::optional<MatchId> match = decode<MatchId>(row.blob(1)); match && row.columns.size() == 4) {
    const std::int64_t column = row.integer(2);
    restore(*match, is_bare_length(column) ? static_cast<Position>(column) : length_in(*match, column),
            row.integer(3));
    return true;
  }
  const Span span{static_cast<Position>(row.integer(1)), static_cast<Position>(row.integer(2))};
  if (span.first == span.end) {
    const std::optional<End> end = decode<End>(row.blob(4));
    if (!end || checksum_of(end->match, span, row.blob(4)) != row.integer(3)) return false;
    restore(end->match, span.end, end->written);
    return true;
  }
  // A frame names its match, so a piece needs no other row.
  const std::optional<Bytes> plain = decompress(row.blob(4));
  const std::optional<Section> section = plain ? decode<Section>(*plain) : std::nullopt;
  if (!section) return false;
  const Label label{section->match, span};
  if (checksum_of(label.match, label.span, row.blob(4)) != row.integer(3)) return false;
  if (const Entry entry = find_or_add(label.match); !holds(entry, label))
    add_piece(entry, label, row.blob(4));
  return true;
}

/// What the file has already goes before what a wreck says.
void RecordingsFile::restore(const MatchId& match, std::optional<Position> length, std::int64_t written) {
  Entry entry = find_or_add(match);
  const bool ends = length && !entry.length;
  if (ends) entry.length = length;
  if (entry.written == 0) entry.written = salvaged_date(written);
  skip_to(entry.written);
  database_.run("UPDATE recordings SET length = ?, written = ? WHERE number = ?",
                length_column(match, entry.length), entry.written, entry.number);
  if (ends) add_end(match, entry);
}

std::vector<Span> RecordingsFile::spans(const Entry& entry, Span starts) {
  std::vector<Span> joined;
  for (sqlite::Rows rows = database_.query(
           "SELECT first, after FROM pieces WHERE recording = ? AND first >= ? AND first < ? ORDER BY first",
           entry.number, starts.first, starts.end);
       rows.next();) {
    const Span span = span_in(rows);
    if (span.first == span.end) continue;
    if (joined.empty() || span.first > joined.back().end) joined.push_back(span);
    joined.back().end = std::max(joined.back().end, span.end);
  }
  return joined;
}

void RecordingsFile::make_room(std::uint64_t free_bytes) {
  const auto shed = std::min(
      kPagesShedMax, static_cast<std::int64_t>(std::max(free_bytes, kWritingBytesMin) / 4 / kPageBytes));
  std::int64_t pages = database_.integer("PRAGMA page_count");
  const auto allowed_pages =
      std::max(static_cast<std::int64_t>(usage_.allowed_bytes / kPageBytes), pages - shed);
  if (pages > allowed_pages) {
    while (pages - database_.integer("PRAGMA freelist_count") > allowed_pages && evict_oldest()) {
    }
    // Free pages within the allowance stay, for the next pieces.
    database_.run_script(fmt::format("PRAGMA incremental_vacuum({})", pages - allowed_pages));
    pages = database_.integer("PRAGMA page_count");
  }
  usage_.bytes = pages * kPageBytes;
}

/// By the age of its newest piece, so a match that is still being played goes last.
bool RecordingsFile::evict_oldest() {
  const std::int64_t oldest = database_.integer("SELECT number FROM recordings ORDER BY written LIMIT 1");
  if (oldest == 0) return false;
  usage_.evicted_through =
      std::max(usage_.evicted_through, database_.integer("SELECT min(written) FROM recordings"));
  evictions_.add_own(oldest, usage_.allowed_bytes);
  database_.run("DELETE FROM pieces WHERE recording = ?", oldest);
  database_.run("DELETE FROM recordings WHERE number = ?", oldest);
  unconcluded_.erase(oldest);
  verified_.erase(oldest);
  written_early_.erase(oldest);
  early_dates_.erase(oldest);
  --usage_.recordings;
  ++usage_.evictions;
  return true;
}

}  // namespace tw
