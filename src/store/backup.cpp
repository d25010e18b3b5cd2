#include "store/backup.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <fstream>
#include <vector>

#include "store/commit_count.h"
#include "store/directory.h"
#include "store/sqlite.h"
#include "store/wrecks.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail_on(const fs::path& file, std::string_view why) {
  throw std::runtime_error(fmt::format("{}: {}", file.string(), why));
}

void sync_or_fail(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const bool synced = descriptor >= 0 && (::fsync(descriptor) == 0 || errno == EINVAL);
  const std::error_code error(errno, std::generic_category());
  if (descriptor >= 0) ::close(descriptor);
  if (!synced) fail_on(path, error.message());
}

/// Beside `file`, for it to take that name.
fs::path draft_of(std::istream& bytes, const fs::path& file) {
  fs::path draft = file.string() + ".draft";
  fs::remove(draft);
  create_empty_file(draft);
  std::ofstream out(draft, std::ios::binary);
  // Inserting no bytes counts as a failure.
  if (bytes.peek() != std::istream::traits_type::eof()) out << bytes.rdbuf();
  out.close();
  if (!out || bytes.peek() != std::istream::traits_type::eof() || bytes.bad()) {
    const std::error_code error(errno, std::generic_category());
    fs::remove(draft);
    fail_on(file, "cannot be copied: " + error.message());
  }
  sync_or_fail(draft);
  return draft;
}

}  // namespace

void back_up_database(const fs::path& database, const fs::path& copy) {
  create_empty_file(copy);
  try {
    // One read transaction. A connection that may write would delete the log's files as the last to close.
    sqlite::Database(fs::absolute(database), SQLITE_OPEN_READONLY)
        .run("VACUUM INTO CAST(? AS TEXT)", bytes_of(fs::absolute(copy).native()));
  } catch (const sqlite::Error& error) {
    fail_on(database, fmt::format("cannot be copied to {}: {}", copy.string(), error.what()));
  }
  sync_or_fail(copy);
}

std::string checksum_of(const fs::path& file) {
  std::ifstream in(file, std::ios::binary);
  std::vector<char> piece(1 << 20);
  std::uint64_t sum = 0;
  while (in.read(piece.data(), std::ssize(piece)).gcount() > 0)
    sum = XXH3_64bits_withSeed(piece.data(), static_cast<std::size_t>(in.gcount()), sum);
  if (!in.eof() || in.bad()) fail_on(file, "cannot be read");
  return fmt::format("{:016x}", sum);
}

void verify_backup(const fs::path& copy) {
  try {
    sqlite::Database database(fs::absolute(copy), SQLITE_OPEN_READONLY);
    sqlite::Rows rows = database.query("PRAGMA integrity_check(1)");
    if (!rows.next() || text_of(rows.blob(0)) != "ok") sqlite::fail_as_corrupt("it is damaged");
  } catch (const sqlite::Error& error) {
    fail_on(copy, error.what());
  }
}

void restore_database(std::istream& copy, const fs::path& database, const fs::path& aside) {
  const fs::path draft = draft_of(copy, database);
  // The note goes ahead of any file that is here from now on, wherever this stops.
  const std::int64_t commits = std::max(noted_commits(database), commits_in(draft)) + 1;
  note_commits(database, commits);
  if (noted_commits(database) != commits) fail_on(database, "its count of commits cannot be written");
  if (fs::exists(fs::symlink_status(database))) {
    create_private_directory(aside);
    move_database(database, aside / database.filename());
    sync_or_fail(aside);
  }
  // A log that has lost its file must not pass for the copy's.
  for (const fs::path& file : {log_of(database), log_index_of(database)}) move_aside(file, aside);
  fs::rename(draft, database);
  sync_or_fail(database.parent_path());
}

void write_durably(std::istream& bytes, const fs::path& file) {
  fs::rename(draft_of(bytes, file), file);
  sync_or_fail(file.parent_path());
}

void move_aside(const fs::path& file, const fs::path& folder) {
  if (!fs::exists(fs::symlink_status(file))) return;
  create_private_directory(folder);
  fs::rename(file, folder / file.filename());
  sync_or_fail(folder);
  sync_or_fail(file.parent_path());
}

}  // namespace tw
