// The stack on which a thread calls games.
#pragma once

#include <cstdint>
#include <memory>

#include "game/fence.h"

namespace tw {

/// It lies between fences, so that a game which overruns a local array reaches none of the relay's frames.
/// Below it is a reserve, in which a library that meets the stack's end can finish what it is doing.
///
/// Sanitizers follow only a thread's own stack, so in their builds this is that one, and has no reserve.
class GameStack {
 public:
  static GameStack& own();

  GameStack(const GameStack&) = delete;
  GameStack& operator=(const GameStack&) = delete;
  ~GameStack();

  /// `call` must not throw. It may leave by a jump, and may damage anything on this stack.
  void run(void (*call)(void*), void* context) const;

  [[nodiscard]] ByteSpan bytes() const;
  [[nodiscard]] bool holds(std::uintptr_t address) const { return address - bottom_ < top_ - bottom_; }
  [[nodiscard]] bool is_just_above(std::uintptr_t address) const;

  /// For the handler of a fault at that address. False unless it lies in the reserve, and that was closed.
  [[nodiscard]] bool open_reserve(std::uintptr_t address);
  void close_reserve();

 private:
  GameStack();

  std::unique_ptr<Fenced> memory_;
  std::uintptr_t bottom_ = 0;
  std::uintptr_t top_ = 0;
  bool reserve_is_open_ = false;
};

}  // namespace tw
