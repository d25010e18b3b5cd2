// What the authority may say, given which of its records are not yet committed.
#pragma once

#include <array>

#include "base/recycler.h"
#include "match/ledger.h"

namespace tw {

/// Any record that is not committed may be lost in a takeover, and the ticks that it touches would then
/// change. So a head is held back until every such tick is inside its window.
class Gate {
 public:
  /// The match as of one record.
  struct Mark {
    LogIndex index;
    Tick touches;  ///< The earliest tick that would change if the record were lost.
    Tick sealed;
    EventNumber next_event;
    bool ending = false;
    bool concluded = false;
    std::uint32_t seated =
        0;  ///< One bit for each player who joins, leaves, commands or is given an order in it.
    std::array<InputSeq, TW_PLAYERS_MAX> next_seq{};
  };

  explicit Gate(std::uint32_t window_ticks) : window_ticks_(window_ticks) {}

  void written(LogIndex index, Tick touches, std::uint32_t seated, const Ledger& ledger) {
    Mark& mark =
        pending_.emplace_back(Mark{index, touches, ledger.sealed(), ledger.next_event(),
                                   ledger.ending().has_value(), ledger.outcome().has_value(), seated});
    std::ranges::transform(ledger.players(), mark.next_seq.begin(), &Ledger::Player::next_seq);
  }

  /// Whether that was news.
  bool commit_through(LogIndex index) {
    const auto end = std::ranges::upper_bound(pending_, index, {}, &Mark::index);
    if (end == pending_.begin()) return false;
    committed_ = *std::prev(end);
    pending_.erase(pending_.begin(), end);
    return true;
  }

  [[nodiscard]] Tick publishable(Tick head) const {
    for (const Mark& mark : pending_) head = std::min(head, mark.touches + window_ticks_);
    return head;
  }

  /// Nothing may be said until a record of this authority's own is committed.
  [[nodiscard]] bool open() const { return committed_.index != LogIndex{}; }
  [[nodiscard]] const Mark& committed() const { return committed_; }
  [[nodiscard]] std::span<const Mark> pending() const { return pending_; }

 private:
  std::uint32_t window_ticks_;
  Mark committed_;
  std::vector<Mark> pending_;
};

}  // namespace tw
