#include "shard/players/directions.h"

namespace tw {
namespace {

constexpr Duration kSeekPeriod = 200ms;
/// Under the period of a client's keepalives, and over any round trip.
constexpr Duration kRenewalPeriod = 2s;
/// An entry relay vouches for a link only as it answers it, since the client may since have dropped it.
constexpr Duration kReportWithin = 1s;

}  // namespace

/// Clients take only a newer Route than they have, and addresses change with no change of seats, at one relay
/// after another. So the authority's word is kept the newest: each seating's revision is its place in the
/// log.
down::Route Directions::renewed_route(LocalMatch& seated, Instant now) {
  down::Route route = seated.seat->route();
  if (seated.authority() == nullptr) return route;
  auto& renewed = seated.renewed;
  if (renewed.epoch != route.epoch || now >= renewed.at + kRenewalPeriod)
    renewed = {route.epoch, seated.seat->group().log().last().value, now};
  route.revision = std::max(route.revision, renewed.revision);
  return route;
}

void Directions::answer_where(Link& link, const up::Where& where, Instant now) {
  LocalMatch& local = *link.local;
  if (where.epoch >= link.claimed_epoch && where.epoch != down::Route::kAfterTheSeats &&
      where.authority != kNoRelay) {
    link.claimed_epoch = where.epoch;
    link.claimed_authority = context_.mesh().id_for(where.authority);
  }
  if (local.seat && !local.seat->adrift(now)) {
    const down::Route route = context_.readdressed ? renewed_route(local, now) : local.seat->route();
    const bool is_news = where.epoch != route.epoch || link.claimed_authority != route.authority;
    if (is_news || !context_.egress.flooded) tell(link, route);
    return;
  }
  keep_track(link, false, now);
  const down::Route* const route = local.forwarding.route(now);
  if (route == nullptr) return;
  tell(link, *route);
  if (context_.view->me().entry && link.proven) renew_stand_ins(link, *route);
}

void Directions::answer_where(LocalMatch& local, const Origin& origin, const up::Where& where) {
  if (local.seat->adrift(origin.arrival)) return;
  // A relay that says what it knows already wants a newer revision of it.
  const down::Route route =
      where.authority != kNoRelay ? renewed_route(local, origin.arrival) : local.seat->route();
  context_.egress.send(origin.path, encode_into(encoded_, down::Message{route}), {}, kNever);
  context_.egress.finish(local.match);
}

/// Entry relays come, go and move with no change of seats, and a client would ignore a Route that said so.
void Directions::renew_stand_ins(Link& link, const down::Route& route) {
  const down::Route current = with_stand_ins(link.hello.match, route);
  constexpr auto kAddress = &down::SeatAddress::address;
  if (current.seats.empty() ||
      std::ranges::equal(current.seats, link.local->told.seats, {}, kAddress, kAddress))
    return;
  const up::Message known = up::Where{route.epoch, route.authority};
  context_.egress.send_up(route.authority, link, Traffic::kLog, encode_into(encoded_, known));
}

/// An entry relay names no seat until every one is private. A client that went direct then has nobody else to
/// hear of them from.
down::Route Directions::with_stand_ins(const MatchId& match, const down::Route& route) const {
  std::vector<RelayId> seats(route.seats.size());
  std::ranges::transform(route.seats, seats.begin(), &down::SeatAddress::relay);
  const auto is_private = [&](RelayId id) {
    const Relay* const relay = context_.mesh().find(id);
    return relay == nullptr || relay->is_private;
  };
  if (!std::ranges::all_of(seats, is_private)) seats.clear();
  return context_.route(match, route.epoch, route.revision, route.authority, seats);
}

/// The seats are asked first, since that shares the trunks' datagrams and spares the control plane.
void Directions::keep_track(Link& link, bool urgently, Instant now) {
  LocalMatch& local = *link.local;
  if (local.seat || local.forwarding.route(now) == nullptr) seek(local, now);
  if (!local.forwarding.should_ask_seats(urgently, now)) return;
  for (const down::SeatAddress& seat : local.forwarding.seats())
    context_.egress.send_up(seat.relay, link, Traffic::kLog, encode_into(encoded_, up::Message{up::Where{}}));
}

void Directions::seek(LocalMatch& local, Instant now) {
  if (now - local.sought < kSeekPeriod) return;
  local.sought = now;
  context_.host.report(report::Seeking{local.match});
}

void Directions::relay_sighting(const order::Sighting& sighting) {
  LocalMatch* const local = matches_.find(sighting.match);
  if (local == nullptr) return;
  if (const auto* const found = std::get_if<Whereabouts>(&sighting.answer)) {
    if (found->seats.empty()) return;
    // We may be about to hear of it, and the client would not take the same Route again with its address.
    if (is_joined(found->seats.front()) && context_.mesh().find(found->seats.front()) == nullptr) return;
    const down::Route route =
        context_.route(local->match, found->epoch, found->revision, found->seats.front(), found->seats);
    local->forwarding.take_route(route, kNoRelay, moment_.now);
    for (Link* const link : local->links) tell(*link, route);
    return;
  }
  const auto& closed = std::get<down::Closed>(sighting.answer);
  if (closed.why == down::Closed::Why::kSaved) {
    const Instant heard_at = local->saved ? local->saved->served_until() : moment_.now;
    // Homes that have restarted know of no seats, and a client behind an entry relay has no other way to
    // them.
    const bool may_linger = sighting.lingering || context_.view->me().entry;
    local->saved = std::make_unique<SavedEnd>(closed, may_linger ? heard_at : kLongAgo);
    if (!sighting.lingering) local->forwarding.forget_seats();
    if (sighting.lingering && !local->seat) relay_sighting({sighting.match, *sighting.lingering});
  } else if (local->seat) {
    return;  // The homes only presume, and while a seat waits for its majority the match may yet go on.
  }
  for (Link* const link : local->links) {
    WaysIn::spare(*link, moment_.now);
    if (local->saved) {
      local->saved->tell_reckoning(context_.egress.links, *link);
    } else {
      context_.egress.links.send(*link, encode_into(encoded_, down::Message{closed}));
    }
  }
  if (local->saved && !local->seat && local->forwarding.has_lost_every_seat(moment_.now))
    stand_for_seats(*local);
}

/// Only its Inputs can show that a client may hear of the save, and it sends those where a Route leads.
/// With no revision this is a candidate's word, which the client drops if an authority's frames still come.
void Directions::stand_for_seats(LocalMatch& saved) {
  const RelayId self = context_.view->self;
  const down::Route route = context_.route(saved.match, down::Route::kAfterTheSeats, 0, self, {&self, 1});
  for (Link* const link : saved.links) tell(*link, route);
}

void Directions::tell_route(LocalMatch& local) {
  const down::Route route = local.seat->route();
  for (Link* const link : local.links) tell(*link, route);
}

/// Every Route that goes down one of our links passes here. An entry relay keeps the seats' addresses to
/// itself.
void Directions::tell(Link& link, const down::Route& route) {
  const auto send = [&](down::Route told) {
    context_.egress.links.send(link, encode_into(encoded_, down::Message{std::move(told).with_numbers()}));
  };
  if (!context_.view->me().entry) return send(route);
  // A client that goes direct may have this relay in its ticket from before it was an entry relay. It would
  // take ways in for seats, if they came with an authority.
  if (link.proven && (context_.draining || moment_.now >= link.offered_at + kRenewalPeriod)) {
    link.offered_at = moment_.now;
    send({.authority = kNoRelay, .seats = ways_in_.to_offer(link.hello.match, route.authority)});
  }
  const down::Route shown = with_stand_ins(link.hello.match, route);
  down::Route& first = link.local->told;
  if (shown.epoch != first.epoch || shown.revision > first.revision) {
    // Before our first, they may have been told anything.
    if (std::exchange(first, shown).epoch == Epoch{}) first.seats.clear();
  }
  send(shown);
  if (link.proven && moment_.now - link.heard < kReportWithin) ways_in_.report(link);
}

}  // namespace tw
