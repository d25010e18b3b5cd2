#include "game/module_copy.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <filesystem>

#include "base/time.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

/// Long enough to read a profile of a relay that has ended.
constexpr Duration kUnusedCopyLife = 1h;

/// Closes the file if it cannot.
int fill(int file, ByteView content) {
  while (file >= 0 && !content.empty()) {
    const ssize_t written = write(file, content.data(), content.size());
    if (written <= 0) return close(file), -1;
    content = content.subspan(written);
  }
  return file;
}

/// Code is loaded from it, so nobody else may be able to write there.
bool make_private_folder(const fs::path& folder) {
  mkdir(folder.c_str(), S_IRWXU);
  struct stat status {};
  struct statvfs mount {};
  return lstat(folder.c_str(), &status) == 0 && status.st_mode == (S_IFDIR | S_IRWXU) &&
         status.st_uid == geteuid() && statvfs(folder.c_str(), &mount) == 0 &&
         (mount.f_flag & ST_NOEXEC) == 0;
}

/// A process holds a shared lock on each copy that it has loaded.
void remove_unused(const fs::path& folder) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    if (entry.last_write_time(error) > fs::file_time_type::clock::now() - kUnusedCopyLife) continue;
    const int file = open(entry.path().c_str(), O_RDONLY | O_CLOEXEC);
    if (file < 0) continue;
    if (flock(file, LOCK_EX | LOCK_NB) == 0) unlink(entry.path().c_str());
    close(file);
  }
}

std::string path_of(int file) {
  return fmt::format("/proc/self/fd/{}", file);
}

/// The name stands for the content. A file gets it only once it is whole and closed, since another relay may
/// run it at once, and the kernel runs no file that is open for writing.
int open_named(const fs::path& path, ByteView content) {
  if (access(path.c_str(), F_OK) != 0) {
    const int draft =
        fill(open(path.parent_path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, S_IRUSR | S_IXUSR), content);
    if (draft < 0) return -1;
    const int whole = open(path_of(draft).c_str(), O_RDONLY | O_CLOEXEC);
    close(draft);
    if (whole < 0) return -1;
    std::ignore = linkat(AT_FDCWD, path_of(whole).c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW);
    close(whole);
  }
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return -1;
  flock(file, LOCK_SH | LOCK_NB);
  futimens(file, nullptr);
  return file;
}

}  // namespace

int copy_module(ByteView content, const std::string& name) {
  const fs::path folder = fmt::format("/dev/shm/tidewater-games-{}", geteuid());
  if (make_private_folder(folder)) {
    remove_unused(folder);
    if (const int named = open_named(folder / name, content); named >= 0) return named;
  }
  // MFD_EXEC, which vm.memfd_noexec demands, and kernels before 6.3 refuse.
  constexpr unsigned kExecutable = 0x10;
  const int file = memfd_create(name.c_str(), MFD_CLOEXEC | kExecutable);
  return fill(file < 0 && errno == EINVAL ? memfd_create(name.c_str(), MFD_CLOEXEC) : file, content);
}

}  // namespace tw
