// Which deaths a seating outlives. Every choice of seats, and every release of one, is judged by this.
#pragma once

#include <compare>
#include <cstddef>
#include <span>

namespace tw {

/// The greater is the safer. One relay dies far more often than one site, and that more often than two.
struct Endurance {
  /// 1 if it outlives any one relay, 0 if it needs them all, and less if it has no majority as it is.
  int single_relays = 0;
  /// 0 if it outlives any one site, and one less for each that it needs.
  int single_sites = 0;
  /// How many relays it outlives at once.
  int relays = 0;

  [[nodiscard]] bool has_majority() const { return relays >= 0; }
  auto operator<=>(const Endurance&) const = default;
};

/// For a seating of `size` seats. `living` has the site of each that is taken to be alive.
[[nodiscard]] Endurance endurance_of(std::size_t size, std::span<const std::size_t> living);

/// How many different ones there are.
[[nodiscard]] std::size_t count_distinct(std::span<const std::size_t> sites);

}  // namespace tw
