#include "store/reserve.h"

#include <fcntl.h>
#include <unistd.h>

namespace tw {
namespace {

namespace fs = std::filesystem;

/// For a checkpoint of a full write-ahead log, and the transaction after it.
constexpr std::uintmax_t kBytesMax = 16U << 20;
constexpr std::uintmax_t kShareOfSmallDisk = 8;

bool allocate(const fs::path& file, std::int64_t bytes) {
  const int descriptor = ::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return false;
  const bool allocated = ::posix_fallocate(descriptor, 0, bytes) == 0;
  ::close(descriptor);
  return allocated;
}

}  // namespace

fs::space_info measure_disk(const fs::path& directory) {
  return fs::space(directory);
}

std::int64_t Reserve::replenish(const fs::space_info& disk) {
  const auto bytes = static_cast<std::int64_t>(std::min(kBytesMax, disk.capacity / kShareOfSmallDisk));
  const auto available = static_cast<std::int64_t>(disk.available);
  // A kill while it is being made leaves it short.
  const std::int64_t lacking =
      bytes - (fs::exists(file_) ? static_cast<std::int64_t>(fs::file_size(file_)) : 0);
  if (lacking <= 0) return available;
  if (available >= bytes + lacking && !allocate(file_, bytes)) release();
  return available - lacking;
}

bool Reserve::release() {
  std::error_code gone_already;
  return fs::remove(file_, gone_already);
}

}  // namespace tw
