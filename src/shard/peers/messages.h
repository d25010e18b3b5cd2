// What shards say to each other on trunks.
#pragma once

#include <variant>

#include "game/game.h"
#include "group/messages.h"
#include "mesh/mesh.h"
#include "protocol/link.h"
#include "shard/peers/checkpoint_messages.h"

namespace tw::between {

struct ToSeat {
  SeatToken to{};
  seat::Message message;

  void fields(auto& io) { io(Fixed<kSeatTokenBytes>(to), message); }
};

/// A part of a ToSeat's records: see slices.h.
struct Slice {
  static constexpr std::size_t kTotalBytesMax = 128 << 10;

  SeatToken to{};
  std::uint64_t hash = 0;  ///< Of all the records.
  ByteView message;        ///< The seat::Message without them.
  BlobPart part{};

  void fields(auto& io) {
    io(Fixed<kSeatTokenBytes>(to), Fixed<8>(hash), message, part);
    io.require(part.total_bytes <= kTotalBytesMax);
  }
};

/// An authority asks a relay to take a seat. One that has a seat in the match already offers that.
struct Invite {
  MatchId match;
  SeatToken from{};
  GameVersion game{};
  std::string site;  ///< Where the authority's mesh file has the relay, which refuses if it is elsewhere.
  std::uint32_t age_ms = 0;      ///< Of the match.
  bool unborn = false;           ///< See Membership::is_unborn().
  Format format = kFirstFormat;  ///< The match's.

  void fields(auto& io) {
    io(match, Fixed<kSeatTokenBytes>(from), game, site, age_ms, unborn);
    format_part(io, format);
  }
};

struct Reply {
  SeatToken to{};
  bool accepted = false;
  SeatToken seat{};

  void fields(auto& io) { io(Fixed<kSeatTokenBytes>(to), accepted, Fixed<kSeatTokenBytes>(seat)); }
};

/// A player's up::Message, from the relay where its link ends.
struct Up {
  static constexpr Duration kWaitUnit = 250us;

  MatchId match;
  PlayerIndex player = 0;
  TicketNumber ticket = 0;  ///< Whose key opened the link.
  ConnectionId connection{};
  std::uint32_t handle = 0;
  ByteView message;
  std::uint8_t waited = 0;  ///< In units: how long the relay kept it, to go with the match's others.

  /// The wait comes last, since an alias can stand for the message's first bytes too.
  void fields(auto& io) {
    io(match, player, ticket, Fixed<8>(connection), Fixed<4>(handle));
    if constexpr (std::remove_reference_t<decltype(io)>::kReading)
      message = io.raw(io.rest().size() - 1);
    else
      io.raw(message);
    io(waited);
  }
};

/// Whom one down::Message in a Down is for.
struct Recipient {
  std::uint32_t handle = 0;
  TicketNumber ticket = 0;

  void fields(auto& io) { io(Fixed<4>(handle), ticket); }
};

/// That message. Its first part may be one that an earlier item carried.
struct DownItem {
  std::uint16_t shared_index = 0;
  bool brings_shared = false;  ///< Its index is then one past the last.
  ByteView shared;
  ByteView own;

  void fields(auto& io) {
    auto packed = static_cast<std::uint16_t>(shared_index << 1 | (brings_shared ? 1 : 0));
    io(packed);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      shared_index = packed >> 1;
      brings_shared = packed % 2 == 1;
    }
    if (brings_shared) io(shared);
    io(own);
  }
};

/// Messages for players whose links end at the receiver.
struct Down {
  static constexpr Duration kLeaseUnit = 4ms;

  MatchId match;
  ByteView
      recipients;  ///< One for each item. They are the same from tick to tick, so an alias can cover them.
  /// For frames, what was left of their lease, in units and rounded down; 0 for anything else. Clocks differ,
  /// so the receiver counts it from their arrival, less what TrunkDelays finds.
  std::uint8_t lease_left = 0;
  ByteView items;
  std::uint32_t sent_ms = 0;  ///< For frames, the authority's clock.

  [[nodiscard]] static std::uint32_t stamp_of(Instant time) {
    return static_cast<std::uint32_t>(to_ms(time.time_since_epoch()));
  }
  [[nodiscard]] Instant not_after(Instant arrival) const {
    return lease_left > 0 ? arrival + lease_left * kLeaseUnit : kNever;
  }

  void fields(auto& io) {
    io(match, recipients, lease_left);
    if (lease_left > 0) io(Fixed<4>(sent_ms));
    io(Rest{items});
  }
};

