// A corrupt database may hold the last copy of something, so NAME.db is kept as NAME-corrupt-N.db: a wreck.
// Every call may throw std::filesystem::filesystem_error.
#pragma once

#include <filesystem>

namespace tw {

/// Past either bound a file's oldest wrecks are deleted, but never its newest.
inline constexpr std::size_t kWrecksMax = 8;
inline constexpr std::uintmax_t kWrecksDiskPercentMax = 10;

/// Makes a wreck of a database that is not open, and of its log. Returns the wreck's path.
std::filesystem::path set_aside(const std::filesystem::path& file);

/// Returns false if the file has no wreck.
bool delete_oldest_wreck(const std::filesystem::path& file);

/// Deletes a database that is not open, and its log.
void delete_database(const std::filesystem::path& file);

}  // namespace tw
