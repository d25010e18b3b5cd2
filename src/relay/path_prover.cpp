#include "relay/path_prover.h"

#include "net/socket_port.h"
#include "protocol/ticket.h"

namespace tw {
namespace {

/// A broken path is left within four rounds.
constexpr Duration kProofRound = 200ms;
constexpr std::size_t kRelaysAsked = 3;
/// A client that hears nothing repeats its Hello within so many. It takes more to convict, so one cannot.
constexpr int kRoundsBetweenHellos = 6;

/// Spread over the mesh's list, whose neighbours tend to share a site. Each is asked at both its addresses.
std::vector<Address> peers_to_ask(const MeshView& view, PortIndex index) {
  const std::vector<Relay>& relays = view.mesh->relays;
  const std::size_t own = view.mesh->index_of(view.me());
  const std::size_t stride = std::max<std::size_t>(1, relays.size() / kRelaysAsked);
  std::vector<Address> addresses;
  for (std::size_t step = 1; step < relays.size() && addresses.size() < 2 * kRelaysAsked; ++step) {
    const Relay& relay = relays[(own + step) % relays.size()];
    if (!view.of(relay).up) continue;
    for (const Address& address : {relay.address, relay.trunk_address}) {
      if (!address.is_wildcard()) addresses.push_back(address.plus_ports(relay.port_for_lane(index - 1U)));
    }
    step += stride - 1;
  }
  return addresses;
}

}  // namespace

PathProver::PathProver(net::Port& port, PortIndex index)
    : path_(*port.fast_path()),
      index_(index),
      witness_(net::open_socket_port({port.address().ip, 0},
                                     {.buffer_bytes = 1 << 16, .batch = 16, .coalesce = false})) {}

void PathProver::use(const MeshView& view) {
  proof_.set_peers(peers_to_ask(view, index_));
  if (std::exchange(secret_, view.mesh->secret) == view.mesh->secret) return;
  Random random(fresh_secret());
  for (std::uint8_t way = 0; Ping & ping : pings_) {
    ping.hello = {.player = kPingPlayer, .tag = way++};
    // A peer limits the answers for each key, so each way has its own.
    random.fill(ping.hello.match.bytes);
    ping.key = player_key(view.mesh->secret, ping.hello.match, kPingPlayer);
    ping.datagram = write_hello(ping.hello, ping.key);
  }
}

bool PathProver::hear(const net::Datagram& datagram) {
  // The way's number is the Welcome's first field.
  if (datagram.bytes.size() < 2 || datagram.bytes[1] >= PathProof::kWays) return false;
  const auto way = static_cast<PathProof::Way>(datagram.bytes[1]);
  if (!read_welcome(datagram.bytes, pings_[way].hello, pings_[way].key)) return false;
  proof_.hear(way, datagram.from);
  return true;
}

void PathProver::run(const Shard& shard, Instant heard_until) {
  if (heard_until < next_round_) return;
  next_round_ = heard_until + kProofRound;
  for (const net::Datagram& datagram : witness_->receive().datagrams) take(datagram);
  if (const std::uint64_t before = std::exchange(overflowed_, path_.overflowed()); before != overflowed_)
    proof_.excuse_round();
  proof_.hear_of_players(shard.unreached_player(heard_until - kRoundsBetweenHellos * kProofRound));
  const PathProof::Round round =
      proof_.next_round(std::exchange(diverted_, path_.diverted()) != path_.diverted());
  path_.trust(proof_.is_trusted());

  // The witness goes last, so that a queue which fills acquits.
  for (unsigned count = 0; count < round.pings; ++count) {
    path_.send_test(round.peer, pings_[PathProof::kAsMessage].datagram, false);
    path_.send_test(round.peer, pings_[PathProof::kAsFrame].datagram, true);
    witness_->send(round.peer.plus_ports(0), pings_[PathProof::kWitness].datagram);  // From any address.
  }
  witness_->flush();
}

}  // namespace tw
