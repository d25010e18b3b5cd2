// What relays say to each other for spectators' sake.
//
// A relay with spectators replays the match itself: it fetches a key, which is a seat's replica, and is then
// streamed the committed records that follow it. Nothing is sent before it is as old as the delay.
#pragma once

#include <variant>

#include "protocol/spectating.h"
#include "spectate/key.h"
#include "trunk/blob.h"

namespace tw::spectate {

inline constexpr std::size_t kKeyBytesMax = TW_STATE_BYTES_MAX + (2 << 20);
static_assert(kKeyBytesMax <= BlobPart::kCountMax * BlobPart::kBytesMax);

/// Goes to every seat, so that each keeps a spool. Answered by an Offer.
struct Want {
  enum class Ask : std::uint8_t {
    kKeep,
    kStream,  ///< And send the records after `after` as they ripen.
    kRewind,  ///< The same, and what was already sent did not all arrive.
    kLast = kRewind
  };

  Ask ask = Ask::kKeep;
  LogIndex after;       ///< The sender has every record up to this.
  bool spares = false;  ///< It has heard that the receiver is leaving, and can do without its spool.

  void fields(auto& io) { io(ask, after, spares); }
};

/// What a spool holds. A record or a key is *ripe* once it has been on the spool for the delay.
struct Offer {
  bool barred = false;     ///< The match is limited to other sites. Nothing else is said.
  bool follows = false;    ///< The record after Want::after is ripe here.
  bool seated = false;     ///< The spool is still growing.
  bool adrift = false;     ///< But its seat is out of touch.
  bool leaving = false;    ///< Its relay is draining.
  bool concluded = false;  ///< It has the end of the match.
  /// A replay from `key` would lack some recent events. Another spool may go further back.
  bool lacks_events = false;
  LogIndex unbroken;  ///< It has every record after this, up to `newest`.
  LogIndex ripe;
  LogIndex newest;
  LogIndex key;                 ///< The ripe one to start from.
  std::uint32_t key_bytes = 0;  ///< 0 if none is.
  std::uint32_t wait_ms = 0;    ///< And then, until one will be.
  std::vector<RelayId> seats;

  void fields(auto& io) {
    io(barred, follows, seated, adrift, leaving, concluded, lacks_events, unbroken, ripe, newest, key,
       key_bytes, wait_ms, seats);
    io.require(key_bytes <= kKeyBytesMax && seats.size() <= watch::kSourcesMax);
  }
};

struct Reel {
  LogIndex after;
  ByteView payloads;  ///< Of the records that follow, each after its length.

  void fields(auto& io) { io(after, Rest{payloads}); }
};

/// Asks for a key, and answers each of its chunks.
struct Fetch {
  LogIndex key;
  std::uint32_t attempt = 0;  ///< Another one begins with nothing.
  BlobReceipt held;

  void fields(auto& io) { io(key, Fixed<4>(attempt), held); }
};

struct Chunk {
  LogIndex key;
  BlobPart part;

  void fields(auto& io) { io(key, part); }
};

/// A match at one delay. All its audiences share one stream.
struct Showing {
  MatchId match;
  std::uint16_t delay_s = 0;

  auto operator<=>(const Showing&) const = default;
  [[nodiscard]] Duration delay() const { return std::chrono::seconds{delay_s}; }

  void fields(auto& io) {
    io(match, delay_s);
    io.require(delay_s <= watch::kDelaySecondsMax);
  }
};

struct Letter {
  Showing showing;
  std::variant<Want, Offer, Reel, Fetch, Chunk> body;

  void fields(auto& io) { io(showing, body); }
};

}  // namespace tw::spectate
