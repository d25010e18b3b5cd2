// The log of how matches ended. Every relay keeps one on its disk, in an order of its own.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/wire.h"
#include "protocol/terms.h"
#include "spec/marked_parts.h"
#include "spec/match_date.h"

namespace tw {

/// Whatever the retention of results, an ending stays in a log for at least this long.
inline constexpr std::uint32_t kEndingsKeptMinS = 7 * 24 * 3600;

struct MatchEnding {
  MatchId match;
  bool presumed_lost = false;  ///< If so, the rest is unknown, and a true ending may follow.
  EndReason reason = EndReason::kFinished;
  Tick final_tick;
  std::string reference;
  std::string game_name{};  ///< Empty if 0.5 or earlier logged it.

  bool operator==(const MatchEnding&) const = default;
  /// Stored logs fix these bytes.
  void fields(auto& io) {
    constexpr unsigned kLost = 1;
    constexpr unsigned kNamed = 2;
    auto flags = static_cast<std::uint8_t>((presumed_lost ? kLost : 0) | (game_name.empty() ? 0 : kNamed));
    io(match, flags, reason, final_tick, reference);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      presumed_lost = (flags & kLost) != 0;
      game_name.clear();
    }
    if ((flags & kNamed) != 0) io(game_name);
    io.require(flags <= (kLost | kNamed) && game_name.empty() == ((flags & kNamed) == 0));
  }
};

/// Says "I have all of this relay's log up to here". The chain is a hash of all that, so a mark fits no log
/// that was emptied, restored or damaged since, and such a log is never read from the wrong place.
struct LogMark {
  RelayId relay{};
  std::uint64_t position = 0;  ///< The first ending is at 1.
  std::uint64_t chain = 0;

  bool operator==(const LogMark&) const = default;
  void fields(auto& io) { io(relay, position, Fixed<8>(chain)); }
};

/// The chain after one more ending, as encoded.
std::uint64_t chain_after(std::uint64_t chain, ByteView ending);

struct EndingsPage {
  /// A page stops growing here, so that it is a short burst on a trunk.
  static constexpr std::size_t kBytesMax = 24 * 1024;

  std::vector<MatchEnding> endings;
  LogMark end;
  bool more = false;
  bool rewound = false;  ///< The mark did not fit, so the page starts at the oldest ending.
  bool trimmed = false;  ///< Endings after the mark have left the log.
  bool partial = false;  ///< It was filled from logs that older endings had left.
  /// Unless there is more: how far this log covers some others. Whoever has read it all has read those too.
  std::vector<LogMark> covered;
  /// The page passes a row that holds no ending, and stands for any that this log has lost or never got.
  bool gap = false;

  void fields(auto& io) {
    io(endings, end, more, rewound, trimmed, partial, covered);
    marked_flag(io, 1, gap);
  }
};

/// A reader's place in the feed: a mark in each keeper's log, first in the one that it last read.
struct FeedCursor {
  static constexpr std::size_t kMarksMax = 8;

  std::vector<LogMark> marks;

  void fields(auto& io) {
    io(marks);
    io.require(marks.size() <= kMarksMax);
  }
};

/// Of a result in its stored form. Nothing if it has expired, or is from a later release.
std::optional<MatchEnding> ending_of(ByteView packed_result);
MatchDate end_date_of(ByteView packed_result);
/// False for what is no result.
bool lacks_agreed_date(ByteView packed_result);

}  // namespace tw
