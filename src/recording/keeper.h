// A home's side: it passes other relays' questions to its disk, and bounds how many wait for it.
#pragma once

#include <deque>
#include <unordered_set>

#include "recording/outbox.h"

namespace tw::recording {

class Keeper {
 public:
  /// Past this, tasks are turned away at once, so that a slow disk costs bounded memory.
  static constexpr std::size_t kQueuedBytesMax = 8U << 20;

  Keeper(Host& host, const Outbox& outbox, Figures& figures, std::uint64_t run)
      : host_(host), outbox_(outbox), figures_(figures), run_(run) {}

  void on(RelayId from, Task task);
  void task_done(TaskDone task_done);
  void beat();
  /// While a drain accounts for our disk, other relays' pieces are turned away.
  void set_closed(bool closed) { closed_ = closed; }
  /// The matches of which it may have taken a piece all the same, since the last call.
  std::set<MatchId> take_written() { return std::exchange(written_, {}); }

 private:
  struct Job {
    RelayId asker{};
    MatchId match;
    std::size_t cost_bytes = 0;
    std::uint32_t frames_sent = 0;
    bool from_disk = false;
  };

  [[nodiscard]] Attrition attrition() const;
  void answer(const Job& job, Answer answer, bool busy);

  Host& host_;
  const Outbox& outbox_;
  Figures& figures_;
  std::uint64_t run_;
  std::deque<Job> jobs_;  ///< Answers come in this order.
  std::size_t queued_bytes_ = 0;
  /// The matches of which a piece was kept in this period, and in the one before.
  std::array<std::unordered_set<MatchId>, 2> growing_;
  Instant period_ends_ = kLongAgo;
  bool closed_ = false;
  std::set<MatchId> written_;
};

}  // namespace tw::recording
