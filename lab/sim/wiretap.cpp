#include "lab/sim/wiretap.h"

#include "protocol/down.h"
#include "protocol/ticket.h"
#include "protocol/unlinked.h"
#include "shard/peers/brief_forms.h"

namespace tw::sim {

void Wiretap::sent(const Datagram& datagram, Instant now) {
  if (spectators_[node_of(datagram.to)]) return;
  switch (static_cast<DatagramType>(datagram.bytes.at(0))) {
    case DatagramType::kHello: {
      const Hello hello = peek_hello(datagram.bytes).value_or(Hello{});
      if (is_spectator(hello.player)) return void(spectators_.set(node_of(datagram.from)));
      std::vector<Hello>& known = hellos_[node_of(datagram.from)];
      if (std::ranges::count(known, hello.nonce, &Hello::nonce) == 0) known.push_back(hello);
      return;
    }
    case DatagramType::kWelcome:
      // Most Welcomes are for first tickets, and the search for others is slow.
      if (!learn_keys(datagram, 1, now) && !learn_keys(datagram, kTicketsPerPlayerMax, now))
        listener_.misbehaved("a Welcome answers no Hello");
      return;
    case DatagramType::kDown:
      return read_down(datagram);
    case DatagramType::kUnlinked:
      return check_unlinked(datagram);
    case DatagramType::kTrunk:
      return read_trunk(datagram);
    default:
      return;
  }
}

void Wiretap::read_trunk(const Datagram& datagram) {
  const Relay& receiver = mesh_->relays.at(node_of(datagram.to));
  const Peer to{receiver.id, static_cast<PortIndex>(datagram.to.port - receiver.trunk_address.port)};
  if (to.port == kControlPort) return;
  opened_ = datagram.bytes;
  const auto delivery = trunks_.try_emplace(to, mesh_, to, Secret{}, static_cast<Outlet&>(*this))
                            .first->second.receive(opened_, {});
  if (!delivery)
    return listener_.misbehaved("a trunk's datagram does not open, or repeats a key and a nonce");
  for (const ByteView bytes : delivery->messages) {
    std::optional<between::Message> message = between::decode_message(bytes);
    // What a courier carries is sent on its first leg, and arrives on its second.
    const Relay* target = &receiver;
    bool is_second_leg = false;
    if (const auto* const carried = message ? std::get_if<between::Carried>(&*message) : nullptr) {
      target = mesh_->find(carried->target.relay);
      is_second_leg = carried->target == to;
      message = between::decode_message(ByteView{carried->message});
    }
    if (!message) return listener_.misbehaved("a shard sent another a malformed message");
    if (const auto* const slice = std::get_if<between::Slice>(&*message)) {
      auto whole =
          is_second_leg ? std::nullopt : slices_[{node_of(datagram.from), slice->to}].add(*slice, {});
      // One slice can cast a vote, if the receiver has the rest from an append of the same records.
      const auto heading = decode<seat::Message>(slice->message);
      if (!whole && heading && std::holds_alternative<seat::Vote>(*heading)) whole = heading;
      if (!whole) continue;
      message = between::ToSeat{SeatToken{slice->to}, *whole};
    }
    if (!is_second_leg)
      listener_.sent_between(node_of(datagram.from), static_cast<Node>(mesh_->index_of(*target)), *message);
    if (target != &receiver) continue;
    // One that went in pieces may never be whole.
    if (const auto* const up = std::get_if<between::Up>(&*message); up != nullptr && !delivery->is_piece)
      under_way_[datagram.bytes].ups.push_back(encode(*up));
    const auto* const to_seat = std::get_if<between::ToSeat>(&*message);
    if (to_seat != nullptr && std::holds_alternative<seat::Dismiss>(to_seat->message))
      under_way_[datagram.bytes].dismissed.push_back(to_seat->to);
    if (const auto* const down = std::get_if<between::Down>(&*message))
      read_forwarded(node_of(datagram.from), receiver, to.port, *down);
    const auto* const bypass = std::get_if<between::Bypass>(&*message);
    if (const auto* const down = bypass != nullptr ? std::get_if<between::Down>(&bypass->message) : nullptr) {
      read_forwarded(node_of(datagram.from), *mesh_->find(bypass->target), bypass->port, *down);
    }
  }
}

void Wiretap::read_forwarded(Node from, const Relay& via, PortIndex port, const between::Down& down) {
  std::vector<ByteView> parts;
  for_each_item(down, parts, [&](between::Recipient recipient, ByteView shared, ByteView own) {
    const Bytes whole = encode(Rest{shared}, Rest{own});
    const std::optional<down::Message> message = decode<down::Message>(whole);
    if (!message || !std::holds_alternative<down::Frame>(*message)) return;
    if (down.lease_left == 0) listener_.misbehaved("a frame crossed a trunk without its lease");
    // A relay that has restarted may give out a handle again.
    const Link* newest = nullptr;
    for (const auto& [node, links] : links_) {
      for (const Link& link : links) {
        const bool fits =
            link.welcome.handle == recipient.handle && link.relay == via.address.plus_ports(port);
        if (fits && (newest == nullptr || link.made > newest->made)) newest = &link;
      }
    }
    if (newest != nullptr && newest->hello.match == down.match)
      listener_.sent_down(from, newest->hello, *message);
  });
}

bool Wiretap::learn_keys(const Datagram& datagram, TicketNumber tickets_tried, Instant now) {
  const std::vector<Hello>& hellos = hellos_[node_of(datagram.to)];
  std::deque<Link>& links = links_[node_of(datagram.to)];
  for (auto hello = hellos.rbegin(); hello != hellos.rend(); ++hello) {
    Secret key{};
    std::optional<Welcome> welcome;
    for (TicketNumber ticket = 0; !welcome && ticket < tickets_tried; ++ticket) {
      key = player_key(mesh_->secret, hello->match, hello->player, ticket);
      welcome = read_welcome(datagram.bytes, *hello, key);
    }
    if (!welcome) continue;
    // The same keys stay the same link, so that a number used twice under them is seen.
    const bool known = std::ranges::any_of(links, [&](const Link& link) {
      return link.hello.nonce == hello->nonce && link.welcome.nonce == welcome->nonce &&
             link.welcome.handle == welcome->handle;
    });
    if (known) return true;
    links.push_back({*hello, datagram.from, *welcome, now, Opener(up_key(key, *hello, *welcome)),
                     CipherKey(down_key(key, *hello, *welcome))});
    listener_.welcomed(node_of(datagram.from), links.back().hello);
    return true;
  }
  return false;
}

std::optional<up::Inputs> Wiretap::read_unlinked(const Datagram& datagram) {
  const std::optional<UnlinkedHeader> header = UnlinkedHeader::peek(datagram.bytes);
  for (TicketNumber ticket = 0; header && ticket < kTicketsPerPlayerMax; ++ticket) {
    std::optional<Bytes> payload =
        open_unlinked(datagram.bytes, player_key(mesh_->secret, header->match, header->player, ticket));
    if (!payload) continue;
    opened_ = std::move(*payload);
    const std::optional<up::Message> message = decode<up::Message>(opened_);
    if (!message || !std::holds_alternative<up::Inputs>(*message)) break;
    return std::get<up::Inputs>(*message);
  }
  return std::nullopt;
}

void Wiretap::check_unlinked(const Datagram& datagram) {
  const std::optional<UnlinkedHeader> header = UnlinkedHeader::peek(datagram.bytes);
  if (!header || !read_unlinked(datagram))
    return listener_.misbehaved("a client sent malformed unlinked inputs");
  const auto first = unlinked_.try_emplace({header->connection, header->number}, datagram.bytes).first;
  if (first->second != datagram.bytes) listener_.misbehaved("a client used a key and a nonce twice");
}

void Wiretap::read_down(const Datagram& datagram) {
  const std::optional<DownHeader> header = DownHeader::peek(datagram.bytes);
  std::deque<Link>& links = links_[node_of(datagram.to)];
  for (auto link = links.rbegin(); header && link != links.rend(); ++link) {
    if (link->hello.tag != header->link || link->relay != datagram.from) continue;
    opened_ = datagram.bytes;
    if (!link->down.open(header->number, opened_, DownHeader::kBytes)) continue;
    if (header->number < std::exchange(link->next_down_number, header->number + std::uint64_t{1})) {
      listener_.misbehaved("a relay used a key and a nonce twice");
    }
    return pass_down(*link, ByteView{opened_}.first(opened_.size() - kTagBytes).subspan(DownHeader::kBytes));
  }
  listener_.misbehaved("a relay sent a player a datagram that none of its keys opens");
}

void Wiretap::pass_down(Link& link, ByteView payload) {
  std::optional<down::Message> message = decode<down::Message>(payload);
  if (const Piece* piece = message ? std::get_if<Piece>(&*message) : nullptr) {
    const std::optional<ByteView> whole = link.assembler.add(*piece);
    if (!whole) return;
    message = decode<down::Message>(*whole);
  }
  if (!message) return listener_.misbehaved("a relay sent a player a malformed message");
  const auto* const route = std::get_if<down::Route>(&*message);
  if (route != nullptr && (is_joined(route->authority) ||
                           std::ranges::any_of(route->seats, is_joined, &down::SeatAddress::relay)))
    listener_.misbehaved("a relay sent a player an id of over 16 bits");
  listener_.sent_down(node_of(link.relay), link.hello, *message);
}

void Wiretap::queued_on_trunk(const Datagram& datagram, Life life) {
  const Relay& receiver = mesh_->relays.at(node_of(datagram.to));
  const Peer to{receiver.id, static_cast<PortIndex>(datagram.to.port - receiver.trunk_address.port)};
  opened_ = datagram.bytes;
  const auto delivery =
      trunk_ends_.try_emplace({to, life}, mesh_, to, Secret{}, static_cast<Outlet&>(*this), life)
          .first->second.receive(opened_, {});
  const auto carried = under_way_.extract(datagram.bytes);
  if (!carried) return;
  if (delivery && delivery->stale_run) carried.mapped().dismissed.clear();
  for (const SeatToken seat : carried.mapped().dismissed) listener_.dismissal_came(seat);
  for (const Bytes& up : carried.mapped().ups)
    listener_.passed_up(node_of(datagram.from), node_of(datagram.to), decode<between::Up>(up).value());
}

void Wiretap::forget_trunks(const std::shared_ptr<const Mesh>& smaller) {
  for (auto& [end, trunks] : trunk_ends_) {
    trunks.set_mesh(smaller);
    trunks.set_mesh(mesh_);
  }
}

void Wiretap::queued(const Datagram& datagram, Instant process_started) {
  if (const std::optional<UnlinkedHeader> from = UnlinkedHeader::peek(datagram.bytes)) {
    const Hello& sender =
        unlinked_senders_.try_emplace(from->connection, Hello{from->match, from->player, from->connection})
            .first->second;
    if (const std::optional<up::Inputs> inputs = read_unlinked(datagram))
      listener_.came_unlinked(node_of(datagram.to), sender, *inputs);
    return;
  }
  const std::optional<UpHeader> header = UpHeader::peek(datagram.bytes);
  if (!header) return;
  std::deque<Link>& links = links_[node_of(datagram.from)];
  for (auto link = links.rbegin(); link != links.rend(); ++link) {
    if (link->welcome.handle != header->link || link->relay != datagram.to) continue;
    opened_ = datagram.bytes;
    const std::optional<ByteView> payload = link->up.open(header->number, opened_, UpHeader::kBytes);
    if (!payload) continue;
    const std::optional<up::Message> message = decode<up::Message>(*payload);
    if (!message) return listener_.misbehaved("a client sent a malformed message");
    if (link->made < process_started && !std::holds_alternative<up::Inputs>(*message)) return;
    return listener_.came_up(node_of(link->relay), link->hello, *message);
  }
}

}  // namespace tw::sim
