// A new run in a folder replaces the last, but never the record of a failure.
#pragma once

#include <filesystem>

namespace tw::lab {

/// The file that lies in a trial's folder from its start until its report is written.
inline constexpr const char* kUnfinishedMark = "unfinished";

/// If the trial in `dir` did not finish, or did not hold, moves its files to the first free DIR/failed/N.
void set_aside_failed_run(const std::filesystem::path& dir);

}  // namespace tw::lab
