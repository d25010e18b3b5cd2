#include "shard/ingress.h"

#include <bit>

#include "protocol/ticket.h"

namespace tw {
namespace {

/// About a tenth of the thread's time.
constexpr Rate kHandshakeRate{10'000, 400};
/// Of one ticket's handshakes, and of the searches that one address causes.
constexpr Rate kOwnShare{20, 40};
/// A stalled line releases several seconds' datagrams at once.
constexpr Rate kLinkRate{600, 400};
/// Under strain, inputs are passed on no more often: those that have no other path, and copies and joins.
constexpr Duration kStrainedGap = 45ms;
constexpr Duration kStrainedCopyGap = 400ms;
/// The datagrams of one long run of inputs come together, and are of no use apart.
constexpr Duration kOneBurst = 3ms;
/// In bytes: what one link's copies may take of the budget that all share.
constexpr Rate kCopyRate{12'000, 8'000};
constexpr Duration kSeekPeriod = 200ms;
/// Under the period of a client's keepalives, and over any round trip.
constexpr Duration kRenewalPeriod = 2s;
/// An entry relay vouches for a link only as it answers it, since the client may since have dropped it.
constexpr Duration kReportWithin = 1s;
constexpr Duration kLinkCountPeriod = 500ms;

/// Of searches through all of a player's tickets: again about a tenth of the thread's time.
constexpr Rate kSearchRate{1'000, 200};

/// Only up::Inputs is longer, and the rest want an answer at once.
bool is_urgent(std::size_t message_bytes) {
  return message_bytes <= 9;
}

bool is_urgent(const Received& datagram) {
  return datagram.bytes.size() < UpHeader::datagram_bytes(0) ||
         is_urgent(datagram.bytes.size() - UpHeader::datagram_bytes(0));
}

/// As it lies in an inbox.
struct Answer {
  RelayId from{};
  seat::Ack ack;
};

/// The ticket may be from either side of a rotation of the mesh's secret.
std::optional<Secret> key_proving(const Hello& hello, ByteView datagram, const Mesh& mesh,
                                  TicketNumber ticket) {
  for (const std::optional<Secret>& secret : {std::optional(mesh.secret), mesh.other_secret}) {
    if (!secret) continue;
    const Secret key = player_key(*secret, hello.match, hello.player, ticket);
    if (hello_is_authentic(datagram, key)) return key;
  }
  return std::nullopt;
}

bool is_copy(const up::Message& message) {
  const auto* const inputs = std::get_if<up::Inputs>(&message);
  return inputs != nullptr && !inputs->primary;
}

}  // namespace

Ingress::Ingress(ShardContext& context, MatchTable& matches, WaysIn& ways_in, const Moment& moment,
                 std::uint64_t salt)
    : context_(context),
      matches_(matches),
      ways_in_(ways_in),
      moment_(moment),
      handshakes_(kHandshakeRate, kOwnShare, salt),
      searches_(kSearchRate, kOwnShare, salt) {}

/// A Hello does not say which ticket it is from. Forgeries can use up the search, but the first ticket and,
/// where the match has a seat, the newest are always tried.
std::optional<Ingress::Proof> Ingress::prove(const Hello& hello, ByteView datagram, const Address& from,
                                             Instant now) {
  const auto attempt = [&](TicketNumber ticket) {
    const std::optional<Secret> key = key_proving(hello, datagram, context_.mesh(), ticket);
    return key ? std::optional(Proof{*key, ticket}) : std::nullopt;
  };
  std::optional<Proof> proof = attempt(0);
  if (proof || hello.player >= TW_PLAYERS_MAX) return proof;
  if (const LocalMatch* const local = matches_.find(hello.match); local != nullptr && local->seat) {
    if (const TicketNumber newest = local->seat->pass(hello.player).ticket; newest != 0)
      proof = attempt(newest);
  }
  if (proof || !searches_.take(from.ip, now)) return proof;
  for (TicketNumber ticket = 1; !proof && ticket < kTicketsPerPlayerMax; ++ticket) proof = attempt(ticket);
  return proof;
}

void Ingress::receive_hello(ByteView datagram, const Address& from, Instant arrival) {
  ShardCounters& counters = context_.counters;
  const std::optional<Hello> hello = peek_hello(datagram);
  const std::optional<Proof> proof = hello ? prove(*hello, datagram, from, arrival) : std::nullopt;
  if (!proof) return void(++counters.bad_datagrams);
  if (!handshakes_.take(proof->key, arrival)) return void(++counters.throttled_datagrams);
  if (hello->player == kPingPlayer) return context_.egress.links.pong(*hello, proof->key, from);
  if (hello->player >= TW_PLAYERS_MAX) return void(++counters.bad_datagrams);

  LocalMatch* const local = matches_.find_or_add(hello->match);
  if (local == nullptr) return void(++counters.throttled_datagrams);
  // The client's time to answer runs from the Welcome, however long the Hello lay unread.
  context_.egress.links.welcome(*hello, proof->key, proof->ticket, from, local, local->links, moment_.now);
  matches_.remove_if_empty(*local);
}

void Ingress::expect(std::span<const Received> batch) {
  const Links& links = context_.egress.links;
  expected_.clear();
  for (const Received& datagram : batch) {
    if (const std::optional<UpHeader> header = UpHeader::peek(datagram.bytes))
      links.prefetch_slot(header->link);
  }
  for (const Received& datagram : batch) {
    const Links::Slot* const slot = links.slot_for(datagram.bytes);
    if (slot == nullptr || slot->local == nullptr) continue;
    expected_.emplace_back(slot, is_urgent(datagram));
    prefetch_object(slot->local->inbox);
  }
  for (const auto& [slot, urgent] : expected_) {
    if (slot->local->inbox.open && !urgent) {
      slot->local->inbox.prefetch_end();
      continue;
    }
    // No turn will fetch this link, and opening would miss its lines one after another.
    for (const ByteView part : slot->link->opener.hot_parts(slot->link.get())) prefetch_elements(part);
    slot->local->prefetch_for_forwarding();
  }
}

void Ingress::receive_up(const Received& datagram) {
  const Links::Slot* const slot = context_.egress.links.slot_for(datagram.bytes);
  if (slot == nullptr) return void(++context_.counters.bad_datagrams);
  if (!is_urgent(datagram) && slot->local->inbox.put(slot->player, datagram)) return;
  empty_inbox(*slot->local);
  open_up(datagram.bytes, datagram.from, datagram.arrival);
}

bool Ingress::put_aside(LocalMatch& local, RelayId from, const seat::Ack& ack, Instant arrival) {
  Answer answer{from, ack};
  const ByteSpan bytes{reinterpret_cast<std::uint8_t*>(&answer), sizeof answer};
  return !ack.gap && local.inbox.put(Inbox::kFromStandby, {bytes, {}, arrival});
}

void Ingress::empty_inbox(LocalMatch& local) {
  if (local.inbox.empty()) return;
  local.inbox.drain([&](const Inbox::Label& label, ByteSpan letter) {
    context_.egress.lookahead.sip();
    if (label.relayed) {
      Origin origin;
      std::memcpy(&origin, letter.data(), sizeof origin);
      return take_relayed(local, origin, letter.subspan(sizeof origin));
    }
    if (label.sender != Inbox::kFromStandby) return open_up(letter, label.from, label.arrival);
    Answer answer;
    std::memcpy(&answer, letter.data(), sizeof answer);
    local.seat->receive(answer.from, answer.ack, label.arrival, moment_);
  });
}

void Ingress::open_up(ByteSpan datagram, const Address& from, Instant arrival) {
  ShardCounters& counters = context_.counters;
  const std::optional<UpHeader> header = UpHeader::peek(datagram);
  Link* const link = header ? context_.egress.links.find(header->link) : nullptr;
  if (link == nullptr) return void(++counters.bad_datagrams);
  if (link->opener.is_duplicate(header->number)) return void(++counters.duplicate_datagrams);

  const auto lost = static_cast<std::int32_t>(
      std::clamp<std::int64_t>(header->number - static_cast<std::int64_t>(link->opener.end()), -1, 1 << 16));
  const std::optional<ByteView> payload = link->opener.open(header->number, datagram, UpHeader::kBytes);
  const std::optional<up::Message> message = payload ? decode_hot<up::Message>(*payload) : std::nullopt;
  if (!message) return void(++counters.bad_datagrams);
  if (!link->datagrams.take(kLinkRate, arrival)) return void(++counters.throttled_datagrams);
  ++counters.player_datagrams_in;

  link->heard = arrival;
  if (!std::exchange(link->proven, true)) {
    link->local->links_counted = kLongAgo;
    // It might as well have come after we had gone, and newcomers may never stop coming.
    if (context_.draining) WaysIn::spare(*link, arrival);
  }
  if (const auto* const response = std::get_if<up::Response>(&*message))
    return Links::respond(*link, response->token);
  if (from != link->address && lost >= 0)
    context_.egress.links.challenge(*link, from, datagram.size(), arrival);
  if (const auto* const shrink = std::get_if<up::Shrink>(&*message))
    return context_.egress.links.shrink(*link, *shrink);
  if (const auto* const where = std::get_if<up::Where>(&*message))
    return answer_where(*link, *where, arrival);
  // Late frames have every client probe every path. Answers would take the time or the bytes that the frames
  // lack, and each would have a client try that path again.
  if (std::holds_alternative<up::Probe>(*message) &&
      (context_.egress.flooded || context_.transport.liveness.starvation() > Duration{}))
    return void(++counters.throttled_datagrams);

  take(*link->local,
       {link->hello.player,
        link->hello.connection,
        {.handle = link->handle, .ticket = link->ticket},
        arrival,
        lost,
        link->ticket},
       *message);
  if (link->local->authority() == nullptr) pass_on(*link, *message, *payload, arrival);
}

/// Any relay but an entry may come to lead the match, even if it has no seat yet.
void Ingress::take(LocalMatch& local, const Origin& origin, const up::Message& message) const {
  if (Authority* const authority = local.authority()) return authority->receive(origin, message);
  const auto* const inputs = std::get_if<up::Inputs>(&message);
  if (inputs != nullptr && (local.seat || !context_.view->me().entry)) local.kept.keep(origin, *inputs);
}

void Ingress::receive_relayed(Peer via, RelayId go_between, const between::Up& up, Instant arrival) {
  LocalMatch* const local = matches_.find(up.match);
  if (local == nullptr || !local->seat) return;
  const Origin origin{
      up.player, up.connection, {via.relay, go_between, up.handle, up.ticket, via.port}, arrival,
      0,         up.ticket};
  if (!is_urgent(up.message.size()) && up.player < TW_PLAYERS_MAX) {
    encoded_.resize(sizeof origin + up.message.size());
    std::memcpy(encoded_.data(), &origin, sizeof origin);
    copy_bytes(up.message, &encoded_[sizeof origin]);
    if (local->inbox.put(up.player, {encoded_, {}, arrival}, true)) return;
  }
  empty_inbox(*local);
  take_relayed(*local, origin, up.message);
}

void Ingress::receive_unproven(const between::Up& up, Instant arrival) {
  LocalMatch* const local = matches_.find(up.match);
  const std::optional<up::Message> message = decode_hot<up::Message>(up.message);
  const auto* const inputs = message ? std::get_if<up::Inputs>(&*message) : nullptr;
  if (local == nullptr || !local->seat || inputs == nullptr) return;
  empty_inbox(*local);
  const Origin origin{
      .player = up.player, .connection = up.connection, .arrival = arrival, .ticket = up.ticket};
  if (Authority* const authority = local->authority()) return authority->receive_run(origin, *inputs);
  local->kept.keep_run(origin, *inputs);
}

void Ingress::take_relayed(LocalMatch& local, const Origin& origin, ByteView bytes) {
  const std::optional<up::Message> message = decode_hot<up::Message>(bytes);
  if (!message) return void(++context_.counters.bad_datagrams);
  const auto* const where = std::get_if<up::Where>(&*message);
  if (where == nullptr) return take(local, origin, *message);
  if (local.seat->adrift(origin.arrival)) return;
  // A relay that says what it knows already wants a newer revision of it.
  const down::Route route =
      where->authority != kNoRelay ? renewed_route(local, origin.arrival) : local.seat->route();
  context_.egress.send(origin.path, encode_into(encoded_, down::Message{route}), {}, kNever);
  context_.egress.finish(local.match);
}

void Ingress::receive_down(RelayId from, RelayId go_between, const between::Down& down, Instant arrival) {
  LocalMatch* const local = matches_.find(down.match);
  if (local == nullptr) return;
  const Instant not_after = trunk_delays_.not_after(*context_.view, from, down, arrival);
  const bool straight = go_between == kNoRelay;
  Links& links = context_.egress.links;
  for (const Link* const link : local->links) {
    prefetch_between(link, &link->opener);
    for (const ByteView part : link->sealer.hot_parts()) prefetch_elements(part);
  }
  const auto deliver = [&](const between::DownItem& item, ByteView shared) {
    Link* const link = links.find(item.handle);
    if (link == nullptr || link->local != local || link->ticket != item.ticket) return;
    if (!is_route(shared)) {
      local->forwarding.note_sender(from, straight, arrival);
      return links.send(*link, shared, item.own, not_after);
    }
    const std::optional<down::Message> message = decode<down::Message>(shared);
    if (!message) return void(++context_.counters.bad_datagrams);
    local->forwarding.take_route(std::get<down::Route>(*message), straight ? from : kNoRelay, arrival);
    tell(*link, std::get<down::Route>(*message));
  };
  if (!for_each_item(down, shared_parts_, deliver)) ++context_.counters.bad_datagrams;
}

void Ingress::receive_bypass(RelayId from, const between::Bypass& bypass, Instant arrival) {
  const bool ours = bypass.target == context_.view->self;
  if (const auto* const up = std::get_if<between::Up>(&bypass.message)) {
    if (ours) return receive_relayed({bypass.source, bypass.port}, from, *up, arrival);
    return context_.egress.send(bypass.target, up->match, Traffic::kLog, bypass);
  }
  const auto& down = std::get<between::Down>(bypass.message);
  if (ours) return receive_down(bypass.source, from, down, arrival);
  const Peer target{bypass.target, bypass.port};
  context_.egress.send_down(target, bypass.source, target, down, down.not_after(arrival));
}

/// Clients take only a newer Route than they have, and addresses change with no change of seats, at one relay
/// after another. So the authority's word is kept the newest: each seating's revision is its place in the
/// log.
down::Route Ingress::renewed_route(LocalMatch& seated, Instant now) {
  down::Route route = seated.seat->route();
  if (seated.authority() == nullptr) return route;
  auto& renewed = seated.renewed;
  if (renewed.epoch != route.epoch || now >= renewed.at + kRenewalPeriod)
    renewed = {route.epoch, seated.seat->group().log().last().value, now};
  route.revision = std::max(route.revision, renewed.revision);
  return route;
}

void Ingress::answer_where(Link& link, const up::Where& where, Instant now) {
  LocalMatch& local = *link.local;
  if (where.epoch >= link.claimed_epoch && where.authority != kNoRelay) {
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

/// Entry relays come, go and move with no change of seats, and a client would ignore a Route that said so.
void Ingress::renew_stand_ins(const Link& link, const down::Route& route) {
  const down::Route current = with_stand_ins(link.hello.match, route);
  constexpr auto kAddress = &down::SeatAddress::address;
  if (current.seats.empty() ||
      std::ranges::equal(current.seats, link.local->told.seats, {}, kAddress, kAddress))
    return;
  const up::Message known = up::Where{route.epoch, route.authority};
  send_up(route.authority, link, Traffic::kLog, encode_into(encoded_, known));
}

/// An entry relay names no seat until every one is private. A client that went direct then has nobody else to
/// hear of them from.
down::Route Ingress::with_stand_ins(const MatchId& match, const down::Route& route) const {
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
void Ingress::keep_track(Link& link, bool urgently, Instant now) {
  LocalMatch& local = *link.local;
  if (local.seat || local.forwarding.route(now) == nullptr) seek(local, now);
  if (!local.forwarding.should_ask_seats(urgently, now)) return;
  for (const down::SeatAddress& seat : local.forwarding.seats())
    send_up(seat.relay, link, Traffic::kLog, encode_into(encoded_, up::Message{up::Where{}}));
}

/// Players who are joining, or whose frames are late, send by every way that they have. If lateness is the
/// trouble, passing all that on would only make it last. Each datagram repeats what the ones before it held.
bool Ingress::may_pass_on(Link& link, RelayId authority, const up::Message& message, std::size_t bytes,
                          Instant arrival) {
  const LocalMatch& local = *link.local;
  const auto admits = [&](Traffic traffic) {
    return context_.egress.admits(authority, local.match, traffic, bytes);
  };
  if (is_copy(message) && (!admits(Traffic::kSpare) ||
                           !link.copied_bytes.take(kCopyRate, arrival, static_cast<std::int64_t>(bytes))))
    return false;
  const auto* const inputs = std::get_if<up::Inputs>(&message);
  if (inputs == nullptr && !std::holds_alternative<up::Join>(message)) return true;
  const bool strained = moment_.lag > Duration{} || (local.seat && local.seat->is_strained());
  if (!strained && admits(Traffic::kFrames)) return true;
  const Duration since = arrival - link.passed_on;
  if (since < kOneBurst) return true;
  if (since < (inputs != nullptr && inputs->primary ? kStrainedGap : kStrainedCopyGap)) return false;
  link.passed_on = arrival;
  return true;
}

void Ingress::pass_on(Link& link, const up::Message& message, ByteView bytes, Instant now) {
  LocalMatch& local = *link.local;
  const bool informed = local.seat && !local.seat->adrift(now);
  Forwarding& forwarding = local.forwarding;
  if (local.saved && !informed)
    local.saved->answer(context_.egress.links, link, message, local.seat || forwarding.is_deserted(now), now);
  // An entry relay goes by the seats alone: its client has no other way to learn that a candidate never won.
  const bool claimed = !context_.view->me().entry &&
                       (link.claimed_epoch > forwarding.epoch() || forwarding.authority() == kNoRelay);
  const RelayId authority = informed  ? local.seat->leading_relay()
                            : claimed ? link.claimed_authority
                                      : forwarding.authority();
  if (authority == kNoRelay || context_.egress.is_self(authority, local.match)) {
    if (!informed) seek(local, now);
    return;
  }
  const RelayId go_between =
      !local.seat && authority == forwarding.authority() ? forwarding.go_between(now) : kNoRelay;
  if (may_pass_on(link, go_between != kNoRelay ? go_between : authority, message, bytes.size(), now))
    send_up(authority, link, is_copy(message) ? Traffic::kSpare : Traffic::kLog, bytes, go_between);
  if (local.seat || !forwarding.is_silent(now)) return;
  keep_track(link, true, now);
  if (context_.view->me().entry && std::holds_alternative<up::Inputs>(message))
    copy_to_standbys(link, bytes, now);
}

void Ingress::copy_to_standbys(Link& link, ByteView inputs, Instant now) {
  LocalMatch& local = *link.local;
  if (!local.forwarding.should_copy_to_standbys(link.hello.player, now)) return;
  for (const down::SeatAddress& seat : local.forwarding.seats()) {
    if (seat.relay != local.forwarding.authority() &&
        context_.egress.admits(seat.relay, local.match, Traffic::kFrames, inputs.size()))
      send_up(seat.relay, link, Traffic::kFrames, inputs);
  }
}

void Ingress::send_up(RelayId to, const Link& link, Traffic traffic, ByteView message, RelayId go_between) {
  if (context_.egress.is_self(to, link.hello.match)) return;
  const Peer self = context_.egress.self();
  const between::Up up{link.hello.match,      link.hello.player, link.ticket,
                       link.hello.connection, link.handle,       message};
  if (go_between == kNoRelay) return context_.egress.send(to, up.match, traffic, up);
  context_.egress.send(go_between, up.match, traffic, between::Bypass{self.relay, to, self.port, up});
}

void Ingress::seek(LocalMatch& local, Instant now) {
  if (now - local.sought < kSeekPeriod) return;
  local.sought = now;
  context_.host.report(report::Seeking{local.match});
}

void Ingress::relay_sighting(const order::Sighting& sighting) {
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
    local->saved = std::make_unique<SavedEnd>(closed);
    if (!sighting.lingering) local->forwarding = {};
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
}

void Ingress::tell_route(LocalMatch& local) {
  const down::Route route = local.seat->route();
  for (Link* const link : local.links) tell(*link, route);
}

/// Every Route that goes down one of our links passes here. An entry relay keeps the seats' addresses to
/// itself.
void Ingress::tell(Link& link, const down::Route& route) {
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

void Ingress::sweep(Instant heard_until) {
  if (heard_until - context_.awake_since < kLinkFresh) return;
  while (Link* const link = context_.egress.links.next_idle(heard_until)) {
    LocalMatch& local = *link->local;
    context_.egress.links.close(*link, local.links);
    matches_.remove_if_empty(local);
  }
}

void Ingress::count_linked_players(LocalMatch& local, Instant now) {
  if (now - local.links_counted < kLinkCountPeriod) return;
  local.links_counted = now;
  // Clients drop their links to a relay that has lost its seat, and do not say so.
  const Instant since = std::max(now - kLinkFresh, local.seat->invited_at());
  std::uint32_t players = 0;
  for (const Link* const link : local.links) {
    if (link->proven && link->heard > since && local.seat->pass(link->hello.player).admits(link->ticket))
      players |= 1U << link->hello.player;
  }
  local.seat->set_linked_players(static_cast<std::uint8_t>(std::popcount(players)));
}

}  // namespace tw
