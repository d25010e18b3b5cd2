#include "tests/client/fake_mesh.h"

namespace tw::client::testing {
namespace {

constexpr std::uint16_t kFirstPort = 7000;
constexpr std::uint64_t kChallenge = 0x1122334455667788;

down::SeatAddress address_of(std::size_t relay) {
  return {static_cast<RelayId>(relay + 1),
          Address::from_v4({192, 0, 2, 1}, static_cast<std::uint16_t>(kFirstPort + relay))};
}

}  // namespace

struct FakeMesh::Session {
  Sealer sealer;
  Opener opener;
  std::size_t relay;
  std::shared_ptr<Endpoint> endpoint;
  std::uint32_t address;
  std::uint32_t via;
  Hello hello;
  Welcome welcome;
  std::uint32_t pieced = 0;
};

FakeMesh::FakeMesh(Conditions given)
    : setup(std::move(given)), now(setup.start), match(setup.tick_rate, setup.view_bytes) {
  match.origin = now - TickRate(setup.tick_rate).time_of(setup.first_tick);
  match.first_seq = setup.first_seq;
  for (std::size_t relay = 0; relay < relays.size(); ++relay) relays[relay].distance = setup.distances[relay];
  for (const lab::Link& link : setup.interfaces) {
    up_.emplace_back(link, setup.seed * 4 + up_.size(), now);
    down_.emplace_back(link, setup.seed * 4 + 2 + down_.size(), now);
  }
  tick();
}

std::string FakeMesh::ticket(PlayerIndex player) const {
  Ticket ticket{MatchId{{0xab}},  player, key_, 1, 1, static_cast<std::uint8_t>(setup.tick_rate),
                setup.view_bytes, 3,      1};
  for (std::size_t relay = 0; relay < relays.size(); ++relay) {
    ticket.relays.push_back(
        {address_of(relay).relay, "site" + std::to_string(relay), address_of(relay).address});
  }
  if (setup.renamed) ticket.relays[*setup.renamed].relay = address_of(relays.size()).relay;
  if (setup.by_entries) {
    ticket.relays.resize(3);
    ticket.detour_count = 0;
    for (TicketRelay& way : ticket.relays) way.site = TicketRelay::kEntry;
  }
  return ticket_to_text(ticket);
}

void FakeMesh::run_until(Instant end) {
  while (!agenda_.empty() && agenda_.begin()->first <= end) {
    const auto next = agenda_.extract(agenda_.begin());
    now = std::max(now, next.key());
    next.mapped()();
  }
  now = end;
}

void FakeMesh::tick() {
  at(match.due_at(match.due(now) + match.stride), [this] { tick(); });
  const std::shared_ptr<Session>& way = now < primary_heard_at_ + 100ms ? primary_ : last_heard_;
  if (!relays[authority].up || !way) return;
  reply(way, match.frame(now));
  if (saved) {
    reply(way, encode(down::Message{down::Closed{down::Closed::Why::kSaved, EndReason::kEndedByBackend,
                                                 match.final_tick.value_or(Tick{}), R"({"winner":1})"}}));
  }
}

down::Route FakeMesh::route() const {
  down::Route route{match.epoch, revision_, address_of(authority).relay};
  for (const std::size_t seat : seats) route.seats.push_back(address_of(seat));
  return route;
}

void FakeMesh::promote(std::size_t relay, std::vector<std::size_t> new_seats) {
  authority = relay;
  match.start_epoch();
  primary_ = last_heard_ = nullptr;
  for (const auto& [payload, arrived] : std::exchange(relays[relay].kept, {})) {
    match.take(std::get<up::Inputs>(decode<up::Message>(payload).value()), arrived, false);
  }
  reseat(std::move(new_seats));
}

void FakeMesh::reseat(std::vector<std::size_t> new_seats) {
  seats = std::move(new_seats);
  ++revision_;
  for (const auto& session : relays[authority].sessions) reply(session, encode(down::Message{route()}));
}

void FakeMesh::send(const std::shared_ptr<Endpoint>& from, std::uint32_t via, const Address& to,
                    ByteView datagram) {
  const std::size_t relay = to.port - kFirstPort;
  sent_up.emplace_back(datagram.begin(), datagram.end());
  if (!interface_up.at(via) || !relays.at(relay).hears_player) return;
  for (const Instant out : up_[via].pass(now)) {
    at(out + relays[relay].distance, [=, this, address = from->address, bytes = sent_up.back()] {
      receive(relay, from, address, via, bytes);
    });
  }
}

void FakeMesh::transmit(const Session& session, std::uint32_t address, Bytes datagram) {
  const Relay& relay = relays[session.relay];
  if (!relay.up || !relay.reaches_player || !interface_up[session.via]) return;
  for (const Instant out : down_[session.via].pass(now)) {
    at(out + relay.distance, [to = session.endpoint, address, datagram] {
      if (to->address == address && to->take) to->take(datagram);
    });
  }
  sent_down.push_back(std::move(datagram));
}

void FakeMesh::seal_down(Session& session, ByteView message, std::uint32_t address) {
  if (message.size() > DownHeader::kPayloadBytesMax) {
    return for_each_piece(++session.pieced, message, [&](const Piece& piece) {
      seal_down(session, encode(down::Message{piece}), address);
    });
  }
  Bytes datagram(DownHeader::datagram_bytes(message.size()));
  std::ranges::copy(message, &datagram[DownHeader::kBytes]);
  DownHeader::seal(session.hello.tag, session.sealer, datagram);
  transmit(session, address, std::move(datagram));
}

void FakeMesh::reply(const std::shared_ptr<Session>& session, Bytes message) {
  if (garble) garble(message);
  at(now + (session->relay == authority ? 0s : setup.trunk),
     [this, session, bytes = std::move(message)] { seal_down(*session, bytes, session->address); });
}

void FakeMesh::greet(std::size_t relay, const std::shared_ptr<Endpoint>& from, std::uint32_t via,
                     ByteView datagram) {
  const Hello hello = peek_hello(datagram).value();
  if (!hello_is_authentic(datagram, key_)) return;
  auto& sessions = relays[relay].sessions;
  auto found =
      std::ranges::find_if(sessions, [&](const auto& known) { return known->hello.nonce == hello.nonce; });
  if (found == sessions.end()) {
    Welcome welcome{hello.tag, ++next_handle_};
    random_.fill(welcome.nonce);
    found =
        sessions.insert(found, std::make_shared<Session>(Session{Sealer(down_key(key_, hello, welcome)),
                                                                 Opener(up_key(key_, hello, welcome)), relay,
                                                                 from, from->address, via, hello, welcome}));
  }
  transmit(**found, from->address, write_welcome((*found)->welcome, hello, key_));
}

void FakeMesh::receive(std::size_t index, const std::shared_ptr<Endpoint>& from, std::uint32_t address,
                       std::uint32_t via, Bytes datagram) {
  Relay& relay = relays[index];
  // Like a relay of release 0.7, it knows nothing of unlinked inputs.
  if (!relay.up || DatagramType{datagram[0]} == DatagramType::kUnlinked) return;
  const std::optional<UpHeader> header = UpHeader::peek(datagram);
  if (!header) return greet(index, from, via, datagram);
  const auto found = std::ranges::find_if(
      relay.sessions, [&](const auto& known) { return known->welcome.handle == header->link; });
  if (found == relay.sessions.end()) return;
  const std::shared_ptr<Session> session = *found;
  const std::optional<ByteView> opened = session->opener.open(header->number, datagram, UpHeader::kBytes);
  if (!opened) return;
  const Bytes payload(opened->begin(), opened->end());
  const up::Message message = decode<up::Message>(payload).value();

  if (const auto* response = std::get_if<up::Response>(&message)) {
    if (response->token == kChallenge + address) session->address = address;
    return;
  }
  if (address != session->address) {
    seal_down(*session, encode(down::Message{down::Challenge{kChallenge + address}}), address);
  }
  if (std::holds_alternative<up::Where>(message)) {
    ++relay.questions_heard;
    return seal_down(*session, encode(relay.says ? down::Message{*relay.says} : route()), session->address);
  }
  if (std::holds_alternative<up::Inputs>(message)) {
    ++relay.inputs_heard;
    if (index != authority) relay.kept.emplace_back(payload, now);
  }
  at(now + (index == authority ? 0s : setup.trunk), [=, this] { obey(session, payload); });
}

void FakeMesh::obey(const std::shared_ptr<Session>& session, const Bytes& payload) {
  if (!relays[authority].up) return;
  const auto answer = [&](const down::Message& message) { reply(session, encode(message)); };
  const bool current = session->hello.connection == match.connection;
  std::visit(
      Overloaded{[&](const up::Join& join) { answer(match.join(session->hello.connection, join, now)); },
                 [&](const up::Probe& probe) { answer(down::Echo{probe.token}); },
                 [&](const up::Leave& /*leave*/) {
                   match.left = match.left || current;
                   answer(match.standing(now));
                 },
                 [&](const up::Inputs& inputs) {
                   if (!current || match.left) return answer(match.standing(now));
                   match.take(inputs, now);
                   last_heard_ = session;
                   if (!inputs.primary) return;
                   primary_ = session;
                   primary_heard_at_ = now;
                 },
                 [](const auto& /*other*/) {}},
      decode<up::Message>(payload).value());
}

}  // namespace tw::client::testing
