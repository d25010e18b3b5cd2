#include "tests/store/sync_watch.h"

#include <sys/syscall.h>
#include <unistd.h>

namespace tw {
namespace {

thread_local const std::function<void(int)>* sync_watcher = nullptr;

}  // namespace

SyncWatch::SyncWatch(const std::filesystem::path& file, std::function<void()> synced)
    : on_sync_([file, synced = std::move(synced)](int descriptor) {
        if (std::filesystem::equivalent(file, "/proc/self/fd/" + std::to_string(descriptor))) synced();
      }) {
  sync_watcher = &on_sync_;
}

SyncWatch::~SyncWatch() {
  sync_watcher = nullptr;
}

}  // namespace tw

extern "C" int fdatasync(int fildes) {
  const auto status = static_cast<int>(syscall(SYS_fdatasync, fildes));
  if (status == 0 && tw::sync_watcher != nullptr) (*tw::sync_watcher)(fildes);
  return status;
}
