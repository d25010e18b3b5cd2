// Where games run, as the logic sees it: in a relay's child processes, or in the caller's own.
#pragma once

#include <limits>
#include <memory>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "game/game.h"

namespace tw {

/// Keeps matches' states, and runs jobs on them in batches. A job is a list of calls (game/calls.h) for one
/// slot's Executor. A host carries calls and answers without reading them. It serves one thread.
class GameHost {
 public:
  /// Neither the calls of one job nor its answers are longer.
  static constexpr std::size_t kJobBytesMax = std::size_t{2} * TW_STATE_BYTES_MAX;
  /// A match keeps no more ticks for Slot::rehearse(), packed.
  static constexpr std::size_t kPastBytesMax = 2 << 20;
  /// After so many of a slot's jobs are lost in a row, its match looks for another relay. Nobody is blamed.
  static constexpr int kLossesMax = 8;

  /// Slots of one group tend to have their jobs in the same batches. An authority's is its beat, from 0 to 7.
  using Group = std::uint8_t;
  static constexpr Group kOffBeat = 8;

  enum class Fate : std::uint8_t {
    kDone,
    /// The slot's states are gone or damaged, and the job has no answers. Its owner restores them and asks
    /// again, so a host that suspects the slot runs it alone from now on.
    kLost,
    /// The game failed with no other match near it, in the first call that has no answer. The slot is still
    /// used afterwards, to end the match, and its next job may be lost.
    kConvicted,
  };

  /// How long to wait for a process to start.
  enum class Patience : std::uint8_t {
    kNone,
    kBrief,  ///< As long as the thread's other matches can.
    kFull,   ///< For a caller that cannot try again.
  };

  /// Its views are good only during Receiver::take().
  struct Reply {
    Fate fate = Fate::kDone;
    ByteView answers{};        ///< As the executor wrote them: no other match has changed them.
    std::string_view cause{};  ///< Of a conviction, such as "step divided by zero".
    Duration took{};
    bool alone = false;        ///< No other match can have touched the slot's states.
    std::uint64_t memory = 0;  ///< The Slot::memory() that it ran in.
  };

  class Receiver {
   public:
    /// Calls nothing of the host or its slots.
    virtual void take(const Reply& reply) = 0;

   protected:
    ~Receiver() = default;
  };

  /// The states of one copy of one match. Destroying it frees them and drops its job, if one is queued.
  class Slot {
   public:
    virtual ~Slot() = default;
    /// Copies the calls. The slot's last job has had its reply.
    virtual void queue(ByteView calls, std::size_t answer_bytes_max, Receiver& receiver) = 0;
    /// As run(), but it returns only when this slot's job has had its reply. The job is lost if its process
    /// takes more than Patience::kBrief to start.
    virtual void await() = 0;
    /// Before its first job. If the match needs a process of its own, its slots then share one, which lasts
    /// as long as any of them.
    virtual void join(const MatchId& /*match*/) {}
    /// A job would not have to wait for a process to start. If it would, one is started.
    [[nodiscard]] virtual bool is_ready(Patience /*patience*/) { return true; }
    /// Its build has failed lately, or its process has yet to start. So the thread's other matches should not
    /// wait for its jobs.
    [[nodiscard]] virtual bool may_hang() const { return false; }
    /// Its last answers were wrong, and it was not alone. Its owner goes on as after a loss.
    virtual void distrust() = 0;
    /// Its globals would take long to make again. Its next job may be lost.
    virtual void keep_alone() {}
    /// Names the globals and heap that its next job will find, for as long as they last. Never 0.
    [[nodiscard]] virtual std::uint64_t memory() { return 1; }
    /// A job with no reply, made in the background before any other. Until then the slot is not ready, so a
    /// relay cuts it short. If it fails, nobody is blamed.
    virtual void rehearse(ByteView /*calls*/) {}
    /// Queues a job of Saves for a memory() that was lost a moment ago, unless that is gone. The answers may
    /// stop short, and the states may be damaged.
    [[nodiscard]] virtual bool salvage(std::uint64_t /*memory*/, ByteView /*calls*/,
                                       std::size_t /*answer_bytes_max*/, Receiver& /*receiver*/) {
      return false;
    }
  };

  virtual ~GameHost() = default;

  /// The host outlives the slot. The game outlives the slot's last job, but perhaps not the slot.
  [[nodiscard]] virtual std::unique_ptr<Slot> open(const Game& game, Group group) = 0;
  /// Runs the queued jobs, each of which gets one reply. It need not wait for one that takes long: that
  /// reply comes during a later run() or await().
  virtual void run() = 0;
  /// How many its seats may book. See Build::processes.
  [[nodiscard]] virtual double processes_for_seats() const { return std::numeric_limits<double>::max(); }
  /// For a job whose owner can come back for the reply.
  void poll(Slot& slot) { slot.may_hang() ? run() : slot.await(); }
};

}  // namespace tw
