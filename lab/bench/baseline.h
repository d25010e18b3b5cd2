// The contenders that Tidewater is compared with, and the harness that they share.
#pragma once

#include <functional>
#include <memory>

#include "lab/bench/measurement.h"
#include "lab/bench/plain_match.h"
#include "lab/bench/stage.h"

namespace tw::bench {

/// A relay's own period.
inline constexpr Duration kServersTurn = 2ms;

struct Traffic {
  std::size_t matches = 0;  ///< On each server. A multiple of kMatchesPerGroup.
  DatagramSizes sizes;
};

/// Matches are ticked in groups of this many, which for ENet share a host.
inline constexpr std::size_t kMatchesPerGroup = 5;
inline constexpr std::size_t kPlayersPerGroup = kMatchesPerGroup * kPlayersPerMatch;

/// A server, or some of its players. It has a thread to itself.
class Side {
 public:
  virtual ~Side() = default;

  /// Called on each wake-up, before and after the ticks that are due.
  virtual void begin_turn() {}
  virtual void end_turn() {}
  /// Called kTickRate times a second for each of its parts, which are spread over the tick. A server's
  /// parts are its groups.
  virtual void tick(std::size_t part) = 0;
  [[nodiscard]] virtual std::size_t parts() const = 0;

  std::uint64_t datagrams_heard = 0;
};

class Server : public Side {
 public:
  [[nodiscard]] virtual Address address(std::size_t group) const = 0;
};

struct Contender {
  struct Group {
    Address server;
    std::size_t number = 0;  ///< On that server.
  };

  /// The players who share a thread.
  struct Crowd {
    std::vector<Group> groups;
    Address prefix;              ///< A /16 in which each player may take an address,
    std::size_t first_host = 0;  ///< from this one up.
  };

  std::function<std::unique_ptr<Server>(const lab::Venue::Host&, const Traffic&)> server;
  std::function<std::unique_ptr<Side>(const Crowd&, const Traffic&)> players;
};

/// Only receives and sends, through Tidewater's own ports: by AF_XDP if the host has an interface for it.
Contender floor_contender();
/// Steps the game once a tick, with no rollback, replication or encryption.
Contender enet_contender(const PlainGame& game);

Measurement run_baseline(const Contender& contender, const Stage& stage, const Traffic& traffic,
                         Duration duration);

}  // namespace tw::bench
