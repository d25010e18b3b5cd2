// Copies of a data folder's databases. Every call may throw std::runtime_error.
#pragma once

#include <filesystem>
#include <istream>
#include <string>

namespace tw {

/// Makes `copy`, durably, of what the database held at one instant. Its relay may be writing to it, and none
/// of its files is changed.
void back_up_database(const std::filesystem::path& database, const std::filesystem::path& copy);

/// Of every byte. SQLite's own check does not look inside a result.
std::string checksum_of(const std::filesystem::path& file);

/// Reads the whole of such a copy, and throws if it is damaged.
void verify_backup(const std::filesystem::path& copy);

/// Puts a copy in the place of a database that is not open. What was there moves to the folder `aside`.
/// Whoever opens it next knows that it may lack what it had confirmed.
void restore_database(std::istream& copy, const std::filesystem::path& database,
                      const std::filesystem::path& aside);

/// Makes or replaces a file, at once and durably, for its owner alone.
void write_durably(std::istream& bytes, const std::filesystem::path& file);

/// Does nothing if there is no such file. The folder is made if need be.
void move_aside(const std::filesystem::path& file, const std::filesystem::path& folder);

}  // namespace tw
