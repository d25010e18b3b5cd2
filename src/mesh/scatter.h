// Hashing for choices that every relay must make alike. Homes and stored digests depend on it, so it
// can never change.
#pragma once

#include <cmath>
#include <cstdint>
#include <string_view>

namespace tw {

/// SplitMix64's output function.
constexpr std::uint64_t scatter(std::uint64_t word) {
  word += 0x9e3779b97f4a7c15;
  word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
  word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
  return word ^ (word >> 31);
}

constexpr std::uint64_t scatter(std::uint64_t first, std::uint64_t second) {
  return scatter(scatter(first) ^ second);
}

constexpr std::uint64_t scatter_text(std::string_view text) {
  std::uint64_t hash = 0;
  for (const char letter : text) hash = scatter(hash, static_cast<unsigned char>(letter));
  return hash;
}

/// A hash as a number in (0, 1).
constexpr double fraction_of(std::uint64_t hash) {
  return (static_cast<double>(hash >> 12) + 0.5) * 0x1p-52;
}

/// A runner's time in a race that each wins in proportion to its weight, and the same one for the same
/// hashes. A small change of the weights changes few winners.
inline double race_time(std::uint64_t hash, double weight) {
  return -std::log(fraction_of(hash)) / weight;
}

}  // namespace tw
