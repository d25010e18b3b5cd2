// A relay's folder, which only one relay may write to. It is held open, so it stays the same folder if it is
// renamed or mounted over, or a link to it changes. Copies share it and its lock, and any thread may use one.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "store/directory.h"

namespace tw {

/// How the paths of all that is in such a folder begin.
inline constexpr std::string_view kOpenFiles = "/proc/self/fd/";

class DataFolder {
 public:
  /// It need not exist yet.
  // NOLINTNEXTLINE(google-explicit-constructor): a path is enough for a folder's only user.
  DataFolder(const std::filesystem::path& given);

  /// Leads to it from this process alone, for as long as a copy lives.
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] const std::filesystem::path& given_path() const { return given_; }
  /// Where the operator finds it now.
  [[nodiscard]] std::filesystem::path place() const;
  /// With place() for each path().
  [[nodiscard]] std::string for_operator(std::string message) const;

  /// It has been deleted, or was never there.
  [[nodiscard]] bool is_gone() const { return held_->is_gone(); }
  /// Before any file is made there. If it is gone, whatever is at the given path takes its place. Returns why
  /// not, if it cannot be locked.
  [[nodiscard]] std::optional<std::string> claim() const;
  /// For a reader, who keeps no other relay out.
  [[nodiscard]] DataFolder without_lock() const;

 private:
  struct Lock {
    std::mutex mutex;
    std::optional<Directory> directory;
  };

  std::filesystem::path given_;
  std::shared_ptr<Directory> held_;
  std::filesystem::path path_;
  std::shared_ptr<Lock> lock_ = std::make_shared<Lock>();
};

}  // namespace tw
