// The tables of results.db, and what each job does to them. Every call may throw sqlite::Error.
#pragma once

#include <filesystem>

#include "control/store.h"
#include "store/sqlite.h"

namespace tw {

class ResultsFile {
 public:
  /// The file is ours, but from a later release. It must be left alone.
  struct TooNew : std::runtime_error {
    using std::runtime_error::runtime_error;
  };

  /// Makes the file if there is none.
  explicit ResultsFile(const std::filesystem::path& file);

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

  void check_format();
  store::Answer perform(const store::Put& put);
  store::Answer perform(const store::Settle& settle);
  store::Answer perform(const store::Get& get);
  store::Answer perform(const store::Summarize& summarize);
  store::Answer perform(const store::List& list);
  store::Answer perform(const store::Scrub& scrub);
  store::Answer perform(const store::Drop& drop);

  std::optional<store::Copy> read(const MatchId& match);
  void cleanse(Slot slot);
  void set_tally(Slot slot, Tally tally);

  sqlite::Database database_;
  std::vector<Tally> tallies_;  ///< The table `slots`, by slot.
  bool damaged_ = false;        ///< By the job in hand.
};

}  // namespace tw
