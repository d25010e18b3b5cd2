// What a standby and its authority say to each other about states: checkpoints, and how far the two agree.
#pragma once

#include <optional>
#include <variant>

#include "group/record.h"
#include "trunk/blob.h"

namespace tw::checkpoint {

/// Asks for a state newer than `held`. It is repeated until one has come whole.
struct Ask {
  LogIndex held;
  LogIndex receiving;  ///< Of the checkpoint that `parts` is about.
  BlobReceipt parts;
  std::uint32_t primed_words = 0;  ///< A later Primer than this comes with the state.

  void fields(auto& io) { io(held, receiving, primed_words, parts); }
};

/// Tells one checkpoint from another.
struct Name {
  Epoch epoch;     ///< Of its last record.
  LogIndex index;  ///< That record.
  LogIndex base;   ///< It is the difference from the state at this record, or at 0 from zeros.

  auto operator<=>(const Name&) const = default;
  void fields(auto& io) { io(epoch, index, base); }
};

struct Part {
  Name name;
  BlobPart part;

  void fields(auto& io) { io(name, part); }
};

/// The match is ending. The standby is to replay it at once, and to answer when it has reached that tick.
struct Verify {
  Tick final_tick;

  void fields(auto& io) { io(final_tick); }
};

/// The standby has itself replayed the committed ticks that follow `after`, up to `through`.
struct Verified {
  Tick after;
  Tick through;
  bool diverged = false;                 ///< In those or earlier.
  std::optional<std::uint64_t> outcome;  ///< Its hash, in the answer to a Verify.

  void fields(auto& io) { io(after, through, diverged, outcome); }
};

struct Message {
  SeatToken to{};
  SeatToken from{};
  std::variant<Ask, Part, Verify, Verified> body;

  void fields(auto& io) { io(Fixed<kSeatTokenBytes>(to), Fixed<kSeatTokenBytes>(from), body); }
};

}  // namespace tw::checkpoint
