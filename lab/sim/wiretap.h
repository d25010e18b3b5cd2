// Reads everything that passes between players and shards, and between shards, with keys of its own
// making. It sees frames that are lost too, and it uses no part of the client library.
#pragma once

#include <deque>
#include <map>

#include "lab/sim/network.h"
#include "protocol/down_names.h"
#include "protocol/link.h"
#include "protocol/up.h"
#include "shard/peers/slices.h"
#include "trunk/trunks.h"

namespace tw::sim {

class Wiretap : Outlet {
 public:
  /// A `link` stays at one address for the whole run.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void welcomed(Node relay, const Hello& link) = 0;
    /// A frame for a link at another relay is told twice: as it leaves its authority, and that relay.
    virtual void sent_down(Node relay, const Hello& link, const down::Message& message) = 0;
    /// Once for each datagram, however often the network repeats it.
    virtual void came_up(Node relay, const Hello& link, const up::Message& message) = 0;
    /// The same without a link, as often as it comes. Each connection's `sender` stays at one address.
    virtual void came_unlinked(Node relay, const Hello& sender, const up::Inputs& inputs) = 0;
    /// The same, as it reaches the end of a trunk.
    virtual void passed_up(Node from, Node relay, const between::Up& up) = 0;
    /// Likewise, a seat's dismissal.
    virtual void dismissal_came(SeatToken seat) = 0;
    virtual void sent_between(Node from, Node to, const between::Message& message) = 0;
    /// A datagram that no correct relay or client sends.
    virtual void misbehaved(const std::string& what) = 0;
  };

  Wiretap(std::shared_ptr<const Mesh> mesh, Listener& listener)
      : mesh_(std::move(mesh)), listener_(listener) {}

  void sent(const Datagram& datagram, Instant now);
  /// A relay's socket took it from a player. The relay knows no link that is older than its process, but
  /// the inputs that come up one have arrived all the same.
  void queued(const Datagram& datagram, Instant process_started);
  /// Likewise from a relay. Its inputs have arrived, and the rest too if it was written for this `life`.
  void queued_on_trunk(const Datagram& datagram, Life life);
  /// Relays that read this file forget their trunks from those that it lacks, which must open them again.
  void forget_trunks(const std::shared_ptr<const Mesh>& smaller);

 private:
  struct Link {
    Hello hello;
    Address relay;
    Welcome welcome;
    Instant made;
    Opener up;
    CipherKey down;
    std::uint64_t next_down_number = 0;
    Assembler assembler{};
  };

  /// What a trunk's datagram holds whose arrival is told.
  struct Cargo {
    std::vector<Bytes> ups;
    std::vector<SeatToken> dismissed;
  };

  /// For the trunks, whose answers go nowhere.
  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    unsent_.resize(size);
    return unsent_;
  }

  void read_trunk(const Datagram& datagram);
  void read_forwarded(Node from, const Relay& via, PortIndex port, const between::Down& down);
  bool learn_keys(const Datagram& datagram, TicketNumber tickets_tried, Instant now);
  /// Nothing unless it is an authentic Inputs.
  std::optional<up::Inputs> read_unlinked(const Datagram& datagram);
  void check_unlinked(const Datagram& datagram);
  void read_down(const Datagram& datagram);
  void pass_down(Link& link, ByteView payload);

  std::shared_ptr<const Mesh> mesh_;
  Listener& listener_;
  /// By the player's node, oldest first.
  std::map<Node, std::vector<Hello>> hellos_;
  std::map<Node, std::deque<Link>> links_;
  std::map<ConnectionId, Hello> unlinked_senders_;
  std::map<std::pair<ConnectionId, std::uint64_t>, Bytes> unlinked_;  ///< By key and nonce.
  std::map<Peer, Trunks> trunks_;                                     ///< By receiver.
  /// The same, but these hear only what arrives, and only for one life.
  std::map<std::pair<Peer, Life>, Trunks> trunk_ends_;
  std::map<Bytes, Cargo> under_way_;  ///< By datagram.
  /// Nodes whose links are not tapped: their diaries say all that matters.
  std::bitset<std::numeric_limits<Node>::max() + 1> spectators_;
  std::map<std::pair<Node, SeatToken>, SliceStore> slices_;  ///< By sender and receiver.
  Bytes opened_;
  Bytes unsent_;
};

}  // namespace tw::sim
