#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

namespace tw {

/// A directory, open so that it can be locked and synced.
class Directory {
 public:
  explicit Directory(const std::filesystem::path& path)
      : descriptor_(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {}
  ~Directory() {
    if (descriptor_ >= 0) ::close(descriptor_);
  }
  Directory(const Directory&) = delete;
  Directory& operator=(const Directory&) = delete;

  [[nodiscard]] bool lock() const { return ::flock(descriptor_, LOCK_EX | LOCK_NB) == 0; }
  [[nodiscard]] bool is_at(const std::filesystem::path& path) const {
    struct stat ours {};
    struct stat theirs {};
    return ::fstat(descriptor_, &ours) == 0 && ::stat(path.c_str(), &theirs) == 0 &&
           ours.st_dev == theirs.st_dev && ours.st_ino == theirs.st_ino;
  }
  void sync() const { ::fsync(descriptor_); }

 private:
  int descriptor_;
};

/// For its owner alone. It needs no room on the disk, and does nothing if it fails.
inline void create_empty_file(const std::filesystem::path& path) {
  ::mknod(path.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0);
}

/// Makes it, for its owner alone, unless it exists. May throw std::filesystem::filesystem_error.
inline void create_private_directory(const std::filesystem::path& path) {
  if (!std::filesystem::create_directories(path)) return;
  std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  Directory(std::filesystem::absolute(path) / "..").sync();
}

}  // namespace tw
