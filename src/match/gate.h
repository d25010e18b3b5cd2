// What the authority may say, given which of its records are not yet committed.
#pragma once

#include <array>

#include "base/recycler.h"
#include "match/ledger.h"

namespace tw {

/// Any record that is not committed may be lost in a takeover. So no head is published past the horizon of
/// the last that is, which every successor can read from its own log.
class Gate {
 public:
  /// The match as of one record.
  struct Mark {
    LogIndex index;
    Tick head;
    Tick horizon;
    Tick sealed;
    EventNumber next_event;
    bool ending = false;
    bool concluded = false;
    /// One bit for each player who joins, leaves, commands or is given an order in it.
    std::uint32_t seated = 0;
    std::array<InputSeq, TW_PLAYERS_MAX> next_seq{};  ///< Inputs before these are decided and simulated.
  };

  Gate(Tick least_head, const Ledger& inherited, std::uint32_t tick_rate)
      : least_head_(least_head),
        past_last_max_(ticks_past_last_max(tick_rate)),
        inherited_the_end_(inherited.awaits_result()),
        to_confirm_(inherited.sealed(), inherited.next_event()) {}

  void written(LogIndex index, std::uint32_t seated, const Ledger& ledger) {
    unsettled_ |= seated;
    // Players learn that a tick is the last as it is confirmed, so it waits for the result.
    if (!ledger.awaits_result()) to_confirm_ = {ledger.sealed(), ledger.next_event()};
    Mark& mark = pending_.emplace_back(Mark{index, ledger.head(), ledger.horizon(), to_confirm_.first,
                                            to_confirm_.second, ledger.ending().has_value(),
                                            ledger.outcome().has_value(), seated});
    // The match ends at that tick if the next step fails.
    if (mark.sealed == mark.head) mark.horizon = std::min(mark.horizon, mark.head + past_last_max_);
    std::ranges::transform(ledger.players(), mark.next_seq.begin(), &Ledger::Player::next_stepped_seq);
  }

  /// Whether that was news.
  bool commit_through(LogIndex index) {
    const auto end = std::ranges::upper_bound(pending_, index, {}, &Mark::index);
    if (end == pending_.begin()) return false;
    committed_ = *std::prev(end);
    pending_.erase(pending_.begin(), end);
    unsettled_ = 0;
    for (const Mark& mark : pending_) unsettled_ |= mark.seated;
    return true;
  }

  /// The newest head up to `head` that may be published, or tick 0 if none may.
  [[nodiscard]] Tick publishable(Tick head) const {
    if (inherited_the_end_ && !committed_.concluded) return Tick{};
    head = std::min(head, committed_.horizon);
    return head < least_head_ ? Tick{} : head;
  }

  /// Commits are so slow that sealing this head would hold later frames back.
  [[nodiscard]] bool wants_open(Tick head) const {
    return open() && head - committed_.head >= past_last_max_;
  }

  /// An earlier authority may have published this head, and no frame goes back behind it.
  [[nodiscard]] Tick least_head() const { return least_head_; }
  /// Nothing may be said until a record of this authority's own is committed.
  [[nodiscard]] bool open() const { return committed_.index != LogIndex{}; }
  [[nodiscard]] const Mark& committed() const { return committed_; }
  [[nodiscard]] const Mark& newest() const { return pending_.empty() ? committed_ : pending_.back(); }
  [[nodiscard]] std::span<const Mark> pending() const { return pending_; }
  /// One bit for each player who is `seated` in any of those, or all of them until it is open.
  [[nodiscard]] std::uint32_t unsettled() const { return unsettled_; }

 private:
  Tick least_head_;
  std::int64_t past_last_max_;
  /// It has no earlier tick to confirm than the final one, so every frame waits for the result.
  bool inherited_the_end_;
  std::pair<Tick, EventNumber> to_confirm_;
  std::uint32_t unsettled_ = ~0U;
  Mark committed_;
  std::vector<Mark> pending_;
};

}  // namespace tw
