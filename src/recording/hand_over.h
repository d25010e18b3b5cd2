// What a draining relay owes before it exits, since it may never return: that every piece in its outbox or on
// its disk is also on a relay that stays. Only a sweep that finds nothing short clears that debt.
#pragma once

#include "recording/sweep.h"

namespace tw::recording {

class HandOver {
 public:
  /// How long it waits while no other relay takes anything.
  static constexpr Duration kPatience = 1min;
  static constexpr Duration kOwnDiskPatience = 10s;

  enum class State : std::uint8_t {
    kOwing,
    kDone,
    kLastToLeave,  ///< Every other relay has drained or is draining, so all stays on our disk.
    kStuck,
  };

  HandOver(Host& host, Outbox& outbox, Figures& figures) : host_(host), outbox_(outbox), figures_(figures) {}

  /// Once the relay has no seat left.
  void beat();
  [[nodiscard]] State state() const { return state_; }
  /// For an operator. Empty if nothing is owed.
  [[nodiscard]] std::string debt() const;

  std::optional<Sweep> sweep;

 private:
  [[nodiscard]] bool is_last_to_leave() const;
  [[nodiscard]] bool is_own_disk_stuck() const;
  void sweep_on();

  Host& host_;
  Outbox& outbox_;
  Figures& figures_;
  State state_ = State::kOwing;
  bool swept_clean_ = false;
  Instant sweep_at_ = kLongAgo;
  std::uint64_t pieces_short_ = 0;  ///< When the last sweep began. A later one may be on our disk alone.
  std::size_t owed_ = 0;            ///< By the last sweep that ended.
  std::set<MatchId> copied_;
  std::uint64_t audit_ = 0;  ///< The same for all its sweeps.
  int copying_sweeps_ = 0;

  std::size_t most_safe_ = 0;
  std::uint64_t pieces_kept_ = 0;
  Instant stalled_since_ = kNever;
};

}  // namespace tw::recording
