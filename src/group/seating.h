// A match's seats, and which of them make a quorum.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.h"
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

/// In one half of a seating.
inline constexpr std::size_t kSeatsMax = 8;

/// The seats that vote. A seating takes effect as soon as it is in a log, committed or not.
///
/// Seats change by way of a joint seating, in which a quorum is a majority of the new seats and one of the
/// former. The seats that stay are both, so neither the one that goes nor the one that comes is needed.
/// A pair takes a third seat in one step, since any two of the three include one of the pair.
struct Seating {
  LogIndex revision;           ///< The record that set it.
  std::vector<SeatId> seats;   ///< In order of succession.
  std::vector<SeatId> former;  ///< Empty unless it is joint.
  /// The last seat to be dropped for its silence. It has no vote, but may only be cut off, so any authority
  /// may seat it again.
  std::optional<SeatId> unheard{};

  [[nodiscard]] bool is_joint() const { return !former.empty(); }
  /// Both seats are in every quorum.
  [[nodiscard]] bool is_pair() const { return seats.size() == 2 && !is_joint(); }
  /// The other seat of its pair. That may still be in the making, from three seats or from `seat` alone.
  /// While a pair swaps one seat, the seat that stays keeps its partner, and is the partner of both.
  /// While a lone seat moves, the two are a pair.
  [[nodiscard]] std::optional<SeatId> partner_of(SeatId seat) const {
    if (moves_its_only_seat() && has(seat)) return seats[0] == seat ? former[0] : seats[0];
    if (seats.size() != 2 || !has(seat)) return std::nullopt;
    const auto other_in = [&](const std::vector<SeatId>& pair) { return pair[pair[0] == seat ? 1 : 0]; };
    if (swaps_one_of_two()) return other_in(is_in(former, seat) ? former : seats);
    if (!is_in(seats, seat)) return std::nullopt;
    const bool shrinks = former.size() == 3 && is_in(former, other_in(seats));
    if (is_joint() && !(is_in(former, seat) && (shrinks || former.size() == 1))) return std::nullopt;
    return other_in(seats);
  }
  /// Every quorum then has both.
  [[nodiscard]] bool moves_its_only_seat() const { return seats.size() == 1 && former.size() == 1; }
  /// Every quorum then has all three.
  [[nodiscard]] bool swaps_one_of_two() const {
    return seats.size() == 2 && former.size() == 2 && is_in(former, seats[0]) != is_in(former, seats[1]);
  }
  [[nodiscard]] bool has(SeatId seat) const { return is_in(seats, seat) || is_in(former, seat); }
  /// The number of seats, for one that is not among the new ones.
  [[nodiscard]] std::size_t rank(SeatId seat) const {
    return static_cast<std::size_t>(std::ranges::find(seats, seat) - seats.begin());
  }
  /// Of both halves, the new seats first.
  [[nodiscard]] std::vector<SeatId> members() const {
    std::vector<SeatId> all = seats;
    std::ranges::copy_if(former, std::back_inserter(all), [&](SeatId seat) { return !is_in(seats, seat); });
    return all;
  }
  /// Whether the seats for which `counts` is true are a quorum.
  [[nodiscard]] bool is_quorum(const auto& counts) const {
    const auto is_majority = [&](const std::vector<SeatId>& half) {
      return 2 * std::ranges::count_if(half, counts) > std::ssize(half);
    };
    return is_majority(seats) && (former.empty() || is_majority(former));
  }

  static bool is_in(const std::vector<SeatId>& list, SeatId seat) {
    return std::ranges::find(list, seat) != list.end();
  }

  void fields(auto& io) {
    io(revision, seats, former, unheard);
    io.require(!seats.empty() && seats.size() <= kSeatsMax && former.size() <= kSeatsMax);
  }
};

}  // namespace tw
