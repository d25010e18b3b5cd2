// Keeps a game's bad frees from the allocator, which it shares with every match.
//
// What a module frees in a call is held back for a while. So no other owner can have it yet if it is freed
// again, or written to. A block that was freed long ago, or a pointer into the middle of one, can still pass.
//
// Its calls of `new` are counted too, and refused once the guard wants a hung call to give its memory back.
#pragma once

#include "base/bytes.h"
#include "game/imports.h"

namespace tw {

[[nodiscard]] Substitutes checked_allocator();

/// They are made only while one of these lives, round a guarded call that is given `state`.
class CheckedFrees {
 public:
  explicit CheckedFrees(ByteView state);
  CheckedFrees(const CheckedFrees&) = delete;
  CheckedFrees& operator=(const CheckedFrees&) = delete;
  ~CheckedFrees();
};

}  // namespace tw
