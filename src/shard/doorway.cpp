#include "shard/doorway.h"

#include <bit>

#include "protocol/ticket.h"

namespace tw {
namespace {

/// About a tenth of the thread's time.
constexpr Rate kHandshakeRate{10'000, 400};
/// A stalled line releases several seconds' datagrams at once.
constexpr Rate kLinkRate{600, 400};
/// Only up::Inputs is longer than this, and the rest want an answer at once.
constexpr std::size_t kUrgentBytesMax = 9;
/// Under strain, inputs are passed on no more often: those that have no other path, and copies and joins.
constexpr Duration kStrainedGap = 45ms;
constexpr Duration kStrainedCopyGap = 400ms;
/// The datagrams of one long run of inputs come together, and are of no use apart.
constexpr Duration kOneBurst = 3ms;
constexpr Duration kSeekPeriod = 200ms;
/// A little over the period of a client's keepalives.
constexpr Duration kLinkFresh = 6500ms;
constexpr Duration kLinkCountPeriod = 500ms;

/// Of searches through all of a player's tickets: again about a tenth of the thread's time.
constexpr Rate kSearchRate{1'000, 200};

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

}  // namespace

/// A Hello does not say which ticket it is from. Forgeries can use up the search, but the first ticket and,
/// where the match has a seat, the newest are always tried.
std::optional<Doorway::Proof> Doorway::prove(const Hello& hello, ByteView datagram, Instant now) {
  const auto attempt = [&](TicketNumber ticket) {
    const std::optional<Secret> key = key_proving(hello, datagram, commons_.mesh(), ticket);
    return key ? std::optional(Proof{*key, ticket}) : std::nullopt;
  };
  std::optional<Proof> proof = attempt(0);
  if (proof || hello.player >= TW_PLAYERS_MAX) return proof;
  if (const Room* const room = rooms_.find(hello.match); room != nullptr && room->seat) {
    if (const TicketNumber newest = room->seat->newest_ticket(hello.player); newest != 0)
      proof = attempt(newest);
  }
  if (proof || !searches_.take(kSearchRate, now)) return proof;
  for (TicketNumber ticket = 1; !proof && ticket < kTicketsPerPlayerMax; ++ticket) proof = attempt(ticket);
  return proof;
}

void Doorway::receive_hello(ByteView datagram, const Address& from, Instant arrival) {
  ShardCounters& counters = commons_.counters;
  const std::optional<Hello> hello = peek_hello(datagram);
  const std::optional<Proof> proof = hello ? prove(*hello, datagram, arrival) : std::nullopt;
  if (!proof) return void(++counters.bad_datagrams);
  if (!handshakes_.take(kHandshakeRate, arrival)) return void(++counters.throttled_datagrams);
  if (hello->player == kPingPlayer) return commons_.post.links.pong(*hello, proof->key, from);
  if (hello->player >= TW_PLAYERS_MAX) return void(++counters.bad_datagrams);

  Room* const room = rooms_.find_or_add(hello->match);
  if (room == nullptr) return void(++counters.throttled_datagrams);
  commons_.post.links.welcome(*hello, proof->key, proof->ticket, from, room, room->links, arrival);
  rooms_.remove_if_empty(*room);
}

void Doorway::expect(std::span<const Received> batch) {
  const Links& links = commons_.post.links;
  expected_.clear();
  for (const Received& datagram : batch) {
    if (const std::optional<UpHeader> header = UpHeader::peek(datagram.bytes))
      links.prefetch_slot(header->link);
  }
  for (const Received& datagram : batch) {
    const Links::Slot* const slot = links.slot_for(datagram.bytes);
    if (slot != nullptr && slot->room != nullptr) prefetch_object(expected_.emplace_back(slot->room)->inbox);
  }
  for (const Room* const room : expected_) room->inbox.prefetch_end();
}

void Doorway::receive_up(const Received& datagram) {
  const Links::Slot* const slot = commons_.post.links.slot_for(datagram.bytes);
  if (slot == nullptr) return void(++commons_.counters.bad_datagrams);
  if (datagram.bytes.size() > UpHeader::datagram_bytes(kUrgentBytesMax) &&
      slot->room->inbox.put(slot->player, datagram))
    return;
  empty_inbox(*slot->room);
  open_up(datagram.bytes, datagram.from, datagram.arrival);
}

bool Doorway::put_aside(Room& room, RelayId from, const seat::Ack& ack, Instant arrival) {
  Answer answer{from, ack};
  const ByteSpan bytes{reinterpret_cast<std::uint8_t*>(&answer), sizeof answer};
  return !ack.gap && room.inbox.put(Inbox::kFromStandby, {bytes, {}, arrival});
}

void Doorway::empty_inbox(Room& room) {
  if (room.inbox.empty()) return;
  room.inbox.drain([&](const Inbox::Label& label, ByteSpan letter) {
    commons_.post.lookahead.sip();
    if (label.sender != Inbox::kFromStandby) return open_up(letter, label.from, label.arrival);
    Answer answer;
    std::memcpy(&answer, letter.data(), sizeof answer);
    room.seat->receive(answer.from, answer.ack, label.arrival, moment_);
  });
}

void Doorway::open_up(ByteSpan datagram, const Address& from, Instant arrival) {
  ShardCounters& counters = commons_.counters;
  const std::optional<UpHeader> header = UpHeader::peek(datagram);
  Link* const link = header ? commons_.post.links.find(header->link) : nullptr;
  if (link == nullptr) return void(++counters.bad_datagrams);
  if (link->opener.is_duplicate(header->number)) return void(++counters.duplicate_datagrams);

  const auto lost = static_cast<std::int32_t>(
      std::clamp<std::int64_t>(header->number - static_cast<std::int64_t>(link->opener.end()), -1, 1 << 16));
  const std::optional<ByteView> payload = link->opener.open(header->number, datagram, UpHeader::kBytes);
  const std::optional<up::Message> message = payload ? decode<up::Message>(*payload) : std::nullopt;
  if (!message) return void(++counters.bad_datagrams);
  if (!link->datagrams.take(kLinkRate, arrival)) return void(++counters.throttled_datagrams);
  ++counters.player_datagrams_in;

  link->heard = arrival;
  if (!std::exchange(link->proven, true)) link->room->links_counted = kLongAgo;
  if (const auto* const response = std::get_if<up::Response>(&*message))
    return Links::respond(*link, response->token);
  if (from != link->address && lost >= 0)
    commons_.post.links.challenge(*link, from, datagram.size(), arrival);
  if (const auto* const where = std::get_if<up::Where>(&*message))
    return answer_where(*link, *where, arrival);

  Seat* const seat = link->room->seat.get();
  if (seat != nullptr) {
    seat->receive(
        {link->hello.player, link->hello.connection, {.handle = link->handle}, arrival, lost, link->ticket},
        *message);
  }
  if ((seat == nullptr || seat->authority() == nullptr) && may_pass_on(*link, *message, arrival))
    pass_on(*link, *payload, arrival);
}

void Doorway::receive_relayed(RelayId via, const between::Up& up, TicketNumber ticket, Instant arrival) {
  const std::optional<up::Message> message = decode<up::Message>(up.message);
  if (!message) return void(++commons_.counters.bad_datagrams);
  Room* const room = rooms_.find(up.match);
  if (room == nullptr || !room->seat) return;
  empty_inbox(*room);
  room->seat->receive({up.player, up.connection, {via, up.handle}, arrival, 0, ticket}, *message);
}

void Doorway::answer_where(Link& link, const up::Where& where, Instant now) {
  Room& room = *link.room;
  if (where.epoch >= room.rumoured_epoch && where.authority != kNoRelay) {
    room.rumoured_epoch = where.epoch;
    room.rumoured_authority = where.authority;
  }
  if (room.seat && !room.seat->adrift(now)) return tell(link, room.seat->route(now));
  seek(room, now);
}

/// Players who are joining, or whose frames are late, send by every way that they have. If lateness is the
/// trouble, passing all that on would only make it last. Each datagram repeats what the ones before it held.
bool Doorway::may_pass_on(Link& link, const up::Message& message, Instant arrival) const {
  const Seat* const seat = link.room->seat.get();
  const auto* const inputs = std::get_if<up::Inputs>(&message);
  const bool repeats = inputs != nullptr || std::holds_alternative<up::Join>(message);
  if (!repeats || (moment_.lag == Duration{} && (seat == nullptr || !seat->group().is_strained())))
    return true;
  const Duration since = arrival - link.passed_on;
  if (since < kOneBurst) return true;
  if (since < (inputs != nullptr && inputs->primary ? kStrainedGap : kStrainedCopyGap)) return false;
  link.passed_on = arrival;
  return true;
}

void Doorway::pass_on(Link& link, ByteView message, Instant now) {
  Room& room = *link.room;
  const bool informed = room.seat && !room.seat->adrift(now);
  const RelayId authority = informed ? room.seat->group().authority(now) : room.rumoured_authority;
  if (authority != kNoRelay && authority != commons_.view->self) {
    const between::Up up{room.match, link.hello.player, link.hello.connection, link.handle, message};
    if (link.ticket == 0) return commons_.post.send(authority, room.match, up);
    commons_.post.send(authority, room.match, between::UpOnTicket{link.ticket, up});
  } else if (!informed) {
    seek(room, now);
  }
}

void Doorway::seek(Room& room, Instant now) {
  if (now - room.sought < kSeekPeriod) return;
  room.sought = now;
  commons_.host.report(report::Seeking{room.match});
}

void Doorway::relay_sighting(const order::Sighting& sighting) {
  Room* const room = rooms_.find(sighting.match);
  if (room == nullptr) return;
  down::Message message;
  if (const auto* const found = std::get_if<Whereabouts>(&sighting.answer)) {
    if (found->seats.empty()) return;
    if (found->epoch > room->rumoured_epoch || room->rumoured_authority == kNoRelay) {
      room->rumoured_epoch = found->epoch;
      room->rumoured_authority = found->seats.front();
    }
    message = commons_.route(room->match, found->epoch, found->revision, found->seats.front(), found->seats);
  } else {
    const auto& closed = std::get<down::Closed>(sighting.answer);
    // The homes only presume, and while a seat waits for its majority the match may yet go on.
    if (room->seat && closed.why != down::Closed::Why::kSaved) return;
    message = closed;
  }
  for (Link* const link : room->links) tell(*link, message);
}

void Doorway::tell(Link& link, const down::Message& message) {
  commons_.post.links.send(link, encode_into(encoded_, message));
}

void Doorway::sweep(Instant heard_until) {
  if (heard_until - commons_.awake_since < kLinkFresh) return;
  while (Link* const link = commons_.post.links.next_idle(heard_until)) {
    Room& room = *link->room;
    commons_.post.links.close(*link, room.links);
    rooms_.remove_if_empty(room);
  }
}

void Doorway::count_linked_players(Room& room, Instant now) {
  if (now - room.links_counted < kLinkCountPeriod) return;
  room.links_counted = now;
  std::uint32_t players = 0;
  for (const Link* const link : room.links) {
    if (link->proven && now - link->heard < kLinkFresh) players |= 1U << link->hello.player;
  }
  room.seat->set_linked_players(static_cast<std::uint8_t>(std::popcount(players)));
}

}  // namespace tw
