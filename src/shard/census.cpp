#include "shard/census.h"

namespace tw {
namespace {

using Role = SeatMeter::Role;

Role role_of(Seat& seat, Instant now) {
  if (seat.authority() != nullptr) return Role::kLeading;
  if (seat.group().log().closed() || (seat.adrift(now) && !seat.holds_up_drain(now))) return Role::kNone;
  return Role::kStandingBy;
}

/// The authority's relay, if this standby is next in line.
std::optional<RelayId> heir_to(const Seat& seat) {
  const SeatId authority = seat.group().last_authority().id;
  const std::vector<SeatId>& seats = seat.group().log().seating().seats;
  const auto heir = std::ranges::find_if(seats, [&](SeatId id) { return id != authority; });
  return heir != seats.end() && *heir == seat.group().self() ? std::optional(authority.relay) : std::nullopt;
}

}  // namespace

void take_census(MatchTable& matches, Duration /*period*/, Instant now, report::Load& load) {
  matches.for_each_seated([&](LocalMatch& local) {
    Seat& seat = *local.seat;
    const Role role = role_of(seat, now);
    local.meter = {.game = local.meter.game, .role = role};
    if (role == Role::kNone) return;
    ++(role == Role::kLeading ? load.leading : load.standing_by);
    (role == Role::kLeading ? load.leading_unjoined : load.standing_by_unjoined) += seat.unjoined_share();
    const auto authority = role == Role::kStandingBy ? heir_to(seat) : std::nullopt;
    if (!authority) return;
    const auto known = std::ranges::find(load.heir_to, *authority, &std::pair<RelayId, std::uint32_t>::first);
    ++(known != load.heir_to.end() ? *known : load.heir_to.emplace_back(*authority, 0)).second;
  });
}

}  // namespace tw
