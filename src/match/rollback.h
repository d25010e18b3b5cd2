// The authority's states, from the confirmed tick to the head.
#pragma once

#include <algorithm>

#include "match/hosted_states.h"
#include "match/ledger.h"

namespace tw {

/// Whatever returns false or nothing has left a failure to take.
class Rollback {
 public:
  /// `states` has one, which is that tick's.
  Rollback(const HostedGame& hosted, Tick tick, const HostedStates& states);

  /// Its states are copied whole, and frames need only one view of each. So most are stepped in place.
  [[nodiscard]] static bool may_overwrite(const Game& game) {
    return !game.marks_writes() && game.table().view_scope == TW_SCOPE_EVERYONE &&
           game.table().shares_world == 0;
  }

  /// An entry has been made for this tick. Nothing is simulated until the next replay, so any number of
  /// late inputs cost one rewind between them.
  void change(Tick tick) {
    right_until_ = std::min(right_until_, tick - 1);
    queued_until_ = std::min(queued_until_, tick - 1);
  }

  /// See HostedStates.
  void keep_every_state() { states_.keep_every_state(); }
  [[nodiscard]] bool keeps_every_state() const { return states_.keeps_every_state(); }
  [[nodiscard]] bool is_rehearsing() const { return states_.is_rehearsing() && !is_unavailable(); }
  [[nodiscard]] HiddenData hidden_data() const {
    if (states_.may_lack_hidden_data()) return HiddenData::kMayBeLost;
    return states_.past().is_kept() ? HiddenData::kKept : HiddenData::kNone;
  }
  [[nodiscard]] const Primer& primer() const { return states_.primer(); }

  [[nodiscard]] Tick oldest() const { return oldest_; }
  /// The first tick that a replay would step.
  [[nodiscard]] Tick first_wrong() const { return right_until_ + 1; }

  /// Puts the steps of a replay, and the views that frames will want of them, in the host's next batch.
  /// If the caller `will_seal` that head, it can become slow to ask for any earlier state but its view.
  void queue_replay(const Ledger& ledger, Tick head, bool will_seal = false);
  /// Drops all states after that tick's, and has the next batch make the rest again if they were lost.
  void queue_restoration(Tick tick) {
    change(tick + 1);
    states_.drop_after(place(tick));
    states_.queue_steps({});
  }
  /// The batch has run, but the host is still at work on that replay or has lost it.
  [[nodiscard]] bool is_delayed() const { return states_.is_busy() || states_.losses() > 0; }
  [[nodiscard]] bool is_lost() const { return !states_.is_busy() && states_.losses() > 0; }
  /// The host has lost one job after another.
  [[nodiscard]] bool is_unavailable() const { return states_.losses() >= GameHost::kLossesMax; }
  /// Waits for the host, unless its job may hang. Says whether that is over.
  [[nodiscard]] bool poll() {
    states_.await(Wait::kUnlessItMayHang);
    return !states_.is_busy();
  }
  /// Steps came late, and the next may hang. So they are left for a batch, which nobody waits for.
  [[nodiscard]] bool needs_batch() const { return needs_batch_; }
  /// The states up to this tick reflect every entry, though replay() may not have taken them yet.
  [[nodiscard]] Tick ready_until() const { return std::max(right_until_, std::min(queued_until_, newest())); }
  /// Later ticks' entries have yet to be read, for a step.
  [[nodiscard]] Tick planned_until() const { return std::max(right_until_, queued_until_); }
  /// Takes the steps that were queued and are still right, and makes the others at once. If it fails, there
  /// are no states from first_wrong() on.
  [[nodiscard]] bool replay(const Ledger& ledger, Tick head);

  void forget_before(Tick tick) {
    states_.forget(place(tick));
    oldest_ = tick;
  }

  [[nodiscard]] std::uint32_t hash(Tick tick) const { return states_.hash(place(tick)); }
  [[nodiscard]] std::span<const tw_game_event> emitted(Tick tick) const {
    return states_.emitted(place(tick));
  }
  /// These two are good until the next call of any kind.
  [[nodiscard]] std::optional<ByteView> view(Tick tick, Viewer viewer) const;
  [[nodiscard]] std::optional<ByteView> state(Tick tick) const { return states_.state(place(tick)); }
  [[nodiscard]] std::optional<bool> is_over(Tick tick) const { return states_.is_over(place(tick)); }
  [[nodiscard]] std::optional<std::string> outcome(Tick tick) const {
    return states_.outcome(place(tick), Wait::kOneBatch);
  }
  [[nodiscard]] HostedStates copy_of(Tick tick) const;
  /// That will follow the next replay, whose job had better bring the sealed state with it.
  void expect_copy() const { expects_copy_ = true; }
  [[nodiscard]] const RecentTicks& recent_ticks() const { return states_.recent_ticks(); }

  struct Failure {
    HostedStates::Failure::Kind kind{};
    std::string cause;
    std::optional<Tick> step;  ///< If the game failed in one.
  };
  [[nodiscard]] bool has_failed() const { return states_.failure().has_value(); }
  /// The steps that a queued replay made before it count as replayed.
  Failure take_failure();

  [[nodiscard]] Duration last_job_took() const {
    return states_.is_busy() ? Duration{} : states_.last_job_took();
  }
  /// What the next step will touch, and the next seal.
  void trace(Footprint& footprint) const { states_.trace(footprint); }

 private:
  using Wait = HostedStates::Wait;

  [[nodiscard]] std::size_t place(Tick tick) const { return static_cast<std::size_t>(tick - oldest_); }
  [[nodiscard]] Tick newest() const { return oldest_ + static_cast<std::int64_t>(states_.newest()); }

  Tick oldest_;
  Tick right_until_;   ///< States up to this tick reflect every entry.
  Tick queued_until_;  ///< The queued steps up to this tick were given every entry.
  bool needs_batch_ = false;
  bool may_overwrite_;
  int viewers_max_;
  /// Asking a question changes only what is at hand, and what the next job will fetch.
  mutable std::uint32_t viewers_ = 0;
  mutable bool expects_copy_ = false;
  mutable HostedStates states_;
};

}  // namespace tw
