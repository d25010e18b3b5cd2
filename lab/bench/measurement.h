#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>

namespace tw::bench {

/// What the contenders play, as in a scenario.
struct GameChoice {
  std::filesystem::path module;  ///< Empty for Skyline Brawl.
  std::string options;
  std::optional<std::string> setup;
};

/// Mean UDP payloads to and from a player. They start as Tidewater's usual ones.
struct DatagramSizes {
  std::size_t up_bytes = 46;
  std::size_t down_bytes = 115;
};

/// One run of one contender.
struct Measurement {
  double matches_per_core = 0;
  double receive_share = 0;  ///< Of the CPU time, that of the kernel's receiving threads.
  /// Tidewater met its service level, or a baseline delivered 99% of its datagrams each way.
  bool held = false;
  std::string remark;
  double host_steal_pct = 0;
  bool is_void = false;  ///< The host took too much for the figure, or `held`, to mean anything.
};

}  // namespace tw::bench
