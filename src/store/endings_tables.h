// The tables of results.db that hold the log of endings (see control/endings/endings.h). They share the file
// so that a result and its ending commit together. Every call may throw sqlite::Error.
#pragma once

#include "control/results/store.h"
#include "store/sqlite.h"

namespace tw {

class EndingsTables {
 public:
  static const char* const kSchema;

  explicit EndingsTables(sqlite::Database& database) : database_(database) {}

  /// Unless it is known already.
  void add(const MatchEnding& ending, std::int64_t now_s);
  LogMark add(const store::LogEndings& task, std::int64_t now_s);
  /// Before a salvage: the wreck may have had endings that it will not give up.
  void begin_with_gap();
  EndingsPage read(const store::ReadEndings& task);
  /// Drops up to `limit` of those logged by then. Returns whether there may be more.
  bool trim(std::int64_t horizon_s, std::int64_t limit);

 private:
  void append(ByteView id, bool lost, ByteView ending, std::int64_t now_s);
  void note_skip(const store::LogEndings::Stretch& stretch, std::int64_t now_s);
  void add_gap(std::int64_t now_s);
  LogMark mark_from(sqlite::Rows rows);
  LogMark newest();
  LogMark oldest();
  std::optional<LogMark> pulled_from(RelayId relay);

  sqlite::Database& database_;
};

}  // namespace tw
