// A match played as a mesh would play it: rewound, moved, and replayed elsewhere.
#pragma once

#include "game/check/script.h"

namespace tw::rehearsal {

/// A match stops short when its scenes come to this much.
inline constexpr std::size_t kRecordingBytesMax = 128U << 20;

struct Recording {
  GameSetup setup;
  std::vector<Turn> turns;
  std::vector<Bytes> scenes;  ///< From tick 0, each as a delta from the one before.
  std::size_t scene_bytes = 0;
  bool ended = false;

  void fields(auto& io) { io(setup, turns, scenes, scene_bytes, ended); }
};

/// Plays up to `ticks`, and after each one rewinds and plays it again, in place and at another address.
/// Throws as a Stage does.
Recording rehearse(const Game& game, const GameSetup& setup, Manners manners, std::size_t ticks);

/// Plays a recording straight through, as a standby does, and throws Flaw at the first difference.
void replay(const Game& game, const Recording& recording, std::string_view circumstance);

}  // namespace tw::rehearsal
