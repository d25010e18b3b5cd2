#pragma once

#include "protocol/link.h"

namespace tw {

/// The way to a player: one of its links, at this relay or at another.
struct Path {
  RelayId via = kNoRelay;  ///< kNoRelay if the link is ours.
  std::uint32_t handle = 0;

  [[nodiscard]] bool direct() const { return via == kNoRelay; }
};

/// Who sent a message, and how it came.
struct Origin {
  PlayerIndex player = 0;
  ConnectionId connection{};
  Path path;
  Instant arrival;
  /// On a direct path, the datagrams that this one shows to be missing; -1 if it was one of them.
  std::int32_t lost = 0;
  TicketNumber ticket = 0;  ///< Whose key opened the link.
};

/// Carries one match's messages to its players.
class Downlink {
 public:
  virtual ~Downlink() = default;

  /// Sends `shared` followed by `own`. Until finish(), `shared` stays where it is, and crosses a trunk
  /// only once for all the players behind it.
  virtual void send(const Path& path, ByteView shared, ByteView own, Instant not_after) = 0;
  virtual void finish(const MatchId& match) = 0;
};

}  // namespace tw
