// What a download asks of a relay. It has no state there between one request and the next.
#pragma once

#include <variant>

#include "recording/terms.h"

namespace tw::recording {

/// How far a download has come.
struct Cursor {
  MatchId match;
  Position next = 0;
  Position length = 0;
  std::vector<RelayId> sources;  ///< The most promising first.
};

/// Where is the recording of this match, whose result is saved? Answered by Located or Missing.
struct Locate {
  MatchId match;
};

/// Answered by Sections or Missing.
struct Read {
  Cursor cursor;
};

/// Every item is on some disk.
struct Located {
  Cursor cursor;
};

/// At least one, each after its length, as they go in the file.
struct Sections {
  Bytes bytes;
  Cursor cursor;
};

struct Missing {
  enum class Why : std::uint8_t { kStillWriting, kIncomplete, kEvicted, kUnavailable };

  Why why = Why::kUnavailable;
  std::string detail;
};

using Reply = std::variant<Located, Sections, Missing>;

}  // namespace tw::recording
