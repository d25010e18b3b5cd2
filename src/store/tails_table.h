// The table of results.db that holds recordings' tails: see control/results/tails.h. It is made with the
// first tail, and a release that does not know it can still use the file.
#pragma once

#include "control/results/store.h"
#include "store/sqlite.h"

namespace tw {

/// Every call is part of the caller's transaction, and may throw sqlite::Error.
class TailsTable {
 public:
  explicit TailsTable(sqlite::Database& database) : database_(database) {}

  /// Nothing if it is damaged.
  [[nodiscard]] static std::optional<recording::Piece> piece_in(ByteView bytes, std::int64_t checksum);

  void add(const std::vector<recording::Piece>& tail);
  /// Leaves out those that are damaged.
  [[nodiscard]] std::vector<recording::Piece> list();
  store::Done drop(const MatchId& match);

 private:
  [[nodiscard]] bool exists();

  sqlite::Database& database_;
};

}  // namespace tw
