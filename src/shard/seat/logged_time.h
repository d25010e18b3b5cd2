// What a log says of the clock that wrote its end.
#pragma once

#include <optional>

#include "group/log.h"
#include "match/entries.h"

namespace tw {

struct LoggedTime {
  LogIndex index;  ///< Of the last record that has a head.
  Summary summary;
  Tick due;            ///< As that was written.
  bool stood = false;  ///< The clock was at its limit then, or has been since.
};

/// Nothing if the log has been cut past that record.
inline std::optional<LoggedTime> logged_time(const Log& log) {
  bool stood = false;
  for (LogIndex index = log.last(); index > log.base(); index = index - 1) {
    const Record record = log.record(index);
    stood = stood || record.slipped;
    if (record.kind != Record::Kind::kPlay || record.payload.empty()) continue;
    const auto summary = Reader(record.payload).read<Summary>();
    return LoggedTime{index, summary, summary.head + record.lag, stood};
  }
  return std::nullopt;
}

}  // namespace tw
