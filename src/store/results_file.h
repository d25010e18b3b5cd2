// The tables of results.db, and what each job does to them. Every call may throw sqlite::Error.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "control/results/store.h"
#include "store/endings_tables.h"
#include "store/loose_endings.h"
#include "store/salvager.h"
#include "store/tails_table.h"

namespace tw {

class ResultsFile : public Refuge {
 public:
  /// Makes the file if there is none, and brings one of an earlier format up to date. May throw TooNew.
  /// It counts its commits on from `noted_commits`, if it has fewer.
  /// Unless the disk `takes_writes`, what finds no room there stays in memory: a migration, or the log's
  /// index.
  explicit ResultsFile(const std::filesystem::path& file, std::int64_t noted_commits = 0,
                       bool takes_writes = true);

  /// Then nothing can be written, until the file is opened again.
  [[nodiscard]] bool only_reads() const { return only_reads_; }

  /// If its log's index can no longer be written, it must be closed, and that then leaves the log as it is.
  [[nodiscard]] bool gives_up_index();

  /// For filling it in bulk, out of order.
  void enlarge_cache() { database_.run("PRAGMA cache_size = -3000000"); }

  /// Why jobs are to fail without being tried.
  struct Refusal {
    store::Failed failed;
    bool all_writes = false;  ///< And not only those that grow the file.
  };

  /// One transaction. If it throws, only roll_back() may follow.
  std::vector<store::Outcome> execute(const std::vector<store::Job>& jobs,
                                      const std::optional<Refusal>& refusal);
  void roll_back();
  /// Moves the log into the file, so that its room is used again.
  void checkpoint() {
    if (!only_reads_) database_.run("PRAGMA wal_checkpoint(PASSIVE)");
  }
  /// Inside the file.
  store::Space space();

  std::vector<bool> take_in(std::span<const LooseRow> rows) override;

  /// Those that changed anything. See store/commit_count.h.
  [[nodiscard]] std::int64_t commits() const { return commits_; }
  [[nodiscard]] bool has_moved() const { return database_.has_moved() || database_.has_lost_log(); }

 private:
  struct Tally {
    std::int64_t count = 0;
    Digest digest = 0;

    bool operator==(const Tally&) const = default;
  };

  store::Answer perform(const store::Put& put);
  store::Answer perform(const store::PutAll& put);
  store::Answer perform(const store::DropTail& drop) { return tails_.drop(drop.match); }
  store::Answer perform(const store::Settle& settle);
  store::Answer perform(const store::Get& get);
  store::Answer perform(const store::Summarize& summarize);
  store::Answer perform(const store::List& list);
  store::Answer perform(const store::Scrub& scrub);
  store::Answer perform(const store::Drop& drop);
  store::Answer perform(const store::MarkUnfinished& mark);
  store::Answer perform(const store::ListUnfinished& list);
  store::Answer perform(const store::LogEndings& log) { return endings_.add(log, now_s_); }
  store::Answer perform(const store::ReadEndings& read) { return endings_.read(read); }
  store::Answer perform(const store::Expire& expire);
  store::Answer perform(const store::Redate& redate);
  store::Answer perform(const store::Tidy& tidy);

  bool log_older_results();
  bool may_have_open();
  bool may_have_old_marks();
  void list_through_line(std::int64_t horizon_s, std::int64_t line_s, std::vector<MatchId>& due);
  std::vector<MatchId> old_marks_in(const IdRange& range);
  std::vector<MatchId> open_among(const std::vector<MatchId>& ids);
  bool tidy_open_blocks(std::uint32_t retention_s, std::int64_t changed, std::vector<MatchId>& due);
  std::int64_t tidy_block(std::int64_t block, std::uint32_t retention_s, std::int64_t rest_s,
                          std::vector<MatchId>& due);
  std::optional<store::Copy> read(const MatchId& match);
  void keep(const store::Copy& copy, std::int64_t now_s);
  void insert(store::Copy copy, std::int64_t stored_at_s);
  void replace(const store::Copy& copy);
  void rewrite(const store::Copy& copy);
  void cleanse(Slot slot);
  void read_tallies();
  void set_tally(Slot slot, Tally tally);
  void note_tallies();
  void note_blocks();

  std::int64_t now_s_ = store::kUndated;  ///< Of the job in hand.
  sqlite::Database database_;
  bool only_reads_ = false;
  EndingsTables endings_{database_};
  TailsTable tails_{database_};
  LooseEndings loose_endings_;
  std::vector<Tally> tallies_;  ///< The table `slots`, by slot.
  /// These two are written once, at the end of the transaction. The second holds each block's oldest new row.
  std::set<Slot> tallies_changed_;
  std::map<std::int64_t, std::int64_t> blocks_written_;
  std::int64_t next_open_block_ = 0;
  std::int64_t first_marked_block_ = 0;                   ///< No earlier one has an old mark.
  std::pair<std::int64_t, std::int64_t> listed_by_line_;  ///< The last such block's `oldest` and number.
  std::int64_t commits_ = 0;
  store::Witness witness_ = 0;
  bool damaged_ = false;  ///< By the job in hand.
};

}  // namespace tw
