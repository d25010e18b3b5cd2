// What an authority and a client that steps the game itself say to each other, beside the usual.
//
// Such a client is sent views like any other until it holds a recent state. Its frames then have the ticks
// that lead to their head in place of views, and it makes the same views from them.
#pragma once

#include <optional>

#include "base/wire.h"
#include "protocol/terms.h"

namespace tw {

/// Bytes that bring a client to a confirmed tick. They are the same at every relay.
struct WorldParcel {
  /// It travels in units, of which one fits the least size of datagram.
  static constexpr std::uint32_t kUnitBytes = 200;
  static constexpr std::uint32_t kBytesMax = 2 * TW_STATE_BYTES_MAX;

  /// It has the ticks after this one. If there is none, it has `through` standing alone, and then that tick's
  /// state as a delta from zeros. But for tick 0 it has the match's setup, and no hash.
  std::optional<Tick> after;
  Tick through;
  std::uint32_t state_hash = 0;
  std::uint32_t bytes = 0;  ///< 0 if the game does not share its world.

  bool operator==(const WorldParcel&) const = default;
  [[nodiscard]] std::uint32_t units() const { return (bytes + kUnitBytes - 1) / kUnitBytes; }

  void fields(auto& io) {
    io(after, through, Fixed<4>(state_hash), bytes);
    io.require(bytes <= kBytesMax);
  }
};

namespace up {

struct ParcelProgress {
  static constexpr std::uint32_t kUnitsMax = 1024;

  WorldParcel parcel;
  std::uint32_t first_missing = 0;
  ByteView held;  ///< A bit for each unit from that one on.

  void fields(auto& io) {
    io(parcel, first_missing, held);
    io.require(first_missing <= parcel.units() && held.size() <= kUnitsMax / 8);
  }
};

/// Repeated for as long as frames come with views, or cannot be used.
struct World {
  std::optional<Tick> held;  ///< The newest confirmed tick whose state the client has.
  bool wants_parcels = true;
  bool trusts_init = true;  ///< Its state has never differed.
  std::optional<ParcelProgress> progress;

  void fields(auto& io) { io(held, wants_parcels, trusts_init, progress); }
};

}  // namespace up

namespace down {

/// Some whole units of a parcel, or its end.
struct WorldPart {
  WorldParcel parcel;
  std::uint32_t first_unit = 0;
  ByteView bytes;

  void fields(auto& io) {
    io(parcel, first_unit, Rest{bytes});
    const std::uint64_t end = std::uint64_t{first_unit} * WorldParcel::kUnitBytes + bytes.size();
    io.require(end == parcel.bytes || (end < parcel.bytes && end % WorldParcel::kUnitBytes == 0));
  }
};

/// What a frame that has_steps() has in place of its head's delta.
struct Steps {
  static constexpr std::uint32_t kCountMax = 128;

  std::uint32_t count = 0;  ///< The last is the frame's head.
  std::uint32_t check = 0;  ///< See hash_of_frame().
  ByteView ticks;           ///< See tick_coding.h.
  /// Unless it is 0, the earlier ticks are right only if a frame at most so many numbers back was stepped.
  std::uint32_t reach = 0;

  void fields(auto& io) {
    io(count, reach, Fixed<4>(check), Rest{ticks});
    io.require(count <= kCountMax);
  }
};

}  // namespace down
}  // namespace tw
