#include "shard/authority/standstill.h"

#include "group/timing.h"

namespace tw {

Standstill::Standstill(Leader& leader, const Membership& membership, Referee& referee,
                       const CommittedState& state)
    : leader_(leader),
      membership_(membership),
      referee_(referee),
      state_(state),
      rest_(timing::kSeatWaitMax) {}

bool Standstill::could_lead(const Leader::Standby& standby) const {
  return membership_.is_counted_on(standby) && !standby.condition.leaving && leader_.keeps_up(standby);
}

const Leader::Standby* Standstill::review(bool wanted, Instant now) {
  if (now >= give_up_at_) {
    next_try_ = now + rest_;
    rest_ *= 2;
  }
  const auto could_lead = [&](const Leader::Standby& standby) { return this->could_lead(standby); };
  const bool stands = wanted && now >= next_try_ && std::ranges::any_of(leader_.standbys(), could_lead);
  referee_.stand_still(stands);
  if (!stands) {
    give_up_at_ = kNever;
    seed_.reset();
    return nullptr;
  }
  give_up_at_ = std::min(give_up_at_, now + timing::kSeatWaitMax);
  if (state_.replica().ledger.sealed() != referee_.ledger().sealed()) return nullptr;
  if (!seed_) seed_ = state_.index();
  leader_.reseed(*seed_);

  const auto heir = std::ranges::find_if(leader_.standbys(), [&](const Leader::Standby& standby) {
    return could_lead(standby) && !standby.needs_snapshot && standby.condition.fit &&
           leader_.is_caught_up(standby) && standby.peer->state() == PeerHealth::State::kSound;
  });
  return heir != leader_.standbys().end() && leader_.may_change_seats() ? &*heir : nullptr;
}

}  // namespace tw
