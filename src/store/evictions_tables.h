// The ids of evicted recordings, in recordings.db. Every call may throw sqlite::Error.
//
// Those that other relays evicted have a table of their own, since they must not keep us from taking a copy.
// It is made with its first row, so the file's format is the same without it.
#pragma once

#include "recording/messages.h"
#include "store/salvager.h"

namespace tw {

class EvictionsTables {
 public:
  explicit EvictionsTables(sqlite::Database& database) : database_(database) {}

  /// These two forget the earliest ids that `allowed_bytes` has no room for.
  void add_own(std::int64_t recording, std::uint64_t allowed_bytes);
  void add_others(const std::vector<MatchId>& matches, std::uint64_t allowed_bytes);
  /// Returns whether the row is of these tables.
  bool take_in(const LooseRow& row);

  /// Holdings::eviction, which is 0 if we have not evicted it.
  std::int64_t number_of(const MatchId& match);
  bool is_evicted_elsewhere(const MatchId& match);
  recording::Listed list(const recording::List& list);

 private:
  bool has_others();
  void add_other(ByteView id);

  sqlite::Database& database_;
};

}  // namespace tw
