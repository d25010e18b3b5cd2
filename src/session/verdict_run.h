// Which of a player's inputs a frame gives verdicts for, and which it calls heard. Those of the player's
// streak are for one tick after another, so they are counted, and only earlier ones are looked at.
#pragma once

#include <algorithm>

#include "match/ledger.h"
#include "protocol/down.h"

namespace tw {

/// The same for every player who is sent one head.
struct VerdictLimits {
  Tick head;
  Tick told_before;  ///< A verdict is never ahead of a state that reflects it, nor of a commit that has
                     ///< played it.
  Tick news_before;  ///< For those that no frame has had.
  const InputSeq* stepped = nullptr;  ///< By player: the head's state holds the inputs before this.
};

class VerdictRun {
 public:
  VerdictRun(const Ledger& ledger, PlayerIndex player, const VerdictLimits& limits)
      : ledger_(ledger),
        limits_(limits),
        streak_(ledger.players()[player].streak),
        next_seq_(ledger.players()[player].next_seq),
        player_(player) {}

  /// Returns where the verdicts from `first` on end, and writes those that are exceptions. Those before
  /// `sent` have been in a frame.
  InputSeq tell(InputSeq first, InputSeq sent, InputSeq committed, Bytes& exceptions) const {
    InputSeq seq = first;
    for (; seq < std::min(streak_.from, committed); ++seq) {
      const auto [applied_at, verdict] = ledger_.ruling(player_, seq);
      if (applied_at >= limits_.told_before || (applied_at >= limits_.news_before && seq >= sent)) return seq;
      if (verdict != Verdict{}) write({static_cast<std::uint8_t>(seq - first), verdict}, exceptions);
    }
    const InputSeq end =
        std::min(first_at(limits_.told_before), std::max(first_at(limits_.news_before), sent));
    return std::max(seq, std::min(committed, end));
  }

  /// A client predicts by the inputs that are not heard, or are stamped past the head. So any other counts as
  /// heard only once the head's state holds it: its replay may have been put off, or it may have been moved.
  [[nodiscard]] InputSeq heard_end(InputSeq seq) const {
    const InputSeq stepped = limits_.stepped[player_];
    for (; seq < streak_.from; ++seq) {
      if (head_lacks(seq)) return seq;
    }
    const InputSeq unstepped = std::max(seq, stepped);
    return unstepped < next_seq_ && streak_.tick_of(unstepped) <= limits_.head ? unstepped
                                                                               : std::max(seq, next_seq_);
  }

  /// A bit for each input from heard_end() on that counts as heard even so: it has overtaken one that was
  /// moved.
  [[nodiscard]] std::uint64_t also_heard(InputSeq heard_end) const {
    std::uint64_t bits = 0;
    for (InputSeq seq = heard_end; seq < limits_.stepped[player_]; ++seq)
      bits |= std::uint64_t{head_lacks(seq) ? 0U : 1U} << (seq - heard_end);
    return bits;
  }

 private:
  /// Though it was accepted, and is stamped no later than the head.
  [[nodiscard]] bool head_lacks(InputSeq seq) const {
    const auto [applied_at, verdict] = ledger_.ruling(player_, seq);
    const Tick stamp =
        verdict.fate == Fate::kMoved ? applied_at - std::int64_t{verdict.late_ticks} : applied_at;
    return is_accepted(verdict.fate) && stamp <= limits_.head &&
           (seq >= limits_.stepped[player_] || applied_at > limits_.head);
  }
  /// The streak's first input for that tick or a later one, if it went on for ever.
  [[nodiscard]] InputSeq first_at(Tick tick) const {
    return streak_.from + std::max<std::int64_t>(0, tick - streak_.tick);
  }
  [[gnu::noinline]] static void write(down::VerdictException exception, Bytes& out) {
    Writer{out}(exception);
  }

  const Ledger& ledger_;
  const VerdictLimits& limits_;
  Ledger::Streak streak_;
  InputSeq next_seq_;
  PlayerIndex player_;
};

}  // namespace tw
