#include "shard/authority/announcer.h"

namespace tw {
namespace {

constexpr int kRouteRepeats = 3;

/// A seat votes before it has all of the recording that is on no disk, but cannot yet stand in for another.
bool is_whole(const Membership& membership, const Office& office) {
  return membership.whole() && !office.group.condition.lacks_pieces &&
         std::ranges::none_of(office.leader.standbys(), [](const Leader::Standby& standby) {
           return standby.is_member() && standby.condition.lacks_pieces;
         });
}

}  // namespace

void Announcer::announce(report::Activity::Kind kind, RelayId other, Instant now) {
  context_.host.report(report::Activity{kind, now, charter_.id, epoch_, other});
}

Whereabouts Announcer::whereabouts() const {
  const Seating& seating = office_.group.log().seating_at(office_.group.log().committed());
  Whereabouts here{.match = charter_.id,
                   .epoch = epoch_,
                   .revision = seating.revision.value,
                   .seats = {office_.group.self().relay},
                   .whole = is_whole(membership_, office_),
                   .ending = office_.referee.ledger().ending().has_value(),
                   .head = office_.referee.ledger().head()};
  for (const SeatId seat : seating.members()) {
    if (std::ranges::count(here.seats, seat.relay) == 0) here.seats.push_back(seat.relay);
  }
  return here;
}

bool Announcer::report_whereabouts(Instant now, Duration slack) {
  const Log& log = office_.group.log();
  // Tickets follow the first report that names a standby.
  if (membership_.is_unborn() && log.seating_at(log.committed()).seats.size() > 1) return false;
  const bool reseated =
      reported_.epoch != epoch_ || reported_.revision != log.seating_at(log.committed()).revision.value;
  const bool changed = reseated || reported_.whole != is_whole(membership_, office_) ||
                       reported_.ending != office_.referee.ledger().ending().has_value();
  if (!changed && now < next_refresh_) return false;
  if (is_whole(membership_, office_) && !reported_.whole)
    announce(report::Activity::Kind::kWhole, kNoRelay, now);
  if (reseated) routes_owed_ = kRouteRepeats;
  reported_ = whereabouts();
  next_refresh_ = now + report::kRefreshPeriod - slack;
  context_.host.report(
      report::Leading{reported_, !changed, charter_.spec.ways_back, charter_.game->table().name});
  return reseated;
}

void Announcer::repeat_route(Instant now) {
  if (!owes_routes()) return;
  --routes_owed_;
  office_.sessions.tell_all(
      context_.route(charter_.id, epoch_, reported_.revision, office_.group.self().relay, reported_.seats),
      now);
}

void Announcer::announce_heir(RelayId heir, report::Activity::Why why, Instant now) {
  report::Activity event{report::Activity::Kind::kHandingOff, now, charter_.id, epoch_, heir};
  event.why = why;
  context_.host.report(event);
  office_.sessions.tell_all(context_.route(charter_.id, epoch_ + 1, 0, heir, reported_.seats), now);
}

}  // namespace tw
