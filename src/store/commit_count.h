// A database counts its transactions, and a file such as `results.commits` repeats the count after each. So
// one that has lost its last ones, or that a backup has replaced, is known for what it is.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tw {

/// 0 if the note is missing or damaged.
std::int64_t noted_commits(const std::filesystem::path& database);
/// Once they are durable. The note is synced too, but may fail: it is then behind, which claims nothing.
void note_commits(const std::filesystem::path& database, std::int64_t count);

/// Of a database that is not open. It leaves the file and its log as they are. 0 if the file is missing,
/// corrupt or of an earlier format. May throw sqlite::Error.
std::int64_t commits_in(const std::filesystem::path& database);
/// Whether the database is behind its note, or has come without one, or will not say.
bool may_be_outdated(const std::filesystem::path& database);

}  // namespace tw