/// Calls `visit(recipient, shared, own)` for each item. False if one is malformed. `parts` is scratch space.
bool for_each_item(const Down& down, std::vector<ByteView>& parts, const auto& visit) {
  parts.clear();
  Reader recipients(down.recipients);
  for (Reader reader(down.items); !reader.empty();) {
    const auto recipient = recipients.read<Recipient>();
    const auto item = reader.read<DownItem>();
    if (item.brings_shared) parts.push_back(item.shared);
    if (!reader.ok() || !recipients.ok() || item.shared_index >= parts.size()) return false;
    visit(recipient, parts[item.shared_index], item.own);
  }
  return true;
}

/// An Up or a Down between two relays that cannot reach each other. Any other relay passes it to its target.
struct Bypass {
  RelayId source{};
  RelayId target{};
  PortIndex port = 0;  ///< Of the shard that has the players' links: an Up's source, or a Down's target.
  std::variant<Up, Down> message;

  void fields(auto& io) { io(source, target, port, message); }
};

/// From an entry relay to the authority: this client keeps a link here.
struct Way {
  MatchId match;
  PlayerIndex player = 0;
  TicketNumber ticket = 0;
  ConnectionId connection{};
  std::uint32_t handle = 0;
  bool closing = false;  ///< The relay is draining. It is answered by Spared if the client can do without it.
  RelayId in_use = kNoRelay;  ///< The relay that the player comes in by. If that is wrong, InUse corrects it.

  void fields(auto& io) {
    io(match, player, ticket, Fixed<8>(connection), Fixed<4>(handle), closing, in_use);
  }
};

struct InUse {
  Way way;

  void fields(auto& io) { io(way); }
};

struct Spared {
  Way way;

  void fields(auto& io) { io(way); }
};

/// From an entry relay to the authority, with inputs: how long before a tick does this arrive?
struct Sounding {
  MatchId match;
  std::uint32_t sent_us = 0;  ///< The low bits of the sender's clock, as its beat began.

  [[nodiscard]] static std::uint32_t stamp_of(Instant time) {
    return static_cast<std::uint32_t>(to_us(time.time_since_epoch()));
  }
  [[nodiscard]] Instant sent_before(Instant now) const { return now - (stamp_of(now) - sent_us) * 1us; }

  void fields(auto& io) { io(match, Fixed<4>(sent_us)); }
};

/// The answer. See Timetable.
struct Tempo {
  Sounding sounding;
  std::uint32_t early_us = 0;
  std::uint32_t rate = 1;

  void fields(auto& io) {
    io(sounding, early_us, rate);
    io.require(rate > 0 && rate <= 20 * TW_TICK_RATE_MAX && early_us <= 1'000'000);
  }
};

/// A spectate::Letter. It waits for spare time to be read.
struct Spectating {
  ByteView letter;

  void fields(auto& io) { io(Rest{letter}); }
};

/// This shard of the sender's relay is alive, but held up by a game.
struct Vouch {
  PortIndex port = 0;

  void fields(auto& io) { io(port); }
};

/// Tries a way to a shard, which answers by the same way.
struct Knock {
  std::uint8_t number = 0;
  bool answers = false;

  void fields(auto& io) { io(number, answers); }
};

/// Any other message, on its way round a dead trunk. The courier passes it straight to its target.
struct Carried {
  /// The most that it adds to that message.
  static constexpr std::size_t kOverheadBytes = 12;

  Peer source;
  Peer target;
  bool can_wait = false;  ///< It is dropped if the courier's trunk has no room.
  ByteView message;

  void fields(auto& io) { io(source.relay, source.port, target.relay, target.port, can_wait, Rest{message}); }
};

/// From a seat that has lost its group: what does the receiver hold of the match?
struct Call {
  MatchId match{};
  SeatToken from{};
  std::int64_t called_ms = 0;  ///< The sender's clock.

  void fields(auto& io) { io(match, Fixed<kSeatTokenBytes>(from), called_ms); }
};

struct Present {
  SeatToken to{};
  std::int64_t called_ms = 0;
  SeatToken seat{};  ///< Zero if it holds none.
  Position end{};    ///< Of that seat's log.
  std::optional<Seating> seating{};
  std::uint64_t roll = 0;        ///< A digest of the relays that can hold a seat, by the sender's mesh file.
  bool knows_of_joined = false;  ///< Its mesh has had relays that the file does not list.
  Epoch settled_in{};            ///< Of its last committed record, if that includes the seating.

  void fields(auto& io) {
    io(Fixed<kSeatTokenBytes>(to), called_ms, Fixed<kSeatTokenBytes>(seat), end, seating, roll,
       knows_of_joined);
    if (seating) io(settled_in);
  }
};

using Message =
    std::variant<ToSeat, Invite, Reply, Up, Down, Spectating, Pulse, checkpoint::Message, Bypass, Vouch, Way,
                 Spared, InUse, Knock, Carried, Call, Present, Slice, Sounding, Tempo>;

}  // namespace tw::between
