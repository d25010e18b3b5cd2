// What relays say to each other about recordings. Any message may be lost, late or repeated.
#pragma once

#include <optional>
#include <variant>

#include "recording/terms.h"

namespace tw::recording {

/// Pairs an answer with its question. Each run of a relay counts from a random start.
using Question = std::uint64_t;

/// Keep this piece. Without a frame, it only asks whether the piece is needed.
struct Offer {
  Question question = 0;
  Label label;
  Bytes frame;
  std::uint32_t frames_sent = 0;  ///< To this home so far. The answer repeats it, which dates a kLacking.
  /// Of the recording, if the piece comes from a disk and not from a seat. A copy is no newer than its
  /// source.
  std::optional<std::uint64_t> age_us;
  std::optional<std::int64_t> date_us{};  ///< As in Holdings. The copy is no newer than that either.

  void fields(auto& io) {
    io(question, label, frame, frames_sent, age_us);
    if (age_us) io(date_us);
    io.require(frame.size() <= Piece::kFrameBytesMax);
  }
};

struct Offered {
  enum class State : std::uint8_t {
    kHeld,
    kLacking,
    kEvicted,  ///< It has let the recording go, and has no room to spare for one so old. Try another home.
    kRefused,  ///< It has no room at all. Likewise.
    kBusy,     ///< Its disk is behind, or failing. Try another, and this one later.
    kLast = kBusy
  };

  Question question = 0;
  State state = State::kRefused;
  std::uint32_t frames_sent = 0;
  bool leaving = false;  ///< It is draining, and may have looked through its disk for the last time.

  void fields(auto& io) { io(question, state, frames_sent, leaving); }
};

struct Seek {
  Question question = 0;
  MatchId match;
  /// Set by a relay that is about to leave its own copy behind. Pieces are checked once for each such number.
  std::uint64_t audit = 0;
  /// From the relay to its own disk: another's whole copy is only so old.
  std::optional<std::uint64_t> age_us{};

  void fields(auto& io) { io(question, match, audit, age_us); }
};

/// Every way in which a relay's recordings go. The counts are those of Usage, and begin anew with each run.
struct Attrition {
  std::uint64_t run = 0;
  std::uint64_t losses = 0;
  std::uint64_t evictions = 0;
  std::int64_t evicted_through = 0;

  void fields(auto& io) { io(Fixed<8>(run), losses, evictions, evicted_through); }
};

struct Holdings {
  static constexpr std::size_t kSpansMax = 4096;

  Question question = 0;
  bool readable = false;           ///< If not, the rest says nothing.
  bool evicted = false;            ///< At some time. It may have taken pieces again since.
  bool growing = false;            ///< Pieces have come lately, or its relay has some to place.
  std::optional<Position> length;  ///< The least end of any last piece.
  std::vector<Span> spans;
  std::uint64_t age_us = 0;  ///< Since a seat last added to it.
  /// One that is younger than this would not be among the next to go.
  std::uint64_t kept_age_us = 0;
  Room room;
  bool leaving = false;             ///< As in Offered.
  bool partial = false;             ///< Pieces that were saved with results, or are in a wreck, are unread.
  std::uint64_t oldest_age_us = 0;  ///< Among all that its relay holds.
  std::int64_t written = 0;         ///< Its place in the order of evictions there.
  Attrition attrition{};
  std::int64_t eviction = 0;       ///< Differs each time that the recording is evicted there.
  bool evicted_elsewhere = false;  ///< By a relay that has drained since. It says nothing of age or room.
  bool dated = false;              ///< Its ages include the time for which it was last down.
  Position unconcluded = 0;        ///< No length up to this is right, whoever gives it.
  /// It is not `dated` yet, and has recordings from before it was down.
  bool seems_younger = false;
  /// While `age_us` may lack a downtime: when a seat last added to it, by the mesh's calendar.
  std::optional<std::int64_t> date_us{};

  [[nodiscard]] bool is_empty() const { return spans.empty() && !length; }

  void fields(auto& io) {
    io(question, readable, evicted, growing, length, spans, age_us, kept_age_us, room, leaving, partial,
       oldest_age_us, written, attrition, eviction, evicted_elsewhere, dated, unconcluded, seems_younger,
       date_us);
  }
};

/// Of the pieces that hold this item, the one that reaches furthest.
struct Pull {
  Question question = 0;
  MatchId match;
  Position position = 0;
  /// Small pieces bring the next of their block along. A match's founding cuts several.
  bool with_sequel = false;

  void fields(auto& io) { io(question, match, position, with_sequel); }
};

struct Pulled {
  Question question = 0;
  Span span;  ///< Empty if there is none to be had.
  Bytes frame;
  Bytes sequel{};  ///< Further frames, each after its length. The span includes them.

  void fields(auto& io) { io(question, span, frame, sequel); }
};

/// A page of the recordings that it holds, in the order that they first came. Start from 0.
struct List {
  static constexpr std::uint16_t kOldestMax = 2048;

  /// Evictions are listed from the latest back.
  enum class Of : std::uint8_t { kHeld, kEvicted, kEvictedElsewhere, kLast = kEvictedElsewhere };

  Question question = 0;
  std::uint64_t after = 0;
  std::uint16_t oldest = 0;  ///< If set, the only page has so many of the next to be evicted.
  Of of = Of::kHeld;

  void fields(auto& io) {
    io(question, after, oldest, of);
    io.require(oldest <= kOldestMax);
  }
};

struct Listed {
  static constexpr std::int64_t kMatchesMax = 32;

  Question question = 0;
  bool readable = false;
  std::vector<MatchId> matches;
  std::uint64_t next = 0;  ///< 0 at the end.

  void fields(auto& io) { io(question, readable, matches, next); }
};

/// These recordings were evicted. The answer is an empty Listed, which is `readable` if they were noted.
struct NoteEvicted {
  Question question = 0;
  std::vector<MatchId> matches;

  void fields(auto& io) { io(question, matches); }
};

/// What a home's disk is asked, and what it answers.
using Task = std::variant<Offer, Seek, Pull, List, NoteEvicted>;
using Answer = std::variant<Offered, Holdings, Pulled, Listed>;

/// The sender may lack pieces, and cannot say which. It repeats this under the same number.
struct Lost {
  Question number = 0;

  void fields(auto& io) { io(number); }
};

struct Message {
  std::variant<Task, Answer, Lost> body;

  void fields(auto& io) { io(body); }
};

/// The answer of a disk that cannot be used.
inline Answer refusal_of(const Task& task) {
  return std::visit(Overloaded{[](const Offer& offer) -> Answer { return Offered{offer.question}; },
                               [](const Seek& seek) -> Answer { return Holdings{seek.question}; },
                               [](const Pull& pull) -> Answer { return Pulled{pull.question}; },
                               [](const List& list) -> Answer { return Listed{list.question}; },
                               [](const NoteEvicted& note) -> Answer { return Listed{note.question}; }},
                    task);
}

/// When a disk does its tasks.
struct TaskTime {
  std::int64_t clock_us = 0;  ///< By the machine's monotonic clock.
  /// From that to the time since 1970, by the calendar that the mesh agrees on, if it does.
  std::optional<std::int64_t> calendar_offset_us;
};

/// One answer for each task, in their order.
struct TaskDone {
  std::vector<Answer> answers;
  Usage usage;
};

}  // namespace tw::recording
