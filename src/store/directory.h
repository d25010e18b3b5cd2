#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

namespace tw {

/// A directory, open so that it can be locked and synced.
class Directory {
 public:
  explicit Directory(const std::filesystem::path& path)
      : descriptor_(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {}
  /// Only to be found by its descriptor, which it has even if there is no such directory.
  enum Place : std::uint8_t { kAsPlace };
  Directory(const std::filesystem::path& path, Place /*unused*/)
      : descriptor_(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)) {
    if (descriptor_ < 0) descriptor_ = ::open("/dev/null", O_PATH | O_CLOEXEC);
  }
  ~Directory() {
    if (descriptor_ >= 0) ::close(descriptor_);
  }
  Directory(const Directory&) = delete;
  Directory& operator=(const Directory&) = delete;

  [[nodiscard]] int descriptor() const { return descriptor_; }
  [[nodiscard]] bool is_gone() const {
    struct stat status {};
    if (::fstat(descriptor_, &status) != 0) return errno == ESTALE || errno == ENOENT;
    return !S_ISDIR(status.st_mode) || status.st_nlink == 0;
  }
  /// It keeps its descriptor, and gets no share in the other's lock.
  [[nodiscard]] bool move_to(const Directory& other) const {
    const int place = ::openat(other.descriptor_, ".", O_PATH | O_CLOEXEC);
    if (place < 0) return false;
    const bool moved = ::dup3(place, descriptor_, O_CLOEXEC) >= 0;
    ::close(place);
    return moved;
  }
  [[nodiscard]] bool lock() const { return ::flock(descriptor_, LOCK_EX | LOCK_NB) == 0; }
  [[nodiscard]] bool is_at(const std::filesystem::path& path) const {
    struct stat ours {};
    struct stat theirs {};
    return ::fstat(descriptor_, &ours) == 0 && ::stat(path.c_str(), &theirs) == 0 &&
           ours.st_dev == theirs.st_dev && ours.st_ino == theirs.st_ino;
  }
  /// Some file systems have no such call, and need none.
  // NOLINTNEXTLINE(modernize-use-nodiscard): most callers have no remedy.
  bool sync() const { return ::fsync(descriptor_) == 0 || errno == EINVAL; }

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
