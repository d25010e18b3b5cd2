// Runs games on the caller's own thread, for the simulator and for tools.
#pragma once

#include <functional>

#include "game/executor.h"
#include "game/game_host.h"

namespace tw {

class DirectHost : public GameHost {
 public:
  using MakeGlobals = std::unique_ptr<Executor::Globals> (*)();

  /// Jobs are timed by `now`. A simulated game can have globals for each slot.
  explicit DirectHost(
      std::function<Instant()> now = [] { return Instant{}; }, MakeGlobals make_globals = nullptr)
      : now_(std::move(now)), make_globals_(make_globals) {}
  DirectHost(const DirectHost&) = delete;
  DirectHost& operator=(const DirectHost&) = delete;

  /// One in which no time passes.
  static DirectHost& of_this_thread();

  std::unique_ptr<Slot> open(const Game& game, Group group) override;
  void run() override;

 private:
  class DirectSlot;
  struct Queued {
    DirectSlot* slot = nullptr;
    Receiver* receiver = nullptr;
    std::size_t calls_at = 0;
    std::size_t call_bytes = 0;
    std::size_t answer_bytes_max = 0;
  };

  std::function<Instant()> now_;
  MakeGlobals make_globals_;
  std::vector<Queued> queued_;
  Bytes calls_;
  Bytes answers_;
};

}  // namespace tw
