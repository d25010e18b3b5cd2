#include "store/sqlite.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <utility>

#include "store/data_folder.h"

namespace tw::sqlite {
namespace {

/// For an operator's own reader, such as a backup.
constexpr int kBusyTimeoutMs = 1000;
/// By SQLite's file format.
constexpr int kIndexRegionBytes = 32768;

/// Faults them in for writing, but with an error in place of SIGBUS. Linux before 5.14 cannot tell.
bool can_write_pages(void* pages, std::size_t bytes) {
  return ::madvise(pages, bytes, MADV_POPULATE_WRITE) == 0 || errno != EFAULT;
}

/// Btrfs finds room for one page by writing out the others, each of which then needs room again.
bool would_take_pages_back(int descriptor) {
  constexpr std::uint64_t kRoomBytesMin = 1U << 20;
  struct statfs disk {};
  return ::fstatfs(descriptor, &disk) == 0 && disk.f_type == BTRFS_SUPER_MAGIC &&
         disk.f_bavail * static_cast<std::uint64_t>(disk.f_bsize) < kRoomBytesMin;
}

/// SQLite claims room for its index by writing a byte in every 4 kB, which does not claim smaller blocks.
void* map_with_room(void* address, std::size_t bytes, int protection, int flags, int descriptor,
                    off_t offset) {
  void* const pages = ::mmap(address, bytes, protection, flags, descriptor, offset);
  if (pages == MAP_FAILED || (protection & PROT_WRITE) == 0) return pages;
  if (!would_take_pages_back(descriptor) && can_write_pages(pages, bytes)) return pages;
  ::munmap(pages, bytes);
  errno = ENOSPC;
  return MAP_FAILED;
}

decltype(sqlite3_vfs::xFullPathname) resolve_links = nullptr;

/// SQLite opens a file and its log by the path that is left when all links are resolved, which may lead
/// elsewhere by then, or already does if the folder is mounted over. A file that is itself a link has its log
/// beside its target, so that one must be resolved.
int keep_way_through_folder(sqlite3_vfs* files, const char* path, int size, char* full) {
  std::error_code absent;
  if (!std::string_view(path).starts_with(kOpenFiles) || std::filesystem::is_symlink(path, absent))
    return resolve_links(files, path, size, full);
  sqlite3_snprintf(size, full, "%s", path);
  return SQLITE_OK;
}

int adapt_file_system() {
  sqlite3_vfs* const files = sqlite3_vfs_find(nullptr);
  resolve_links = std::exchange(files->xFullPathname, &keep_way_through_folder);
  return files->xSetSystemCall(files, "mmap", reinterpret_cast<sqlite3_syscall_ptr>(&map_with_room));
}

/// Into the file, as the connection closes. It is true of a file that has no log.
bool moves_whole_log(sqlite3* handle) {
  if (sqlite3_get_autocommit(handle) == 0) sqlite3_exec(handle, "ROLLBACK", nullptr, nullptr, nullptr);
  int frames = 0;
  int moved = 0;
  return sqlite3_wal_checkpoint_v2(handle, "main", SQLITE_CHECKPOINT_PASSIVE, &frames, &moved) == SQLITE_OK &&
         moved == frames;
}

/// Whether a system call has failed on the file or its log. It stays so until the database is closed.
bool has_disk_failed(sqlite3* handle) {
  int of_file = 0;
  int of_log = 0;
  sqlite3_file* log = nullptr;
  sqlite3_file_control(handle, "main", SQLITE_FCNTL_LAST_ERRNO, &of_file);
  sqlite3_file_control(handle, "main", SQLITE_FCNTL_JOURNAL_POINTER, static_cast<void*>(&log));
  if (log != nullptr && log->pMethods != nullptr)
    log->pMethods->xFileControl(log, SQLITE_FCNTL_LAST_ERRNO, &of_log);
  return of_file != 0 || of_log != 0;
}

/// SQLite reports a read's EIO as SQLITE_CORRUPT, and leaves it out of sqlite3_system_errno().
Error error_of(sqlite3* handle, int code, const std::string& message) {
  const Error error(code, message);
  if (error.is_corruption() && has_disk_failed(handle)) return {SQLITE_IOERR_READ, "the disk failed a read"};
  return {code == SQLITE_IOERR ? sqlite3_extended_errcode(handle) : code, message};
}

void check(sqlite3* handle, int code) {
  if (code != SQLITE_OK) throw error_of(handle, code, sqlite3_errmsg(handle));
}

/// Our statements are fixed, so one that does not compile has met a header or a schema that has rotted.
void check_compiled(sqlite3* handle, int code) {
  check(handle, code == SQLITE_ERROR ? SQLITE_CORRUPT : code);
}

/// Reads the whole file. False too if it cannot.
bool fails_integrity_check(sqlite3* handle) {
  const auto abort_unless_ok = [](void* /*context*/, int /*columns*/, char** row, char** /*names*/) {
    return std::string_view(row[0]) == "ok" ? 0 : 1;
  };
  const int code = sqlite3_exec(handle, "PRAGMA integrity_check(1)", abort_unless_ok, nullptr, nullptr);
  return code == SQLITE_ABORT || code == SQLITE_CORRUPT;
}

/// SQLite would let everyone read a new file, and gives the log whatever mode the file has. Neither step
/// opens the file: closing it again would drop this process's locks on it. If one fails, opening says why.
void make_private(const std::string& file) {
  if (file == ":memory:") return;
  ::mknod(file.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0);
  for (const char* const suffix : {"", "-wal", "-shm"}) {
    std::error_code absent;
    std::filesystem::permissions(file + suffix, std::filesystem::perms::others_all,
                                 std::filesystem::perm_options::remove, absent);
  }
}

}  // namespace

bool Rows::next() {
  const int code = sqlite3_step(statement_.get());
  if (code == SQLITE_ROW || code == SQLITE_DONE) return code == SQLITE_ROW;
  sqlite3* const handle = sqlite3_db_handle(statement_.get());
  const std::string message = sqlite3_errmsg(handle);
  // An index that has lost step with its table shows as a broken constraint.
  throw error_of(handle, code == SQLITE_CONSTRAINT && fails_integrity_check(handle) ? SQLITE_CORRUPT : code,
                 message);
}

ByteView Rows::blob(int column) const {
  const auto* const data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_.get(), column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

void Rows::bind(int index, std::int64_t value) {
  check(sqlite3_db_handle(statement_.get()), sqlite3_bind_int64(statement_.get(), index, value));
}

void Rows::bind(int index, ByteView value) {
  // A null pointer would bind NULL.
  const void* const data = value.empty() ? static_cast<const void*>("") : value.data();
  check(sqlite3_db_handle(statement_.get()),
        sqlite3_bind_blob64(statement_.get(), index, data, value.size(), SQLITE_TRANSIENT));
}

Database::Database(const std::filesystem::path& file, int open_flags) {
  [[maybe_unused]] static const int once = adapt_file_system();
  if ((open_flags & SQLITE_OPEN_CREATE) != 0) make_private(file);
  sqlite3* handle = nullptr;
  const int code = sqlite3_open_v2(file.c_str(), &handle, open_flags | SQLITE_OPEN_NOMUTEX, nullptr);
  handle_.reset(handle);
  check(handle, code);
  check(handle, sqlite3_busy_timeout(handle, kBusyTimeoutMs));
}

Database::~Database() {
  // SQLite would leave a moved file's log behind, to be replayed into whatever file has taken its place.
  if (has_moved() || has_lost_log())
    sqlite3_wal_checkpoint_v2(handle_.get(), nullptr, SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr);
  // Its own checkpoint at closing takes a lock that fails for a reader, and then drops the log all the same.
  int leaves_log = 0;
  sqlite3_db_config(handle_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, -1, &leaves_log);
  if (leaves_log == 0 && !moves_whole_log(handle_.get()))
    sqlite3_db_config(handle_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
}

sqlite3_stmt* Database::prepare(std::string_view sql) {
  auto& statement = statements_[sql];
  if (!statement) {
    sqlite3_stmt* prepared = nullptr;
    check_compiled(handle_.get(), sqlite3_prepare_v3(handle_.get(), sql.data(), static_cast<int>(sql.size()),
                                                     SQLITE_PREPARE_PERSISTENT, &prepared, nullptr));
    statement.reset(prepared);
  }
  return statement.get();
}

void Database::run_script(const std::string& sql) {
  check_compiled(handle_.get(), sqlite3_exec(handle_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

std::int64_t Database::integer(std::string_view sql) {
  Rows rows = query(sql);
  return rows.next() ? rows.integer(0) : 0;
}

void Database::drop_caches() {
  check(handle_.get(), sqlite3_db_release_memory(handle_.get()));
  const std::string name = sqlite3_db_filename(handle_.get(), "main");
  if (name.empty()) return;  // It is in memory.
  for (const char* const suffix : {"", "-wal"}) {
    auto& file = files_by_suffix_[suffix];
    if (!file) file.reset(std::fopen((name + suffix).c_str(), "re"));
    if (!file || ::posix_fadvise(::fileno(file.get()), 0, 0, POSIX_FADV_DONTNEED) != 0)
      throw Error(SQLITE_CANTOPEN, "it cannot be read back from the disk");
  }
}

void Database::keep_index_in_memory() {
  leave_log_at_close();
  run("PRAGMA locking_mode = EXCLUSIVE");
}

void Database::leave_log_at_close() {
  check(handle_.get(), sqlite3_db_config(handle_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr));
}

bool Database::can_write_index() {
  sqlite3_file* file = nullptr;
  check(handle_.get(),
        sqlite3_file_control(handle_.get(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file)));
  for (int region = 0;; ++region) {
    volatile void* pages = nullptr;
    if (file->pMethods->xShmMap(file, region, kIndexRegionBytes, 0, &pages) != SQLITE_OK) return false;
    if (pages == nullptr) return true;
    if (!can_write_pages(const_cast<void*>(pages), kIndexRegionBytes)) return false;
  }
}

void Database::keep_log_files() {
  int keep = 1;
  sqlite3_file_control(handle_.get(), "main", SQLITE_FCNTL_PERSIST_WAL, &keep);
}

bool Database::has_moved() const {
  int moved = 0;
  sqlite3_file_control(handle_.get(), "main", SQLITE_FCNTL_HAS_MOVED, &moved);
  return moved != 0;
}

Database::Inodes Database::inodes_of_log() const {
  const auto inode_of = [file = std::string(sqlite3_db_filename(handle_.get(), "main"))](const char* suffix) {
    struct stat status {};
    return ::stat((file + suffix).c_str(), &status) == 0 ? status.st_ino : 0;
  };
  return {inode_of("-wal"), inode_of("-shm")};
}

bool lacks_room_for_index(const std::filesystem::path& file) {
  try {
    Database(file, SQLITE_OPEN_READONLY).run("PRAGMA user_version");
    return false;
  } catch (const Error& error) {
    return error.lacks_room_for_index();
  }
}

}  // namespace tw::sqlite
