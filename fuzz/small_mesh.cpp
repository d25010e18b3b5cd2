#include "fuzz/small_mesh.h"

#include "game/direct_host.h"
#include "game/module.h"
#include "games/skyline_brawl/brawl.h"
#include "protocol/down.h"
#include "protocol/input_coding.h"
#include "protocol/spectating.h"
#include "protocol/ticket.h"
#include "protocol/unlinked.h"
#include "protocol/up.h"

namespace tw {
namespace {

constexpr Duration kStep = 4ms;

// The last byte of an address numbers a relay or a link.
Address address_of(RelayId relay) {
  return Address::from_v4({192, 0, 2, static_cast<std::uint8_t>(relay)}, 7000);
}

Address address_of_link(std::size_t link) {
  return Address::from_v4({198, 51, 100, static_cast<std::uint8_t>(link)}, 1);
}

RelayId relay_at(const Address& address) {
  return address.ip[12] == 192 ? RelayId{address.ip[15]} : kNoRelay;
}

}  // namespace

const std::shared_ptr<const Mesh>& three_relays() {
  static const auto shared = [] {
    Mesh mesh{.secret = {1}, .sites = {{"a"}, {"b"}, {"c"}}};
    for (SiteIndex site = 0; site < kRelayCount; ++site) {
      const auto id = static_cast<RelayId>(site + 1);
      mesh.relays.push_back({id, mesh.sites[site].name, site, 1, address_of(id), address_of(id)});
    }
    return std::make_shared<const Mesh>(std::move(mesh));
  }();
  return shared;
}

const GameList& games() {
  tw_game table = brawl::table();
  table.shares_world = 1;  // So that a player's wish for it leads somewhere.
  static const GameList recording_store{adopt_game(table).game};
  return recording_store;
}

class SmallMesh::Host : public ShardHost {
 public:
  Host(SmallMesh& mesh, RelayId id)
      : mesh_(mesh),
        id_(id),
        shard_({.seed = {static_cast<std::uint8_t>(id)}}, std::make_shared<MeshView>(three_relays(), id),
               games(), *this) {}

  ByteSpan datagram(const Address& to, std::size_t size, Instant /*not_after*/) override {
    TW_CHECK(size <= kDatagramBytesMax);
    return mesh_.in_flight_.emplace_back(Datagram{address_of(id_), to, Bytes(size)}).bytes;
  }
  Instant now() override { return mesh_.now_; }
  GameHost& game_host() override { return DirectHost::of_this_thread(); }
  void flush() override {}
  void report(Report report) override {
    mesh_.finished_ |= std::holds_alternative<report::Finished>(report);
    mesh_.on_report(report);
  }

  Shard& shard() { return shard_; }

 private:
  SmallMesh& mesh_;
  RelayId id_;
  Shard shard_;
};

/// Knows just enough of the match to send inputs that count.
struct SmallMesh::Link {
  Hello hello;
  Secret key;
  Address from;
  Address to;
  std::uint32_t handle = 0;
  std::optional<Sealer> sealer{};
  std::optional<Opener> opener{};
  up::Inputs next{.primary = true};
  Tick head{};

  void receive(Bytes& datagram) {
    if (opener) {
      const std::optional<DownHeader> header = DownHeader::peek(datagram);
      const auto payload = header ? opener->open(header->number, datagram, DownHeader::kBytes) : std::nullopt;
      if (const auto message = payload ? decode<down::Message>(*payload) : std::nullopt) follow(*message);
    } else if (const std::optional<Welcome> welcome = read_welcome(datagram, hello, key)) {
      handle = welcome->handle;
      sealer.emplace(up_key(key, hello, *welcome));
      opener.emplace(down_key(key, hello, *welcome));
    }
  }

