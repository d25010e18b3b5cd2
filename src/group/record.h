// What seats replicate. A group does not look inside a record's payload.
#pragma once

#include "base/time.h"
#include "group/seating.h"

namespace tw {

struct Record {
  enum class Kind : std::uint8_t {
    kPlay,    ///< The payload is the match's.
    kSeats,   ///< The payload is a Seating.
    kClosed,  ///< The result is saved, and the seats may go. The payload is how far the log was committed.
  };

  Epoch epoch;
  Kind kind = Kind::kPlay;
  ByteView payload;
  bool slipped = false;  ///< Its writer's clock has slipped, so earlier records say nothing of it any more.
  std::uint8_t lag = 0;  ///< The ticks by which its head is behind that clock.

  void fields(auto& io) {
    std::uint64_t packed =
        std::uint64_t{epoch.value} << 3 | (slipped || lag != 0 ? 4U : 0U) | static_cast<std::uint8_t>(kind);
    io(packed);
    if ((packed & 4) != 0) io(slipped, lag);
    io(Rest{payload});
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      epoch.value = static_cast<std::uint32_t>(packed >> 3);
      kind = static_cast<Kind>(packed & 3);
    }
  }
};

/// Where a log ends. Of two logs, the one with the greater position holds all that the other has committed.
struct Position {
  Epoch epoch;
  LogIndex index;

  auto operator<=>(const Position&) const = default;
  void fields(auto& io) { io(epoch, index); }
};

/// Records as they travel: end to end, each after its length.
struct RecordRun {
  Position previous;  ///< The record before the first.
  ByteView records;

  void fields(auto& io) { io(previous, Rest{records}); }
};

}  // namespace tw
