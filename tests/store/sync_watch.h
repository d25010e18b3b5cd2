// Sees this program's calls of fdatasync, so that a test can tell what a power cut would leave.
#pragma once

#include <filesystem>
#include <functional>

namespace tw {

/// While it lives, `synced` is called after each such sync of the file by this thread.
class SyncWatch {
 public:
  SyncWatch(const std::filesystem::path& file, std::function<void()> synced);
  SyncWatch(const SyncWatch&) = delete;
  SyncWatch& operator=(const SyncWatch&) = delete;
  ~SyncWatch();

 private:
  std::function<void(int)> on_sync_;
};

}  // namespace tw
