// The rooftop: a read-only asset, outside the state. It is the same after half a turn, so it is fair.
#pragma once

#include <string_view>

#include "games/skyline_brawl/geometry.h"

namespace brawl {

inline constexpr int kColumns = 48;
inline constexpr int kRows = 32;

/// A tile is one metre. # is a wall, A and B are the teams' spawns, H is health and O is overdrive.
inline constexpr std::array<std::string_view, kRows> kMap{
    "################################################", "#..............................................#",
    "#..............................................#", "#.A.....##..............H.............##.....B.#",
    "#.......##............................##.......#", "#.......##.....####..........###...............#",
    "#..............####..........###...............#", "#..............................................#",
    "#.A..##..................................##..B.#", "#....##.....H..........##................##....#",
    "#....##................##......##........##....#", "#..............................##..............#",
    "#...........###.........O......................#", "#...........###....#........#.......##.........#",
    "#..................#........#.......##...#.....#", "#.A...#..................................#.....#",
    "#.....#..................................#...B.#", "#.....#...##.......#........#..................#",
    "#.........##.......#........#....###...........#", "#......................O.........###...........#",
    "#..............##..............................#", "#....##........##......##................##....#",
    "#....##................##..........H.....##....#", "#.A..##..................................##..B.#",
    "#..............................................#", "#...............###..........####..............#",
    "#...............###..........####.....##.......#", "#.......##............................##.......#",
    "#.A.....##.............H..............##.....B.#", "#..............................................#",
    "#..............................................#", "################################################",
};

/// The middles of the tiles that bear one of the marks.
template <std::size_t kCount>
consteval std::array<Vec, kCount> find_marks(std::string_view marks) {
  std::array<Vec, kCount> found{};
  std::size_t count = 0;
  for (const char mark : marks) {
    for (int row = 0; row < kRows; ++row) {
      for (int column = 0; column < kColumns; ++column) {
        if (kMap[row][column] == mark) found.at(count++) = Vec{2 * column + 1, 2 * row + 1} * (kMetre / 2);
      }
    }
  }
  if (count != kCount) std::abort();
  return found;
}

inline constexpr std::array kSpawns{find_marks<5>("A"), find_marks<5>("B")};

/// The health packs come first.
inline constexpr auto kPickups = find_marks<6>("HO");
inline constexpr std::size_t kHealthPacks = 4;

/// One bit for each tile of a row.
inline constexpr std::array<std::uint64_t, kRows> kWalls = [] {
  std::array<std::uint64_t, kRows> walls{};
  for (int row = 0; row < kRows; ++row) {
    for (int column = 0; column < kColumns; ++column) {
      if (kMap[row][column] == '#') walls[row] |= std::uint64_t{1} << column;
    }
  }
  return walls;
}();

/// Wraps round, so that no point is out of bounds.
constexpr unsigned tile(int coordinate, unsigned count) {
  return static_cast<unsigned>(coordinate) / kMetre % count;
}

/// Whether a square touches a wall. `reach` is half of its side, and under half a metre.
constexpr bool touches_wall(Vec middle, int reach = 0) {
  const std::uint64_t rows = kWalls[tile(middle.y - reach, kRows)] | kWalls[tile(middle.y + reach, kRows)];
  return (((rows >> tile(middle.x - reach, 64)) | (rows >> tile(middle.x + reach, 64))) & 1) != 0;
}

/// How far a ray goes before it meets a wall, to a quarter of a metre, and at most `range`.
constexpr int clear_distance(Vec from, Angle angle, int range) {
  const Vec direction = polar(angle, kUnit);
  for (int distance = 0; distance < range; distance += kMetre / 4) {
    if (touches_wall(from + direction * distance / kUnit)) return distance;
  }
  return range;
}

}  // namespace brawl
