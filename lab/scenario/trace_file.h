#pragma once

#include <filesystem>

#include "lab/shaping/link.h"

namespace tw::lab {

/// Reads the columns `time_ms` and `rtt_ms`. An empty round trip is a lost packet. Throws ConfigError.
Trace read_trace(const std::filesystem::path& path);

}  // namespace tw::lab
