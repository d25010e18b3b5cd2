// The tables of recordings.db, and what each task does to them. Every call may throw sqlite::Error.
#pragma once

#include <filesystem>
#include <set>

#include "recording/messages.h"
#include "store/sqlite.h"

namespace tw {

class RecordingsFile {
 public:
  /// With less room than this, it takes no pieces.
  static constexpr std::uint64_t kUsefulBytesMin = 256 * 1024;

  /// Makes the file if there is none. It adds to the counters in `usage`, which outlives it.
  RecordingsFile(const std::filesystem::path& file, recording::Usage& usage);

  /// One transaction, which ends by shrinking the file to `usage.allowed_bytes`, or a step toward that. If it
  /// throws, the object is of no further use.
  std::vector<recording::Answer> execute(std::span<const recording::Task> tasks);

  /// The file only shrinks on disk at a checkpoint. This makes one now.
  void give_back() { database_.run("PRAGMA wal_checkpoint(TRUNCATE)"); }

  [[nodiscard]] bool has_moved() const { return database_.has_moved(); }

 private:
  struct Entry {
    std::int64_t number = 0;
    std::optional<recording::Position> length;
  };

  void check_format();
  recording::Answer perform(const recording::Offer& offer);
  recording::Answer perform(const recording::Seek& seek);
  recording::Answer perform(const recording::Pull& pull);
  recording::Answer perform(const recording::List& list);

  std::optional<Entry> find(const MatchId& match);
  /// Drops the damaged pieces of one that was in the file when it was opened, the first time that it is
  /// asked.
  void verify(const MatchId& match, const Entry& entry);
  void drop_damaged(std::int64_t row);
  bool is_evicted(const MatchId& match);
  bool holds(const Entry& entry, const recording::Label& label);
  void add(std::optional<Entry> entry, const recording::Offer& offer);
  /// Of the pieces that begin within `starts`, joined where they meet.
  std::vector<recording::Span> spans(const Entry& entry, recording::Span starts);
  void make_room();
  bool evict_oldest();

  sqlite::Database database_;
  recording::Usage& usage_;
  std::int64_t last_inherited_ = 0;
  std::set<std::int64_t> verified_;  ///< Of the recordings numbered up to that.
  std::int64_t writes_ = 0;          ///< Orders recordings by their newest piece, without trusting a clock.
};

}  // namespace tw
