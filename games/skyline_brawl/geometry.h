// Fixed-point geometry. Lengths are in units of 1/256 m; y grows downward; a full turn is 65536.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>
#include <numbers>

namespace brawl {

inline constexpr int kMetre = 256;

using Angle = std::uint16_t;
inline constexpr int kQuarterTurn = 16384;

struct Vec {
  int x = 0;
  int y = 0;

  constexpr bool operator==(const Vec&) const = default;
  constexpr Vec operator+(Vec other) const { return {x + other.x, y + other.y}; }
  constexpr Vec operator-(Vec other) const { return {x - other.x, y - other.y}; }
  constexpr Vec operator*(int factor) const { return {x * factor, y * factor}; }
  constexpr Vec operator/(int divisor) const { return {x / divisor, y / divisor}; }
};

constexpr int dot(Vec a, Vec b) {
  return a.x * b.x + a.y * b.y;
}

constexpr int cross(Vec a, Vec b) {
  return a.x * b.y - a.y * b.x;
}

constexpr bool is_within(Vec offset, int distance) {
  return dot(offset, offset) <= distance * distance;
}

/// A Vec as it is stored.
template <class Part>
struct Packed {
  Part x = 0;
  Part y = 0;

  constexpr Packed& operator=(Vec vec) {
    x = static_cast<Part>(vec.x);
    y = static_cast<Part>(vec.y);
    return *this;
  }
  constexpr Vec operator*() const { return {x, y}; }
};
using Point = Packed<std::int16_t>;
using Velocity = Packed<std::int8_t>;  ///< Units per tick.

inline constexpr int kUnitBits = 14;
inline constexpr int kUnit = 1 << kUnitBits;

/// A turn in 256 steps, scaled by kUnit. Only the compiler does floating point.
inline constexpr std::array<std::int16_t, 257> kSines = [] {
  std::array<std::int16_t, 257> sines{};
  for (int step = 0; step <= 256; ++step) {
    const double x = step * std::numbers::pi / 128;
    double sum = 0;
    double term = x;
    for (int power = 1; power < 40; power += 2) {
      sum += term;
      term *= -x * x / ((power + 1) * (power + 2));
    }
    sines[step] = static_cast<std::int16_t>(sum * kUnit + (sum < 0 ? -0.5 : 0.5));
  }
  return sines;
}();

constexpr int sine(Angle angle) {
  const int below = kSines[angle >> 8];
  return below + (kSines[(angle >> 8) + 1] - below) * (angle & 255) / 256;
}

constexpr Vec polar(Angle angle, int length) {
  const auto scale = [&](int part) { return (part * length + kUnit / 2) >> kUnitBits; };
  return {scale(sine(static_cast<Angle>(angle + kQuarterTurn))), scale(sine(angle))};
}

/// Within a quarter of a degree.
inline Angle angle_of(Vec vec) {
  const int across = std::abs(vec.x);
  const int down = std::abs(vec.y);
  const int slope = std::min(across, down) * 4096 / std::max({across, down, 1});
  // atan(s) is close to s * (pi/4 + 0.273 * (1 - s)) for s from 0 to 1.
  int angle = slope * (8192 + 2847 * (4096 - slope) / 4096) / 4096;
  if (down > across) angle = kQuarterTurn - angle;
  if (vec.x < 0) angle = 2 * kQuarterTurn - angle;
  return static_cast<Angle>(vec.y < 0 ? -angle : angle);
}

/// SplitMix64: any seed will do.
constexpr std::uint32_t draw(std::uint64_t& dice) {
  std::uint64_t mixed = dice += 0x9e3779b97f4a7c15;
  mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
  return static_cast<std::uint32_t>(((mixed ^ (mixed >> 27)) * 0x94d049bb133111eb) >> 32);
}

}  // namespace brawl
