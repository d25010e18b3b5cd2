// What a job asks of a slot's executor, and what that answers. A slot numbers its states as it likes, one
// more for each step.
#pragma once

#include "base/time.h"
#include "base/wire.h"
#include "game/game.h"

namespace tw {

using StateNumber = std::uint32_t;
/// The index of an audience of the game's own scope, or kPublicViewer.
using Viewer = std::uint8_t;
inline constexpr Viewer kPublicViewer = TW_PLAYERS_MAX;

namespace call {

/// Answered by Refused or Saved. It leaves the slot's states alone.
struct Init {
  ByteView setup;  ///< An encoded GameSetup.
  void fields(auto& io) { io(setup); }
};

/// Replaces all the slot's states.
struct Load {
  StateNumber number = 0;
  ByteView state;
  bool doubts_marks = false;  ///< The states that follow are hashed whole, whatever the game marks.
  void fields(auto& io) { io(number, state, doubts_marks); }
};

/// Comes before any other use of a state that an earlier job made. It names the one that this job goes on
/// from.
struct Resume {
  StateNumber oldest = 0;  ///< Earlier ones are forgotten.
  StateNumber number = 0;
  std::uint32_t hash = 0;
  void fields(auto& io) { io(oldest, number, Fixed<4>(hash)); }
};

/// Makes a state from the one before it, and drops any after it. Answered by Stepping, and then Stepped.
struct Step {
  StateNumber number = 0;
  bool in_place = false;  ///< No earlier state is kept.
  ByteView tick;          ///< From write_tick().
  void fields(auto& io) { io(number, in_place, tick); }
};

/// This and the next two are each answered by one Shown.
struct View {
  StateNumber number = 0;
  Viewer viewer = 0;
  void fields(auto& io) { io(number, viewer); }
};

struct IsOver {
  StateNumber number = 0;
  void fields(auto& io) { io(number); }
};

/// IsOver, and a View for each bit. Each of several views comes after a Yield.
struct Show {
  StateNumber number = 0;
  std::uint32_t viewers = 0;
  void fields(auto& io) { io(number, viewers); }
};

struct Outcome {
  StateNumber number = 0;
  void fields(auto& io) { io(number); }
};

struct Save {
  StateNumber number = 0;
  void fields(auto& io) { io(number); }
};

/// Ends the job here, if kAfter has passed since its first such call. Other matches wait for the batch.
struct Yield {
  static constexpr Duration kAfter = 1ms;
  void fields(auto& /*io*/) {}
};

/// Comes before a Load. Makes a Primer's calls, with no answers, unless so many words of the globals have
/// changed already. If they are needed and were left out, the job is lost.
struct Prime {
  std::uint32_t words = 0;
  ByteView calls;
  void fields(auto& io) { io(words, calls); }
};

/// Steps on from that state, in place and with no answers, for what the game leaves in its process.
struct Rehearse {
  StateNumber number = 0;
  bool is_last = false;   ///< The slot's states are then dropped.
  ByteView packed_ticks;  ///< From pack_ticks().
  void fields(auto& io) { io(number, is_last, packed_ticks); }
};

/// Primers are stored, so Load, Step, View and IsOver must keep their places and fields.
using Any = std::variant<Init, Load, Resume, Step, View, IsOver, Outcome, Save, Show, Yield, Prime, Rehearse>;

}  // namespace call

namespace answer {

/// If it is a job's last, the game failed in a step.
struct Stepping {
  void fields(auto& /*io*/) {}
};

/// If it is a job's last, the game failed in a Prime, which says nothing of the match's states.
struct Priming {
  void fields(auto& /*io*/) {}
};

/// Ends a job that was the first to change so many words of the globals, or of which a flag holds. See
/// Executor::Globals for those.
struct ChangedGlobals {
  std::uint32_t words = 0;
  bool hides_more = false;
  bool has_rehearsed = false;
  void fields(auto& io) { io(words, hides_more, has_rehearsed); }
};

struct Stepped {
  StateNumber number = 0;
  std::uint32_t hash = 0;
  ByteView events;  ///< An array of tw_game_event.
  void fields(auto& io) { io(number, Fixed<4>(hash), events); }
};

/// It grows where it lies, as each view is made. So its size has a fixed width, and comes last.
struct Shown {
  StateNumber number = 0;
  std::optional<bool> is_over;
  ByteView views;  ///< Each follows a byte that names its viewer.

  void fields(auto& io) {
    auto size = static_cast<std::uint32_t>(views.size());
    io(number, is_over, Fixed<4>(size));
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      views = io.raw(size);
    } else {
      io.raw(views);
    }
  }
};

struct Outcome {
  ByteView text;
  void fields(auto& io) { io(text); }
};

struct Saved {
  StateNumber number = 0;
  ByteView state;
  void fields(auto& io) { io(number, state); }
};

struct Refused {
  ByteView complaint;
  void fields(auto& io) { io(complaint); }
};

using Any = std::variant<Stepping, Stepped, Shown, Outcome, Saved, Refused, Priming, ChangedGlobals>;

/// What one call's answers take, beyond the events, view, text or state in them.
inline constexpr std::size_t kOverheadBytes = 16;

}  // namespace answer

/// The byte that precedes it as one of `Any`. Encoding it so is quicker than making a variant.
template <class Any, class One>
constexpr std::uint8_t kind_of(const One& /*one*/) {
  return static_cast<std::uint8_t>(Any{One{}}.index());
}

/// Replaces the contents of `out`.
ByteView write_tick(const tw_tick& tick, Encoder& out);

/// Compresses ticks, each of which follows its length.
[[nodiscard]] Bytes pack_ticks(ByteView ticks);
[[nodiscard]] std::optional<Bytes> unpack_ticks(ByteView packed);

/// Keeps its buffers from call to call.
class TickReader {
 public:
  /// Good until the next call. Nothing if the bytes are malformed.
  [[nodiscard]] std::optional<tw_tick> read(ByteView bytes);
  void trace(Footprint& footprint) const;

 private:
  HiddenVector<tw_presence> presence_;
  HiddenVector<tw_input> inputs_;
  HiddenVector<tw_command> commands_;
  HiddenVector<tw_order> orders_;
};

}  // namespace tw
