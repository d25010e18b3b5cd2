// A relay's folder, which only one relay may write to. Copies share the lock, and any thread may use one.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "store/directory.h"

namespace tw {

class DataFolder {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor): a path is enough for a folder's only user.
  DataFolder(const std::filesystem::path& path) : path_(path) {}

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  /// Before any file is made there. The folder may be another than last time, if that was deleted or mounted
  /// over. Returns why not, if it cannot be locked.
  [[nodiscard]] std::optional<std::string> claim() const;

 private:
  struct Lock {
    std::mutex mutex;
    std::optional<Directory> directory;
  };

  std::filesystem::path path_;
  std::shared_ptr<Lock> lock_ = std::make_shared<Lock>();
};

}  // namespace tw
