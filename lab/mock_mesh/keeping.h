// What keeping millions of results costs: repair on a mock mesh, and the real store on a real disk.
#pragma once

#include <filesystem>

#include "lab/scenario/geography.h"

namespace tw::lab {

/// About the result of a ten-player match.
inline constexpr std::size_t kResultBytes = 500;

struct Refill {
  Duration took{};
  std::uint64_t bytes = 0;  ///< All control traffic meanwhile.
};

struct RepairFigures {
  Refill intact;
  Refill behind;  ///< By `missed` results.
  Refill empty;
};

/// Restarts one of five European relays, each a home of every result, with three kinds of disk.
RepairFigures measure_repair(std::size_t results, std::size_t missed, Geography geography);

struct StoreFigures {
  double single_puts_per_s = 0;  ///< Each with a sync of its own. All rates are with the file full.
  double grouped_puts_per_s = 0;
  double gets_per_s = 0;
  Duration reopening{};
  std::uint64_t bytes_per_result = 0;
};

/// `directory` must not exist, and is removed afterwards. Throws std::runtime_error.
StoreFigures measure_store(std::size_t results, const std::filesystem::path& directory);

/// Makes a relay's data directory, with results in the order of their arrival over the last day.
void plant_results(std::size_t results, std::size_t bytes, const std::filesystem::path& directory);

}  // namespace tw::lab
