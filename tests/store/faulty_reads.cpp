#include "tests/store/faulty_reads.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/check.h"

namespace {

ino_t faulty_inode = 0;
std::function<bool(std::int64_t)> read_fails;

}  // namespace

// These take the place of the C library's, for SQLite too.
extern "C" ssize_t read_or_fail(int descriptor, void* data, size_t size, off_t offset) {
  struct stat status {};
  if (faulty_inode != 0 && fstat(descriptor, &status) == 0 && status.st_ino == faulty_inode &&
      read_fails(offset)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, data, size, offset);
}
// NOLINTBEGIN(readability-named-parameter,readability-redundant-declaration)
extern "C" [[gnu::alias("read_or_fail"), gnu::visibility("default")]] ssize_t pread(int, void*, size_t,
                                                                                    off_t);
extern "C" [[gnu::alias("read_or_fail"), gnu::visibility("default")]] ssize_t pread64(int, void*, size_t,
                                                                                      off64_t);
// NOLINTEND(readability-named-parameter,readability-redundant-declaration)

namespace tw {

FaultyReads::FaultyReads(const std::filesystem::path& file, std::function<bool(std::int64_t)> fails) {
  struct stat status {};
  TW_CHECK(stat(file.c_str(), &status) == 0);
  read_fails = std::move(fails);
  faulty_inode = status.st_ino;
}

FaultyReads::~FaultyReads() {
  faulty_inode = 0;
}

}  // namespace tw
