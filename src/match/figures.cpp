// How a ledger adds up its players' figures, and what a change of authority does to them.

#include "match/ledger.h"

namespace tw {
namespace {

/// Play resumes within this time of a failure.
constexpr std::int64_t kResumedWithinSeconds = 1;

std::uint64_t bit_of(InputSeq seq) {
  static_assert(kOpenInputsMax <= 64);
  return std::uint64_t{1} << seq.value % kOpenInputsMax;
}

/// With a `sign` of -1 it is taken out again.
void count(PlayerFigures& figures, Verdict verdict, bool is_excused, int sign) {
  if (verdict.fate == Fate::kMatchOver) return;
  const auto one = static_cast<std::uint32_t>(sign);
  figures.inputs += one;
  if (verdict == Verdict{}) return;
  if (is_excused) (is_accepted(verdict.fate) ? figures.failover_inputs : figures.failover_refusals) += one;
  if (verdict.fate == Fate::kApplied) {
    figures.late_inputs += one;
    figures.late_ticks += one * verdict.late_ticks;
  } else if (verdict.fate == Fate::kMoved) {
    figures.moved_inputs += one;
  } else {
    figures.refused_inputs += one;
  }
}

}  // namespace

void Ledger::accede(const AuthorityChange& change) {
  reigns_.add(change);
  if (change.cause == AuthorityChange::Cause::kBirth) return;
  for (PlayerIndex player = 0; player < player_count(); ++player) charge_ticks_passed_over(player, head_ + 1);
  // The clock stands still in a longer pause.
  const std::int64_t paused = std::min(std::int64_t{change.pause_ms} * tick_rate_ / 1000, kOutageTicksMax);
  resumed_by_ = change.head + paused + kResumedWithinSeconds * tick_rate_;
  excused_.resize(players_.size());
  for (PlayerIndex player = 0; player < player_count(); ++player) {
    Player& entrant = players_[player];
    const Tick through = std::max(std::exchange(gauges_[player].through, change.head), entrant.presence_tick);
    if (entrant.presence == Presence::kPresent && through < change.head)
      entrant.figures.unmeasured_ticks += static_cast<std::uint32_t>(change.head - through);
  }
}

void Ledger::add(PlayerIndex player, const entry::Metered& metered) {
  Gauge& gauge = gauges_[player];
  gauge = {gauge.sum + metered, head_};
  gauge.sum.put_into(players_[player].figures, reigns_.known);
}

void Ledger::count_exception(PlayerIndex player, Verdict verdict) {
  Player& entrant = players_[player];
  const bool is_excused = !excused_.empty() && head_ <= resumed_by_;
  if (!excused_.empty()) {
    const std::uint64_t bit = bit_of(entrant.next_seq);
    excused_[player] = is_excused ? excused_[player] | bit : excused_[player] & ~bit;
  }
  count(entrant.figures, verdict, is_excused, 1);
}

void Ledger::uncount(PlayerIndex player, InputSeq seq, Verdict verdict) {
  count(players_[player].figures, verdict, !excused_.empty() && (excused_[player] & bit_of(seq)) != 0, -1);
}

}  // namespace tw