  void follow(const down::Message& message) {
    TW_CHECK(!is_spectator(hello.player) || !(std::holds_alternative<down::Standing>(message) ||
                                              std::holds_alternative<down::Frame>(message)));
    if (const auto* standing = std::get_if<down::Standing>(&message)) {
      next.first_open = standing->next_seq;
      head = standing->due;
    } else if (const auto* frame = std::get_if<down::Frame>(&message)) {
      next.epoch = frame->body.epoch;
      next.frame = frame->body.number;
      next.first_open = frame->tail.first_verdict + frame->tail.verdict_count;
      next.skipped = (frame->tail.heard_count - frame->tail.verdict_count) % kOpenInputsMax;
      head = frame->body.head;
    }
  }
};

SmallMesh::SmallMesh(Eavesdropper on_trunk) : on_trunk_(std::move(on_trunk)) {
  bool whole = false;
  on_report = [&](const Report& report) {
    const auto* const leading = std::get_if<report::Leading>(&report);
    whole |= leading != nullptr && leading->whereabouts.whole;
  };
  for (const Relay& relay : three_relays()->relays) hosts_.push_back(std::make_unique<Host>(*this, relay.id));
  MatchSpec spec{.game = games()[0]->version(), .setup = {.players = {{0}, {1}}}, .player_names = {"a", "b"}};
  order(RelayId{1}, order::Found{kMatch, std::move(spec)});
  for (const Instant deadline = now_ + 2s; !whole && now_ < deadline;) run_for(kStep);
  TW_CHECK(whole);
  on_report = [](const Report& /*report*/) {};
}

SmallMesh::~SmallMesh() = default;

void SmallMesh::connect(PlayerIndex player, ConnectionId connection, RelayId relay) {
  const auto tag = static_cast<std::uint8_t>(links_.size());
  Link link{{kMatch, player, connection, tag, {tag}},
            is_spectator(player) ? watch::spectator_key(three_relays()->secret, kMatch, connection)
                                 : player_key(three_relays()->secret, kMatch, player),
            address_of_link(tag),
            address_of(relay)};
  in_flight_.push_back({link.from, link.to, write_hello(link.hello, link.key)});
  links_.push_back(std::make_unique<Link>(link));
  run_for(2 * kStep);
}

void SmallMesh::send_up(std::size_t link, ByteView payload) {
  Link& via = *links_[link];
  if (via.sealer)
    in_flight_.push_back({via.from, via.to, sealed<UpHeader>(via.handle, *via.sealer, payload)});
}

void SmallMesh::send_unlinked(std::size_t link, ByteView payload) {
  const Link& via = *links_[link];
  in_flight_.push_back({via.from, via.to, write_unlinked(via.hello, payload, via.key)});
}

void SmallMesh::send_inputs(std::size_t link, int ticks_ahead, IfLate if_late, ByteView bytes) {
  Input input{links_[link]->head + ticks_ahead, if_late, {static_cast<std::uint8_t>(bytes.size())}};
  std::ranges::copy(bytes, input.bytes.data.begin());
  Bytes message = encode(up::Message{links_[link]->next});
  {
    Writer writer(message);
    write_input(writer, {}, input);
  }
  send_up(link, message);
}

void SmallMesh::change_address(std::size_t link) {
  ++links_[link]->from.port;
}

void SmallMesh::send_raw(RelayId to, Bytes bytes) {
  in_flight_.push_back({address_of_link(0), address_of(to), std::move(bytes)});
}

void SmallMesh::order(RelayId relay, Order order) {
  hosts_[static_cast<std::size_t>(relay) - 1]->shard().obey(std::move(order));
}

void SmallMesh::run_for(Duration duration) {
  for (const Instant end = now_ + duration; now_ < end;) {
    now_ += kStep;
    for (Datagram& datagram : std::exchange(in_flight_, {})) deliver(datagram);
    for (const auto& host : hosts_) host->shard().run(now_, kStep);
  }
}

void SmallMesh::check_that_the_match_can_end() {
  mute(kNoRelay);
  for (Duration waited{}; !finished_ && waited < 10s; waited += 50ms) {
    for (const Relay& relay : three_relays()->relays) order(relay.id, order::End{kMatch});
    run_for(50ms);
  }
  TW_CHECK(finished_);
}

void SmallMesh::deliver(Datagram& datagram) {
  const RelayId from = relay_at(datagram.from);
  const RelayId to = relay_at(datagram.to);
  if (from != kNoRelay && from == muted_) return;
  if (to == kNoRelay) return links_.at(datagram.to.ip[15])->receive(datagram.bytes);
  if (from != kNoRelay && on_trunk_) on_trunk_(from, to, datagram.bytes);
  hosts_[static_cast<std::size_t>(to) - 1]->shard().receive(datagram.bytes, datagram.from, now_);
}

}  // namespace tw
