// Seats, and the records that they replicate. A group does not look inside a record's payload.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "base/wire.h"

namespace tw {

/// 48 random bits, drawn when a seat is taken. A restarted relay cannot answer for its old seats,
/// because it does not know their tokens.
enum class SeatToken : std::uint64_t {};
inline constexpr std::size_t kSeatTokenBytes = 6;

struct SeatId {
  RelayId relay{};
  SeatToken token{};

  bool operator==(const SeatId&) const = default;
  void fields(auto& io) { io(relay, Fixed<kSeatTokenBytes>(token)); }
};

/// The seats that vote. A seating takes effect as soon as it is in a log, committed or not.
struct Seating {
  LogIndex revision;          ///< The record that set it.
  std::vector<SeatId> seats;  ///< In order of succession.

  /// The number of seats, for one that is not among them.
  [[nodiscard]] std::size_t rank(SeatId seat) const {
    return static_cast<std::size_t>(std::ranges::find(seats, seat) - seats.begin());
  }
  [[nodiscard]] bool has(SeatId seat) const { return rank(seat) < seats.size(); }
  [[nodiscard]] std::size_t majority() const { return seats.size() / 2 + 1; }

  void fields(auto& io) { io(revision, seats); }
};

inline constexpr std::size_t kSeatsMax = 8;

inline constexpr Duration kLeaseUnit = 25ms;
inline constexpr Duration kLeaseMin = 150ms;
inline constexpr Duration kLeaseMax = 63 * kLeaseUnit;

struct Record {
  enum class Kind : std::uint8_t {
    kPlay,     ///< The payload is the match's. If it is empty, the record only renews the lease.
    kSeats,    ///< The payload is the new seats.
    kHandoff,  ///< Its authority never published again, so a successor may keep the window.
    kClosed,   ///< The result is saved, and the seats may go.
  };

  Epoch epoch;
  Kind kind = Kind::kPlay;
  /// Whoever accepts this record votes for nobody else for so long. A multiple of kLeaseUnit.
  Duration lease{};
  ByteView payload;

  void fields(auto& io) {
    auto packed = static_cast<std::uint8_t>(lease / kLeaseUnit << 2 | static_cast<int>(kind));
    io(epoch, packed, Rest{payload});
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      kind = static_cast<Kind>(packed & 3);
      lease = (packed >> 2) * kLeaseUnit;
    }
  }
};

}  // namespace tw
