// What the control plane asks of its disk. A host only carries jobs to a Store, and outcomes back.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "control/endings/endings.h"
#include "control/endings/skips.h"
#include "control/repair/id_range.h"
#include "control/results/game_tag.h"
#include "control/results/witnesses.h"
#include "recording/terms.h"

namespace tw::store {

/// Dates are in seconds since 1970, by the calendar that the mesh agrees on (see control/results/calendar.h).
inline constexpr std::int64_t kUndated = 0;

/// The latest date that has outlived the retention, where 0 is for ever.
constexpr std::int64_t horizon_of(std::int64_t now_s, std::uint32_t retention_s) {
  return retention_s == 0 ? kUndated : std::max(kUndated, now_s - retention_s);
}

/// One copy of a result. Once it has expired it stays, empty, so that repair does not fetch it again.
struct Copy {
  MatchId match;
  Bytes result;
  bool settled = false;                 ///< It is known to have been durable on two sites.
  std::int64_t stored_at_s = kUndated;  ///< When its match ended, if that is agreed. Or when it was stored.
  bool date_fixed = false;              ///< By the homes, for a result that has no agreed date of its own.
  GameTag game = kUnknownGame;          ///< Only if it is Dating::kEmptied.

  [[nodiscard]] bool expired() const { return result.empty(); }
  /// It has outlived the retention, and the store has yet to empty it.
  [[nodiscard]] bool is_due(std::int64_t horizon_s) const {
    return !expired() && stored_at_s != kUndated && stored_at_s <= horizon_s;
  }

  void fields(auto& io) {
    io(match, result, settled, stored_at_s);
    if (settled || !expired()) io(date_fixed);  // Otherwise it stands for no copy, as in most Tells.
    if (expired() && date_fixed) io(game);
  }
};

/// What a copy shows of when its result expires. See control/results/tidying.h.
enum class Dating : std::uint8_t {
  kOpen,        ///< Other copies may have other dates, or be emptied.
  kFixed,       ///< Every copy has this date, or will take it.
  kEmptied,     ///< By such a date.
  kOldMark,     ///< Emptied by 0.5 or earlier, on one disk's date. A Get may give minus its Witness as that.
  kCopiedMark,  ///< Another disk's old mark. In place of a date it has that disk's Witness.
  kLast = kCopiedMark
};

/// Rows that are no results need not expire together, so any date will do for them.
inline Dating dating_of(const Copy& copy) {
  if (copy.date_fixed) return copy.expired() ? Dating::kEmptied : Dating::kFixed;
  if (copy.expired())
    return copy.stored_at_s > 0 && copy.stored_at_s <= kWitnessMax ? Dating::kCopiedMark : Dating::kOldMark;
  return copy.stored_at_s == kUndated || lacks_agreed_date(copy.result) ? Dating::kOpen : Dating::kFixed;
}

/// It has yet to learn from the other copies.
inline bool is_open(const Copy& copy) {
  const Dating dating = dating_of(copy);
  return dating != Dating::kFixed && dating != Dating::kEmptied;
}

inline Witness witness_of(Dating dating, std::int64_t stored_at_s, RelayId holder) {
  if (dating == Dating::kCopiedMark) return stored_at_s;
  return stored_at_s < 0 && stored_at_s >= -kWitnessMax ? -stored_at_s : static_cast<Witness>(holder);
}

inline GameTag game_of(const Copy& copy) {
  return copy.expired() ? copy.game : game_tag_of(ending_of(copy.result).value_or(MatchEnding{}).game_name);
}

/// What is left of a copy once it has expired.
inline Copy mark_of(const Copy& copy, bool date_fixed = true) {
  return {copy.match, {}, true, kUndated, date_fixed, date_fixed ? game_of(copy) : kUnknownGame};
}

/// As a Get gives it. `witness` is the store's own, or 0.
inline Copy as_read_from(Witness witness, Copy copy) {
  if (witness != 0 && copy.expired() && dating_of(copy) == Dating::kOldMark) copy.stored_at_s = -witness;
  return copy;
}

inline Copy as_fetched_from(RelayId holder, Copy copy) {
  if (copy.expired() && dating_of(copy) == Dating::kOldMark)
    copy.stored_at_s = witness_of(Dating::kOldMark, copy.stored_at_s, holder);
  return copy;
}

/// The date that a store gives a new copy.
inline std::int64_t date_for(const Copy& copy, std::int64_t now_s) {
  if (copy.expired()) return dating_of(copy) == Dating::kCopiedMark ? copy.stored_at_s : kUndated;
  if (const MatchDate ended = end_date_of(copy.result); ended.agreed) return ended.date_s;
  return copy.stored_at_s != kUndated ? copy.stored_at_s : now_s;
}

/// Done. A result never changes: if there is a copy already, it can only become settled, and learn its
/// date. Its ending is logged with it, and the match is no longer unfinished.
struct Put {
  Copy copy;
  std::vector<recording::Piece> tail{};  ///< Written in the same transaction. See control/results/tails.h.
};

/// Done. As a Put of each, but they may be old, so one without a date is given none. In rising order of id,
/// they rewrite the fewest pages.
struct PutAll {
  std::vector<Copy> copies;
  std::vector<recording::Piece> tail{};
};

/// Done, whether or not the match has a tail.
struct DropTail {
  MatchId match;
};

/// Done, whether or not there is a copy.
struct Settle {
  MatchId match;
};

/// Copies: those that it holds.
struct Get {
  std::vector<MatchId> matches;
};

/// Summary.
struct Summarize {};

/// Ids: all that it holds in the range, in rising order.
struct List {
  IdRange range;
  bool with_open = false;       ///< This may have to read every row.
  bool with_old_marks = false;  ///< This reads only rows that were stored near an open one.
};

/// Done. Reads the whole slot, and throws out what is damaged.
struct Scrub {
  Slot slot = 0;
  bool drops_caches = false;  ///< First, so that this and later jobs read the disk itself.
};

/// Done. Deletes the slot's copies, if its digest is still this one.
struct Drop {
  Slot slot = 0;
  Digest digest = 0;
};

/// Done. Remembers that a match was born, or forgets it, so that its loss is noticed even after a restart.
struct MarkUnfinished {
  MatchId match;
  bool unfinished = true;  ///< Ignored if there is a copy.
  std::string game_name{};
};

/// Unfinished: what an earlier run left to this one.
struct ListUnfinished {};

/// LogMark: how far we now have the log that they came from. Endings that are known are skipped, and so is
/// the presumed loss of a match whose ending is known. Without a stretch, it is our own log's end if that has
/// moved.
struct LogEndings {
  /// Of another relay's log. Nothing is logged unless we have that log exactly up to `after`.
  struct Stretch {
    LogMark after;
    LogMark end;
    bool partial = false;  ///< That log lacks older endings, so ours may too.
    bool skips = false;    ///< And those may have come after `after`.
    /// If it skips. Without it, no other log is known to have had those endings.
    std::optional<SecondCopies> second_copies{};
  };

