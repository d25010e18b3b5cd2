// Makes a job's calls on one slot's states, in whichever process holds them.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/time.h"
#include "game/game.h"

namespace tw {

class Executor {
 public:
  enum class Result : std::uint8_t {
    kDone,
    kEmpty,    ///< It has no states, as in a new process, and the job brought none.
    kDamaged,  ///< A state does not have the hash that the job gives for it, or the job makes no sense.
    kFailed,   ///< A call into the game did. Game::last_failure() says why.
  };

  struct Job {
    ByteView calls;
    ByteSpan answers;  ///< Room for the most that the job's owner expects.
    /// The bytes of whole answers so far. It is raised after each call, and so tells which one was fatal.
    std::atomic<std::uint32_t>& answered;
    /// Calls that can wait are left out of a job that has taken long.
    const std::function<Instant()>& now;
    /// Other matches have run in this process, so states from earlier jobs are compared with their hashes.
    bool checks_states = false;
    /// Only the blocks that the game marks are hashed and kept. It is the same for all of a game's jobs, or a
    /// write that is not marked would give one state two hashes.
    bool trusts_marks = true;
    /// No other match has run in this process, and the game may write its globals.
    bool is_first_in_process = false;
  };

  explicit Executor(const Game& game);
  ~Executor();

  [[nodiscard]] Result execute(const Job& job);

 private:
  class Calls;
  std::unique_ptr<Calls> calls_;
};

}  // namespace tw
