// What the control plane asks of its disk. A host only carries jobs to a Store, and outcomes back.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "control/id_range.h"

namespace tw::store {

/// One copy of a result. The store never looks inside it.
struct Copy {
  MatchId match;
  Bytes result;
  bool settled = false;  ///< It is known to have been durable on two sites.

  void fields(auto& io) { io(match, result, settled); }
};

/// Done. A result never changes: if there is a copy already, it can only become settled.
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

using Task = std::variant<Put, Settle, Get, Summarize, List, Scrub, Drop>;
using Answer = std::variant<Failed, Done, Copies, Summary, Ids>;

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
