#include "group/group.h"

#include "group/timing.h"

namespace tw {

const seat::Standing* standing_of(const seat::Message& message) {
  const auto look = [](const auto& kind) -> const seat::Standing* {
    if constexpr (requires { kind.standing; }) return &kind.standing;
    return nullptr;
  };
  return std::visit(look, message);
}

void Group::found() {
  epoch_ = Epoch{1};
  log_.restart_after(LogIndex{}, Epoch{}, Seating{.seats = {self_}});
}

bool Group::is_first_heir() const {
  const std::vector<SeatId>& seats = log_.seating().seats;
  const auto heir = std::ranges::find_if(seats, [&](SeatId seat) { return seat != last_authority_.id; });
  return heir != seats.end() && *heir == self_;
}

bool Group::has_lost_partner() {
  const std::optional<SeatId> other = partner();
  return other && reach(*other).peer->restarted_at() > partner_answered_at_;
}

/// After that the seat is in a newer seating than any dismissal names, or it was not wanted after all.
bool Group::is_wanted(Instant now) const {
  return now < wanted_at_ + timing::kSeatWaitMax;
}

bool Group::turns_away(RelayId from, const seat::Message& message, Instant now) {
  const seat::Standing* const standing = standing_of(message);
  if (standing == nullptr) return false;
  const SeatId sender{from, standing->from};
  // A pair's own seating cannot be undone, since every quorum before it had both seats too.
  const Seating& settled = log_.seating().is_pair() ? log_.seating() : log_.seating_at(log_.committed());
  const bool may_be_needed =
      settled.has(sender) || log_.seating().has(sender) || settled.revision <= standing->revision;
  if (!log_.closed() && may_be_needed) return false;
  // It may have the only right state, and then its authority has benched it and will take it back.
  if (!log_.closed() && !condition.fit) return true;
  if (sender == log_.seating().unheard) dismissed_unheard_ = sender;
  send(reach(sender), seat::Dismiss{log_.closed() ? kLogClosed : log_.committed()}, now);
  return true;
}

}  // namespace tw
