#include "shard/authority/verification.h"

namespace tw {
namespace {

constexpr Duration kAskPeriod = 30ms;
/// From when the final tick is sealed. A standby on checkpoints has two seconds of play to replay.
constexpr Duration kAnswerPatience = 1s;
/// From when the answers so far make the result checked. One more could only dissent, and players are
/// waiting.
constexpr Duration kDissentPatience = 250ms;

/// A seat may still speak of an ending that was never committed.
bool tells_the_outcome(const Ledger& ledger, const checkpoint::Verified& said) {
  return said.outcome && ledger.ending() && said.through == ledger.ending()->final_tick;
}

}  // namespace

Verification::Verification(ShardContext& context, const Charter& charter, const Group& group,
                           const Leader& leader, Referee& referee, const CommittedState& state)
    : context_(context), charter_(charter), group_(group), leader_(leader), referee_(referee), state_(state) {
  referee.hold_result(true);
  // It has just replayed the final tick itself, and has no earlier state to show to players meanwhile.
  if (referee.ledger().awaits_result()) give_up_at_ = kLongAgo;
  if (referee.needs_heir()) referee.note_divergence();
  if (!referee.aborted()) referee.note_checked(state.checked_after(), referee.ledger().sealed());
}

void Verification::review(Instant now) {
  const Ledger& ledger = referee_.ledger();
  if (ledger.outcome()) return;
  if (leader_.saw_divergence() || state_.has_diverged()) referee_.note_divergence();
  weigh_testimony();
  if (!ledger.ending() || referee_.aborted()) return;

  if (ledger.awaits_result())
    give_up_at_ = std::min(give_up_at_, now + (is_borne_out() ? kDissentPatience : kAnswerPatience));
  const bool awaited = std::ranges::any_of(leader_.standbys(), [&](const Leader::Standby& standby) {
    return !standby.peer->is_silent() && standby.is_heard(leader_.quorum_heard_at()) &&
           !has_answered(standby.id);
  });
  const bool holds = awaited && !ledger.diverged() && now < give_up_at_;
  referee_.hold_result(holds);
  if (!holds || now < next_ask_) return;
  next_ask_ = now + kAskPeriod;
  ask(ledger.ending()->final_tick);
}

void Verification::weigh_testimony() {
  // One seat's stretch may lead on to that of another, which was heard earlier.
  Tick reached;
  do {
    reached = referee_.ledger().checked();
    for (const auto& [seat, said] : state_.testimony()) referee_.note_checked(said.after, said.through);
  } while (reached != referee_.ledger().checked());
  for (const auto& [seat, said] : state_.testimony()) {
    if (said.diverged) referee_.note_divergence();
    if (tells_the_outcome(referee_.ledger(), said) && said.after < said.through)
      referee_.note_outcome(*said.outcome);
  }
}

bool Verification::is_borne_out() const {
  const Ledger& ledger = referee_.ledger();
  const auto has_replayed_the_end = [&](const CommittedState::Testimony& each) {
    return tells_the_outcome(ledger, each.said) && each.said.after < each.said.through;
  };
  return ledger.checked() + 1 >= ledger.sealed() &&
         std::ranges::any_of(state_.testimony(), has_replayed_the_end);
}

bool Verification::has_answered(SeatId seat) const {
  return std::ranges::any_of(state_.testimony(), [&](const CommittedState::Testimony& each) {
    return each.seat == seat && tells_the_outcome(referee_.ledger(), each.said);
  });
}

void Verification::ask(Tick final_tick) {
  for (const Leader::Standby& standby : leader_.standbys()) {
    if (has_answered(standby.id)) continue;
    context_.egress.send(
        standby.id.relay, charter_.id, Traffic::kLog,
        checkpoint::Message{standby.id.token, group_.self().token, checkpoint::Verify{final_tick}});
  }
}

}  // namespace tw
