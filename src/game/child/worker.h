// A child's whole life: it takes jobs from its mailbox and answers them, until the relay ends it.
#pragma once

#include <unordered_map>

#include "game/child/game_memory.h"
#include "game/executor.h"
#include "game/mailbox.h"
#include "game/spawning.h"

namespace tw::child {

/// Matches share a process only while nothing of one's outlasts its job but its states, its thread-local data
/// and a few globals, which are put aside. A job that keeps anything else ends a shared process, and is let
/// do so in one of its own.
class Worker final : private Supervisor {
 public:
  /// Unless it `seals` the memory, the game has the run of the process from the start.
  Worker(const Game& game, GameMemory& memory, bool seals, spawning::Tenancy tenancy,
         const spawning::ChildFiles& files);

  [[noreturn]] void serve();

 private:
  /// Thread-local data counts among the globals, since a new process lacks that too.
  class WithLocals final : public Executor::Globals {
   public:
    WithLocals(Executor::Globals& globals, const GameMemory& memory, const bool& keeps_memory)
        : globals_(globals), memory_(memory), keeps_memory_(keeps_memory) {}

    void enter() override { globals_.enter(); }
    std::uint32_t count_first_changes() override {
      const std::uint32_t count = globals_.count_first_changes() + memory_.count_first_changes(seen_);
      hides_more |= globals_.hides_more || seen_.changed_again || keeps_memory_ || !memory_.is_watched();
      return count;
    }

   private:
    Executor::Globals& globals_;
    const GameMemory& memory_;
    const bool& keeps_memory_;
    GameMemory::SeenLocals seen_;
  };

  struct Slot {
    Slot(const Game& game, const WatchedGlobals& shared) : executor(game), globals(shared) {}

    Footprint footprint;  ///< Of its next job.
    Executor executor;
    OwnGlobals globals;
    Bytes thread_locals;
    std::optional<WithLocals> with_locals;  ///< In a shared process.
  };

  std::uintptr_t begin_call() override;
  void end_call() override;
  bool admit(std::uintptr_t address) override;
  void fail(std::string_view cause) override;

  void keep_memory();
  /// The game may now have threads, and they may block the signals of faults.
  void give_up_process();
  [[noreturn]] void run_jobs();
  void run_job(const mailbox::Parcel& job);
  void answer(mailbox::Kind kind, std::string_view cause = {});
  [[noreturn]] void give_last_answer(mailbox::Kind kind, std::string_view cause = {});
  void look_ahead() const;
  void trace_turn();
  [[nodiscard]] std::size_t await_bell() const;
  void notify(mailbox::Notice::Kind kind, std::size_t value) const;
  void deliver(mailbox::Notice::Kind kind);

  Footprint footprint_;  ///< Of every turn.
  std::uint32_t turns_ = 0;
  const Game& game_;
  const GameMemory& layout_;
  GameMemory* memory_;  ///< If it was sealed.
  WatchedGlobals globals_;
  const bool is_shared_;
  bool keeps_memory_;
  bool has_failed_ = false;
  WithLocals with_locals_;
  const spawning::ChildFiles files_;
  mailbox::Shared& shared_;
  ByteView jobs_;     ///< In the mailbox: those that have yet to run.
  ByteSpan answers_;  ///< After them: those that have yet to be delivered.
  mailbox::Unpacker unpacker_;
  mailbox::Packer packer_;
  std::unordered_map<std::uint32_t, Slot> slots_;

  // Of the job that is running.
  std::optional<std::uint32_t> slot_;
  Duration began_{};
  std::atomic<std::uint32_t> answered_ = 0;
};

}  // namespace tw::child