  std::vector<MatchEnding> endings;
  std::optional<Stretch> stretch;
};

/// EndingsPage, whose `end.relay` is left to the caller.
struct ReadEndings {
  std::optional<LogMark> after;  ///< If none, the newest.
  std::uint16_t limit = 0;
  std::vector<RelayId> others;  ///< For `covered`.
  bool drops_caches = false;    ///< As in Scrub.
};

/// Done, whether or not there is a copy. Empties it, or makes an old mark a fixed one.
struct Expire {
  MatchId match;
  bool date_fixed = true;
};

/// Done, whether or not there is a copy. Gives it that date, if its own is open.
struct Redate {
  MatchId match;
  std::int64_t stored_at_s = kUndated;
  bool date_fixed = false;
};

/// What a copy becomes on meeting another of the same result, if it changes.
inline std::optional<Copy> learned_from(const Copy& other, const Copy& held) {
  if (!is_open(held)) return std::nullopt;
  const Dating dating = dating_of(other);
  const std::int64_t date_s = date_for(other, kUndated);
  const bool own_mark = held.expired() && dating_of(held) == Dating::kOldMark;  // The other may be its copy.
  const bool two_witnesses = held.expired() && !own_mark && dating == Dating::kCopiedMark &&
                             count_apart({date_s, held.stored_at_s}) == 2;
  if (dating == Dating::kEmptied || two_witnesses) return mark_of(held.expired() ? other : held);
  if (own_mark && dating != Dating::kFixed) return std::nullopt;  // It has a vote in fixing the date.
  // One old mark outweighs only a copy with no date.
  const bool yields = other.expired() ? held.stored_at_s == kUndated
                                      : dating == Dating::kFixed || (held.expired() && date_s != kUndated);
  if (!yields) return std::nullopt;
  return Copy{held.match, held.expired() || other.expired() ? other.result : held.result,
              held.settled || other.settled, date_s, other.date_fixed};
}

/// Tidied. Does a little of the work that can wait: lists the copies that are older than the period, and in
/// turn those that are open, trims the log, and logs the endings of results from before there was one.
struct Tidy {
  std::uint32_t retention_s = 0;              ///< 0 is for ever.
  bool probe = false;                         ///< Write something in any case, to show whether the disk can.
  std::int64_t expired_through_s = kUndated;  ///< Copies up to this date are listed too, in turn.
};

struct Tidied {
  bool more = false;
  std::vector<MatchId> due{};  ///< They are listed again later, until they are emptied or fixed.
};

struct Done {};

struct Copies {
  std::vector<Copy> copies;
};

struct SlotDigest {
  Slot slot = 0;
  Digest digest = 0;
  std::uint64_t count = 0;

