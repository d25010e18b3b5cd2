// A corrupt database may hold the last copy of something, so NAME.db is kept as NAME-corrupt-N.db: a wreck.
// Every call may throw std::filesystem::filesystem_error.
#pragma once

#include <filesystem>
#include <vector>

namespace tw {

/// Past either bound a file's oldest wrecks are deleted, but never its newest, nor one that
/// has yet to be salvaged.
inline constexpr std::size_t kWrecksMax = 8;
inline constexpr std::uintmax_t kWrecksDiskPercentMax = 10;

/// Makes a wreck of a database that is not open, and of its log. Returns the wreck's path.
std::filesystem::path set_aside(const std::filesystem::path& file);

std::vector<std::filesystem::path> unsalvaged_wrecks(const std::filesystem::path& file);
/// All that was intact in it is durable elsewhere.
void mark_salvaged(const std::filesystem::path& wreck);
/// So is all that could be read of it, and the rest stayed unreadable for long.
void mark_waited_for(const std::filesystem::path& wreck);
bool was_waited_for(const std::filesystem::path& wreck);

/// Of those that have been salvaged. Returns false if the file has none.
bool delete_oldest_wreck(const std::filesystem::path& file);

std::filesystem::path log_of(const std::filesystem::path& file);
std::filesystem::path log_index_of(const std::filesystem::path& file);

/// Renames a database that is not open, and its log.
void move_database(const std::filesystem::path& file, const std::filesystem::path& to);
/// Deletes a database that is not open, and its log.
void delete_database(const std::filesystem::path& file);

}  // namespace tw
