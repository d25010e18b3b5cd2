// Reads rows straight from a database's pages, so that damage to one page costs no other's rows. The layout
// is SQLite's documented file format. Nothing here vouches for a row: its own checksum must.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace tw {

/// A row of some table. A column that it lacks, or that is of the other type, is 0 or empty.
struct LooseRow {
  struct Column {
    std::int64_t integer = 0;
    Bytes blob;
  };

  [[nodiscard]] std::int64_t integer(std::size_t at) const {
    return at < columns.size() ? columns[at].integer : 0;
  }
  [[nodiscard]] ByteView blob(std::size_t at) const {
    return at < columns.size() ? ByteView(columns[at].blob) : ByteView();
  }

  std::int64_t rowid = 0;
  std::vector<Column> columns;
  std::vector<std::uint32_t> overflow;  ///< The further pages that it takes.
};

/// The database must not be open: closing a file drops all of this process's locks on it.
class WreckPages {
 public:
  struct Page {
    bool is_of_a_tree = false;  ///< So no other page's row goes on in it.
    bool unreadable = false;    ///< The disk would not give all of it, or of its rows.
    std::vector<LooseRow> rows;
  };

  /// Throws std::filesystem::filesystem_error if it cannot open the file, or its log.
  explicit WreckPages(const std::filesystem::path& file);

  /// Pages are numbered from 1. After the database's own come the versions that a damaged log supersedes.
  [[nodiscard]] std::uint32_t count() const {
    return count_ + static_cast<std::uint32_t>(superseded_.size());
  }
  [[nodiscard]] std::uint64_t bytes() const { return count_ * page_bytes_; }
  /// Then what is read may be an older version of its page, and some pages may be missing.
  [[nodiscard]] bool is_log_unreadable() const { return log_unreadable_; }
  /// A frame is bad though a later transaction follows its own, so it is no torn end. SQLite would take it
  /// for one, and drop all that follows.
  [[nodiscard]] bool is_log_broken() const { return commits_since_damage_ > 1 && !log_unreadable_; }
  [[nodiscard]] bool can_read(std::uint32_t number) const { return bytes_of(number).has_value(); }
  [[nodiscard]] Page read(std::uint32_t number) const;
  /// Gives the page's room back to the disk, if its file system can. It then reads as zeros.
  void discard(std::uint32_t number) const;

 private:
  class File {
   public:
    explicit File(const std::filesystem::path& path);
    File(const File&) = delete;
    File& operator=(const File&) = delete;
    ~File();

    /// Zeros past the end. Nothing if the disk fails.
    [[nodiscard]] std::optional<Bytes> read(std::uint64_t offset, std::size_t size) const;
    void discard(std::uint64_t offset, std::size_t size) const;

    const std::uint64_t bytes;

   private:
    int descriptor_;
  };

  struct Place {
    bool in_log = false;
    std::uint64_t offset = 0;
  };

  [[nodiscard]] Bytes salts_of_first_sound_frame() const;
  void index_log();
  [[nodiscard]] Place place_of(std::uint32_t number) const;
  [[nodiscard]] std::optional<Bytes> bytes_of(std::uint32_t number) const;
  void read_cell(ByteView cell, Page& page) const;

  File file_;
  std::optional<File> log_;
  std::size_t page_bytes_;
  std::uint32_t count_ = 0;
  std::map<std::uint32_t, std::uint64_t> logged_at_;  ///< Where the log has a page's last committed version.
  /// What transactions replace, from the first with a bad frame on. They may be torn, so both versions are
  /// read.
  std::vector<Place> superseded_;
  int commits_since_damage_ = 0;
  bool log_unreadable_ = false;
};

}  // namespace tw