  bool operator==(const SlotDigest&) const = default;
  void fields(auto& io) {
    io(slot, Fixed<8>(digest), count);
    io.require(slot < kSlotCount);
  }
};

struct Space {
  std::uint64_t used_bytes = 0;
  std::uint64_t free_bytes = 0;  ///< On the disk, and inside the store's own file.
  bool low = false;              ///< What is left is for the matches that are running.
};

struct Summary {
  std::uint64_t count = 0;
  std::vector<SlotDigest> slots;  ///< Those that are not empty, in rising order.
  Space space;
  bool may_have_open = false;
  bool salvaging = false;           ///< A damaged file has pages that could not be read yet.
  bool may_have_old_marks = false;  ///< Its own or copied ones.
};

struct Ids {
  std::vector<MatchId> ids;
  std::vector<MatchId> open{};       ///< Among those, if they were asked for.
  std::vector<MatchId> old_marks{};  ///< Likewise: those that are both open and emptied.
};

/// Both in rising order.
struct Unfinished {
  std::map<MatchId, std::string> games;  ///< A name is empty if it is not known.
  std::vector<recording::Piece> tails;
};

/// Any job may end so. A write that failed may yet have happened.
struct Failed {
  std::string why;
};

using Task = std::variant<Put, PutAll, DropTail, Settle, Get, Summarize, List, Scrub, Drop, MarkUnfinished,
                          ListUnfinished, LogEndings, ReadEndings, Expire, Redate, Tidy>;
using Answer = std::variant<Failed, Done, Copies, Unfinished, Summary, Ids, LogMark, EndingsPage, Tidied>;

/// Whether it may need more room than it frees. A full disk refuses these, and does the rest.
inline bool grows(const Task& task) {
  const auto* const mark = std::get_if<MarkUnfinished>(&task);
  return std::holds_alternative<Put>(task) || std::holds_alternative<PutAll>(task) ||
         std::holds_alternative<LogEndings>(task) || (mark != nullptr && mark->unfinished);
}

/// A disk that has answered nothing for this long counts as failing.
inline constexpr Duration kHungAfter = 10s;
/// A disk that keeps failing is logged no more often.
inline constexpr Duration kTroubleLogPeriod = 10s;

struct Job {
  std::uint64_t number = 0;
  Task task;
  std::int64_t now_s = kUndated;  ///< A store goes by no other date. Without one, nothing expires.
};

struct Outcome {
  std::uint64_t number = 0;
  Answer answer;
  /// Copies were found corrupt, and are gone. Set no later than on the first answer that lacks them.
  bool damaged = false;
  std::int64_t calendar_ms = 0;      ///< The machine's own, since 1970, when the job was done.
  std::optional<Instant> done_at{};  ///< If the outcome may have waited since.
};

}  // namespace tw::store

namespace tw {

/// Used by one thread, which may block for as long as the disk takes.
class Store {
 public:
  virtual ~Store() = default;

  /// Does the jobs in order, with one sync for them all, and returns an outcome for each. Whatever an
  /// outcome says is durable by then. Pass every job that is waiting: the control plane bounds them.
  virtual std::vector<store::Outcome> execute(const std::vector<store::Job>& jobs) = 0;
};

}  // namespace tw
