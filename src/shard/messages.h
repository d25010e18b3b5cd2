// What shards say to each other on trunks.
#pragma once

#include <variant>

#include "game/game.h"
#include "group/messages.h"
#include "protocol/link.h"

namespace tw::between {

struct ToSeat {
  SeatToken to{};
  seat::Message message;

  void fields(auto& io) { io(Fixed<kSeatTokenBytes>(to), message); }
};

/// An authority asks a relay to take a seat. One that has a seat in the match already offers that.
struct Invite {
  MatchId match;
  SeatToken from{};
  GameVersion game{};

  void fields(auto& io) { io(match, Fixed<kSeatTokenBytes>(from), game); }
};

struct Reply {
  SeatToken to{};
  bool accepted = false;
  SeatToken seat{};

  void fields(auto& io) { io(Fixed<kSeatTokenBytes>(to), accepted, Fixed<kSeatTokenBytes>(seat)); }
};

/// A player's up::Message, from the relay where its link ends. It is never passed on again.
struct Up {
  MatchId match;
  PlayerIndex player = 0;
  TicketNumber ticket = 0;  ///< Whose key opened the link.
  ConnectionId connection{};
  std::uint32_t handle = 0;
  ByteView message;

  void fields(auto& io) { io(match, player, ticket, Fixed<8>(connection), Fixed<4>(handle), Rest{message}); }
};

/// One down::Message in a Down. Its first part may be one that an earlier item carried.
struct DownItem {
  std::uint32_t handle = 0;
  std::uint8_t shared_index = 0;  ///< If it is one past the last, `shared` is that part.
  ByteView shared;
  ByteView own;

  void fields(auto& io) { io(Fixed<4>(handle), shared_index, shared, own); }
};

/// Messages for players whose links end at the receiver.
struct Down {
  MatchId match;
  ByteView items;

  void fields(auto& io) { io(match, Rest{items}); }
};

/// A spectate::Letter. It waits for spare time to be read.
struct Spectating {
  ByteView letter;

  void fields(auto& io) { io(Rest{letter}); }
};

using Message = std::variant<ToSeat, Invite, Reply, Up, Down, Spectating>;

}  // namespace tw::between
