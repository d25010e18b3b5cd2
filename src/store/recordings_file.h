// The tables of recordings.db, and what each task does to them. Every call may throw sqlite::Error.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "recording/messages.h"
#include "store/evictions_tables.h"
#include "store/salvager.h"

namespace tw {

class RecordingsFile : public Refuge {
 public:
  static constexpr std::uint64_t kUsefulBytesMin = recording::Room::kUsefulBytesMin;
  /// With less of the disk free, it may be unable even to shrink.
  static constexpr std::uint64_t kWritingBytesMin = 1 << 20;

  /// Makes the file if there is none. It adds to the counters in `usage`, which outlives it.
  RecordingsFile(const std::filesystem::path& file, recording::Usage& usage);

  /// One transaction, which ends by shrinking the file to `usage.allowed_bytes`, or as far as `free_bytes` of
  /// the disk let it. If it throws, the object is of no further use.
  std::vector<recording::Answer> execute(std::span<const recording::Task> tasks,
                                         const recording::TaskTime& time,
                                         std::uint64_t free_bytes = ~std::uint64_t{0});

  /// The file only shrinks on disk at a checkpoint. This makes one now.
  void give_back() { database_.run("PRAGMA wal_checkpoint(TRUNCATE)"); }

  /// It evicts nothing.
  std::vector<bool> take_in(std::span<const LooseRow> rows) override;

  /// Of those transactions that added or dated anything. See commit_count.h.
  [[nodiscard]] std::int64_t commits() const { return commits_; }
  [[nodiscard]] bool has_moved() const { return database_.has_moved() || database_.has_lost_log(); }

 private:
  struct Entry {
    std::int64_t number = 0;
    std::optional<recording::Position> length;
    std::int64_t written = 0;
  };

  void check_format();
  void date_counted_writes();
  void keep_time(const recording::TaskTime& time);
  /// Over the mesh's calendar, when the file last knew that. Nothing if it never has.
  std::optional<std::int64_t> last_lead_us();
  /// For Holdings::date_us.
  std::optional<std::int64_t> date_of(const Entry& entry);
  /// What the offer makes its recording's `written`, as far as the file can tell yet.
  std::int64_t written_by(const recording::Offer& offer);
  /// So much time had passed before the file was opened. What it has taken since gets no older by that.
  void skip_to(std::int64_t now_us);
  /// Takes back so much of the time for which the file seemed to be closed. No two recordings change places.
  void shorten_closure(std::int64_t by_us);
  void guard_bare_lengths();
  void begin();
  void commit();
  bool take_in(const LooseRow& row);
  recording::Answer perform(const recording::Offer& offer);
  recording::Answer perform(const recording::Seek& seek);
  recording::Answer perform(const recording::Pull& pull);
  recording::Answer perform(const recording::List& list);
  recording::Answer perform(const recording::NoteEvicted& note);

  std::optional<Entry> find(const MatchId& match);
  /// Takes a row's number and id. The file is corrupt unless its index has the same.
  MatchId listed_in(const sqlite::Rows& row);
  recording::Pulled piece_for(const recording::Pull& pull);
  /// Drops the damaged pieces, once for each audit, and once if it was in the file when that was opened.
  void verify(const recording::Seek& seek, Entry& entry);
  /// Finds the length in the pieces, if it was lost or is too short, as 0.5.0 could make it.
  void check_length(const MatchId& match, Entry& entry);
  void drop_damaged(std::int64_t row);
  [[nodiscard]] std::uint64_t age_of(std::int64_t written) const;
  std::uint64_t oldest_age_us();
  std::uint64_t kept_age_us();
  [[nodiscard]] recording::Position unconcluded_in(const Entry& entry) const;
  [[nodiscard]] std::optional<recording::Position> believed_length(const Entry& entry) const;
  [[nodiscard]] bool ends_sooner(const Entry& entry, const recording::Label& label) const;
  bool holds(const Entry& entry, const recording::Label& label);
  Entry find_or_add(const MatchId& match);
  void add(const recording::Offer& offer);
  void add_piece(const Entry& entry, const recording::Label& label, ByteView frame);
  void add_end(const MatchId& match, const Entry& entry);
  void restore(const MatchId& match, std::optional<recording::Position> length, std::int64_t written);
  /// Of the pieces that begin within `starts`, joined where they meet.
  std::vector<recording::Span> spans(const Entry& entry, recording::Span starts);
  void make_room(std::uint64_t free_bytes);
  bool evict_oldest();

  sqlite::Database database_;
  EvictionsTables evictions_{database_};
  recording::Usage& usage_;
  std::int64_t commits_ = 0;
  std::int64_t last_inherited_ = 0;
  std::map<std::int64_t, std::uint64_t> verified_;           ///< By number: for which audit it last was.
  std::set<std::uint64_t> audits_;                           ///< For which the caches have been dropped.
  std::map<std::int64_t, recording::Position> unconcluded_;  ///< By number, as in Holdings.
  /// The file's own time, which dates pieces and so orders recordings. It runs with the monotonic clock, so
  /// no step of a calendar ages anything. Only the time for which the file was closed is read from one.
  std::int64_t now_us_ = 0;
  std::int64_t closed_at_us_ = 0;  ///< The latest date that it had when it was opened.
  std::int64_t closed_for_us_ = 0;
  std::optional<std::int64_t> clock_us_;  ///< At the last tasks.
  std::optional<std::int64_t>
      lead_us_;  ///< Over the mesh's calendar, as the file has it. Set once that is agreed.
  std::set<std::int64_t> written_early_;  ///< The numbers of the recordings that were dated before then.
  std::map<std::int64_t, std::int64_t> early_dates_;  ///< By number: for those that came with Offer::date_us.
  bool has_written_ = false;                          ///< In this transaction.
};

}  // namespace tw
