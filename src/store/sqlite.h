// Owning handles for SQLite. Every failure is thrown as an Error, which the store alone catches.
#pragma once

#include <sqlite3.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string_view>

#include "base/bytes.h"

namespace tw::sqlite {

class Error : public std::runtime_error {
 public:
  Error(int code, const std::string& message) : std::runtime_error(message), code_(code) {}

  /// A primary result code, such as SQLITE_FULL.
  [[nodiscard]] int code() const { return code_ & 0xff; }
  /// The file itself is damaged, so trying again is of no use.
  [[nodiscard]] bool is_corruption() const { return code() == SQLITE_CORRUPT || code() == SQLITE_NOTADB; }
  [[nodiscard]] bool is_failed_write() const { return code() == SQLITE_FULL || code_ == SQLITE_IOERR_WRITE; }
  /// The index of the log, which connections share, could not be emptied, or given its size or its pages.
  [[nodiscard]] bool lacks_room_for_index() const {
    return code_ == SQLITE_IOERR_SHMOPEN || code_ == SQLITE_IOERR_SHMSIZE || code_ == SQLITE_IOERR_SHMMAP;
  }
  /// The disk would not give some of the file, which may well be sound. Close it before trying again.
  [[nodiscard]] bool is_failed_read() const {
    return code_ == SQLITE_IOERR_READ || code_ == SQLITE_IOERR_CORRUPTFS;
  }

 private:
  int code_;
};

/// For damage that SQLite cannot see.
[[noreturn]] inline void fail_as_corrupt(const char* why) {
  throw Error(SQLITE_CORRUPT, why);
}

/// One run of a prepared statement.
class Rows {
 public:
  explicit Rows(sqlite3_stmt* statement) : statement_(statement) {}

  /// Moves to the next row, if there is one.
  bool next();
  [[nodiscard]] std::int64_t integer(int column) const {
    return sqlite3_column_int64(statement_.get(), column);
  }
  /// Good until the next row.
  [[nodiscard]] ByteView blob(int column) const;

 private:
  friend class Database;
  struct Reset {
    void operator()(sqlite3_stmt* statement) const { sqlite3_reset(statement); }
  };

  void bind(int index, std::int64_t value);
  void bind(int index, ByteView value);

  std::unique_ptr<sqlite3_stmt, Reset> statement_;
};

class Database {
 public:
  /// A file that it may create is for its owner alone, and so is the file's log.
  Database(const std::filesystem::path& file, int open_flags);
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database();

  /// `sql` is a literal: it is prepared once, and remembered by its text.
  Rows query(std::string_view sql, const auto&... values) {
    Rows rows(prepare(sql));
    [[maybe_unused]] int index = 0;
    (rows.bind(++index, values), ...);
    return rows;
  }
  void run(std::string_view sql, const auto&... values) {
    for (Rows rows = query(sql, values...); rows.next();) {
    }
  }
  void run_script(const std::string& sql);
  /// The first column of the first row, or 0.
  std::int64_t integer(std::string_view sql);

  [[nodiscard]] std::int64_t last_rowid() const { return sqlite3_last_insert_rowid(handle_.get()); }
  /// Of rows, since it was opened.
  [[nodiscard]] std::int64_t changes() const { return sqlite3_total_changes64(handle_.get()); }
  [[nodiscard]] bool in_transaction() const { return sqlite3_get_autocommit(handle_.get()) == 0; }

  /// Drops the pages that SQLite and the kernel hold in memory, so that the next reads show what the disk
  /// has.
  void drop_caches();

  /// Before the first statement. That keeps every other connection out, until this one is closed.
  /// It implies leave_log_at_close(), since the log may have a tail that a salvage needs.
  void keep_index_in_memory();
  /// Closing touches neither the log nor its index, as in a crash.
  void leave_log_at_close();
  /// A full disk that copies on write takes no change to the shared index, once it has written that out.
  /// The next statement could then raise SIGBUS. Not for an index in memory.
  [[nodiscard]] bool can_write_index();
  /// Closing leaves the log's files, since a full disk may make no new ones. It empties the log only if there
  /// is a `journal_size_limit`.
  void keep_log_files();
  /// The file was deleted or replaced, so what we write to it will never be read.
  [[nodiscard]] bool has_moved() const;
  /// Call it once the log is in use.
  void watch_log() { log_inodes_ = inodes_of_log(); }
  /// The same for the log. Closing the database moves what is in it into the file.
  [[nodiscard]] bool has_lost_log() const { return log_inodes_ && log_inodes_ != inodes_of_log(); }

 private:
  struct Close {
    void operator()(sqlite3* handle) const { sqlite3_close(handle); }
    void operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }
    void operator()(std::FILE* file) const { static_cast<void>(std::fclose(file)); }
  };

  using Inodes = std::array<ino_t, 2>;

  sqlite3_stmt* prepare(std::string_view sql);
  [[nodiscard]] Inodes inodes_of_log() const;

  /// The file and its log, for drop_caches(). They outlive `handle_`, since closing one would drop its locks.
  std::map<std::string_view, std::unique_ptr<std::FILE, Close>> files_by_suffix_;
  std::unique_ptr<sqlite3, Close> handle_;
  std::map<std::string_view, std::unique_ptr<sqlite3_stmt, Close>> statements_;
  std::optional<Inodes> log_inodes_;
};

bool lacks_room_for_index(const std::filesystem::path& file);

}  // namespace tw::sqlite
