#include "store/commit_count.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "store/sqlite.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

fs::path note_of(fs::path database) {
  return database.replace_extension("commits");
}

}  // namespace

std::int64_t noted_commits(const fs::path& database) {
  std::int64_t count = 0;
  std::int64_t again = 0;
  std::ifstream(note_of(database)) >> count >> again;
  return count == again ? count : 0;
}

void note_commits(const fs::path& database, std::int64_t count) {
  // In place and of one length, so that it needs no room on a full disk.
  const std::string text = fmt::format("{0:19} {0:19}\n", count);
  const int descriptor = ::open(note_of(database).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return;
  std::ignore = ::write(descriptor, text.data(), text.size());
  ::fdatasync(descriptor);
  ::close(descriptor);
}

std::int64_t commits_in(const fs::path& database) {
  std::error_code unseen;
  if (!fs::exists(database, unseen) && !unseen) return 0;
  try {
    const bool is_alone = sqlite::lacks_room_for_index(database);
    sqlite::Database file(database, is_alone ? SQLITE_OPEN_READWRITE : SQLITE_OPEN_READONLY);
    if (is_alone) file.keep_index_in_memory();
    return file.integer("SELECT commits FROM file");
  } catch (const sqlite::Error& error) {
    if (!error.is_corruption()) throw;
    return 0;
  }
}

bool may_be_outdated(const fs::path& database) {
  const std::int64_t noted = noted_commits(database);
  try {
    const std::int64_t held = commits_in(database);
    return held < noted || (noted == 0 && held > 0);
  } catch (const sqlite::Error&) {
    return true;
  }
}

}  // namespace tw
