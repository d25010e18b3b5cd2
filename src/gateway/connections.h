// All the connections of one thread, and who gets a place among them.
//
// A connection is *pending* until a relay answers on a link through it, which shows that its client holds a
// ticket. Then it is a *tunnel*. The two kinds have separate room and separate time, so that those who hold
// no ticket can crowd out only each other.
//
// A pending one that has had only Welcomes is a *spare*, such as a spectator keeps for as long as it watches.
// A replayed Hello also gets a Welcome, so spares have no room of their own, but use what tunnels leave.
#pragma once

#include <list>
#include <map>

#include "base/fair_share.h"
#include "gateway/directory.h"
#include "gateway/gateway.h"
#include "gateway/poller.h"
#include "net/network.h"

namespace tw::gateway {

class Connection;

/// What the connections of one thread share.
struct Shared {
  Terms terms;
  Directory directory;
  Instant now;
  Poller tunnels{};
  Poller pending{};
  Figures figures{};
  Encoder encoder{};
};

class Connections {
 public:
  using Place = std::list<std::unique_ptr<Connection>>::iterator;

  Connections(Shared& shared, Limits limits);
  ~Connections();

  [[nodiscard]] Shared& shared() const { return shared_; }

  /// When there is no room, the oldest pending one of the network that has most makes way, unless the
  /// newcomer's has opened many of late. Spares stay while all of them fit beside the tunnels.
  [[nodiscard]] bool make_room(const Address& from);
  void add(std::unique_ptr<Connection> connection);
  /// Counts a player's Hello. False if its network has sent more than its share.
  [[nodiscard]] bool may_greet(const Address& from, tunnel::Destination destination);
  /// Why a client is not welcome, or nothing. Only browsers state an origin.
  [[nodiscard]] std::string objection_to(const Address& from, const std::optional<std::string>& origin) const;

  /// These three are the connection's to call. Only a spare is promoted.
  void count_spare() { ++spares_; }
  [[nodiscard]] bool promote(Connection& connection);
  void retire(Connection& connection);

  /// Frees those that have closed. None of their calls may be running.
  void sweep();
  void review(bool offer_changed);
  void close_all();

 private:
  using Network = net::Network;

  [[nodiscard]] bool has_room_for(const Address& from) const;

  Shared& shared_;
  Limits limits_;
  FairShare openings_;
  FairShare hellos_;
  std::map<Network, std::size_t> tunnels_from_;
  std::list<std::unique_ptr<Connection>> pending_;  ///< The oldest first.
  std::size_t spares_ = 0;                          ///< Among those.
  std::list<std::unique_ptr<Connection>> tunnels_;
  std::list<std::unique_ptr<Connection>> closed_;
};

}  // namespace tw::gateway
