// The names and counters that every layer shares.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <functional>

namespace tw {

/// A position in a sequence. Positions in different sequences do not mix. None wraps: a match ends
/// long before any could.
template <class Tag>
struct Ordinal {
  std::uint32_t value = 0;

  constexpr auto operator<=>(const Ordinal&) const = default;
  constexpr Ordinal operator+(std::int64_t count) const {
    return {static_cast<std::uint32_t>(value + count)};
  }
  /// Stops at zero.
  constexpr Ordinal operator-(std::int64_t count) const { return count > value ? Ordinal{} : *this + -count; }
  constexpr std::int64_t operator-(Ordinal other) const { return std::int64_t{value} - other.value; }
  constexpr Ordinal& operator++() { return *this = *this + 1; }

  void fields(auto& io) { io(value); }
};

using Tick = Ordinal<struct TickTag>;                ///< Tick 0 is the state that `init` builds.
using Epoch = Ordinal<struct EpochTag>;              ///< The fencing token. A match is born in epoch 1.
using InputSeq = Ordinal<struct InputSeqTag>;        ///< Per player, from 0, across its connections.
using CommandNumber = Ordinal<struct CommandTag>;    ///< Likewise.
using LogIndex = Ordinal<struct LogIndexTag>;        ///< The first record is 1.
using FrameNumber = Ordinal<struct FrameNumberTag>;  ///< From 1 in each epoch; 0 is "none".
using EventNumber = Ordinal<struct EventNumberTag>;  ///< Per match, from 0.

/// A player's position in its match's roster.
using PlayerIndex = std::uint8_t;

/// Never 0, and never reused for another relay. A listed relay's is its number in the mesh file. A joined
/// relay draws one at each start, of 53 bits, which any JSON reader keeps exactly.
enum class RelayId : std::uint64_t {};
inline constexpr RelayId kNoRelay{};
/// A joined relay's id is its number, and then so many more bits.
inline constexpr int kJoinedIdLowBits = 37;

constexpr bool is_joined(RelayId id) {
  return id > RelayId{UINT16_MAX};
}

/// The 16 bits that clients see. Two relays may have the same, so nothing but a choice of path rests on it.
constexpr RelayId number_of(RelayId id) {
  return is_joined(id) ? RelayId{static_cast<std::uint64_t>(id) >> kJoinedIdLowBits} : id;
}

constexpr RelayId joined_id(RelayId number, std::uint64_t low_bits) {
  return RelayId{static_cast<std::uint64_t>(number) << kJoinedIdLowBits |
                 low_bits % (std::uint64_t{1} << kJoinedIdLowBits)};
}

/// 128 random bits, minted by the first authority.
struct MatchId {
  std::array<std::uint8_t, 16> bytes{};

  auto operator<=>(const MatchId&) const = default;

  /// That of the cell in which it was born. Every relay serves the match on the thread numbered `lane() %
  /// threads`.
  [[nodiscard]] std::uint8_t lane() const { return bytes.back(); }

  void fields(auto& io) { io(bytes); }
};

}  // namespace tw

template <>
struct std::hash<tw::MatchId> {
  std::size_t operator()(const tw::MatchId& id) const {
    std::size_t word = 0;
    std::memcpy(&word, id.bytes.data(), sizeof word);
    return word;
  }
};
