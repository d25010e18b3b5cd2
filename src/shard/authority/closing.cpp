#include "shard/authority/closing.h"

namespace tw {
namespace {

constexpr Duration kFinishedPeriod = 1s;
constexpr Duration kLingerMin = 300ms;
constexpr Duration kLingerWhileHeard = 3s;

}  // namespace

void Closing::hand_over_result(Instant now) {
  if (now < next_report_) return;
  const Ledger& ledger = office_.referee.ledger();
  if (next_report_ == kLongAgo) ++context_.counters.of(*charter_.game).matches_ended;
  if (next_report_ == kLongAgo && ledger.diverged()) ++context_.counters.of(*charter_.game).matches_diverged;
  if (next_report_ == kLongAgo && ledger.ending()->reason == EndReason::kGameFault) {
    ++context_.counters.of(*charter_.game).game_faults;
    announcer_.announce(report::Activity::Kind::kGameFault, kNoRelay, now);
  }
  next_report_ = now + kFinishedPeriod;
  // The last piece comes first, since it is saved with the result.
  if (office_.tape != nullptr) office_.tape->conclude(office_.group.log());
  context_.host.report(report::Finished{result_of(charter_.id, charter_.spec, *charter_.game, ledger)});
}

bool Closing::note_saved(Instant now) {
  if (saved_at_ || !office_.referee.gate().committed().concluded) return false;
  saved_at_ = told_at_ = now;
  office_.leader.append(Record::Kind::kClosed, encode(office_.group.log().committed()), now);
  return true;
}

void Closing::see_players_off(Instant now) {
  Sessions& sessions = office_.sessions;
  if (context_.egress.admits_frames(now - told_at_)) {
    told_at_ = now;
    sessions.tell_end(now, office_.publisher.time_for_views(context_.host.now()));
  }
  const bool listened_to = sessions.attendance(now - kLingerMin).count > 0;
  done_ = now - *saved_at_ > (sessions.owes_the_end(now) ? report::kLingerMax
                              : listened_to              ? kLingerWhileHeard
                                                         : kLingerMin);
}

}  // namespace tw
