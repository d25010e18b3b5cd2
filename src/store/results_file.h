// The tables of results.db, and what each job does to them. Every call may throw sqlite::Error.
#pragma once

#include <filesystem>

#include "control/store.h"
#include "store/endings_tables.h"
#include "store/sqlite.h"
#include "store/sqlite_store.h"

namespace tw {

class ResultsFile {
 public:
  /// Makes the file if there is none, and brings one of an earlier format up to date. May throw TooNew.
  ResultsFile(const std::filesystem::path& file, Calendar calendar);

  /// One transaction. If it throws, the object is of no further use. Given a `refusal`, the jobs that
  /// would write get that instead.
  std::vector<store::Outcome> execute(const std::vector<store::Job>& jobs,
                                      const std::optional<store::Failed>& refusal);

  /// Takes every result that can still be read from a corrupt file. Returns how many.
  std::size_t salvage(const std::filesystem::path& wreck);

  [[nodiscard]] bool has_moved() const { return database_.has_moved(); }

 private:
  struct Tally {
    std::int64_t count = 0;
    Digest digest = 0;

    bool operator==(const Tally&) const = default;
  };

  store::Answer perform(const store::Put& put);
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
  store::Answer perform(const store::Tidy& tidy);

  bool expire(std::int64_t horizon_s);
  bool log_older_results();
  [[nodiscard]] std::uint32_t age_of(std::int64_t stored_at_s) const;
  std::optional<store::Copy> read(const MatchId& match);
  void cleanse(Slot slot);
  void set_tally(Slot slot, Tally tally);

  Calendar calendar_;
  std::int64_t now_s_;  ///< As of the transaction in hand.
  sqlite::Database database_;
  EndingsTables endings_{database_};
  std::vector<Tally> tallies_;  ///< The table `slots`, by slot.
  bool damaged_ = false;        ///< By the job in hand.
};

}  // namespace tw
