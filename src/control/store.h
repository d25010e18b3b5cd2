// What the control plane asks of its disk. A host only carries jobs to a Store, and outcomes back.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "control/endings.h"
#include "control/id_range.h"

namespace tw::store {

/// One copy of a result. Once it has expired it stays, empty, so that repair does not fetch it again.
struct Copy {
  MatchId match;
  Bytes result;
  bool settled = false;     ///< It is known to have been durable on two sites.
  std::uint32_t age_s = 0;  ///< Since a home first stored it. Only repair sends this.

  [[nodiscard]] bool expired() const { return result.empty(); }
  /// It has outlived the retention, where 0 is for ever, and the store has yet to empty it.
  [[nodiscard]] bool is_due(std::uint32_t retention_s) const {
    return !expired() && retention_s != 0 && age_s >= retention_s;
  }

  void fields(auto& io) { io(match, result, settled); }
};

/// Done. A result never changes: if there is a copy already, it can only become settled. Its ending is
/// logged with it, and the match is no longer unfinished.
struct Put {
  Copy copy;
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
};

/// Done. Reads the whole slot, and throws out what is damaged.
struct Scrub {
  Slot slot = 0;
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
};

/// Ids, in rising order.
struct ListUnfinished {};

/// LogMark: how far we now have the log that they came from. Endings that are known are skipped, and so is
/// the presumed loss of a match whose ending is known.
struct LogEndings {
  /// Of another relay's log. Nothing is logged unless we have that log exactly up to `after`.
  struct Stretch {
    LogMark after;
    LogMark end;
  };

  std::vector<MatchEnding> endings;
  std::optional<Stretch> stretch;
};

/// EndingsPage, whose `end.relay` is left to the caller.
struct ReadEndings {
  std::optional<LogMark> after;  ///< If none, the newest.
  std::uint16_t limit = 0;
  std::vector<RelayId> others;  ///< For `covered`.
};

/// Done, whether or not there is a copy. Empties it.
struct Expire {
  MatchId match;
};

/// Tidied. Does a little of the work that can wait: empties the copies that are older than the period, trims
/// the log, and logs the endings of results from before there was one.
struct Tidy {
  std::uint32_t retention_s = 0;  ///< 0 is for ever.
};

struct Tidied {
  bool more = false;
};

struct Done {};

struct Copies {
  std::vector<Copy> copies;
};

struct SlotDigest {
  Slot slot = 0;
  Digest digest = 0;

  void fields(auto& io) {
    io(slot, Fixed<8>(digest));
    io.require(slot < kSlotCount);
  }
};

struct Summary {
  std::uint64_t count = 0;
  std::vector<SlotDigest> slots;  ///< Those that are not empty, in rising order.
};

struct Ids {
  std::vector<MatchId> ids;
};

/// Any job may end so. A write that failed may yet have happened.
struct Failed {
  std::string why;
};

using Task = std::variant<Put, Settle, Get, Summarize, List, Scrub, Drop, MarkUnfinished, ListUnfinished,
                          LogEndings, ReadEndings, Expire, Tidy>;
using Answer = std::variant<Failed, Done, Copies, Summary, Ids, LogMark, EndingsPage, Tidied>;

struct Job {
  std::uint64_t number = 0;
  Task task;
};

struct Outcome {
  std::uint64_t number = 0;
  Answer answer;
  /// Copies were found corrupt, and are gone. Set no later than on the first answer that lacks them.
  bool damaged = false;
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
