// Makes this program's reads fail, as a disk does when it answers EIO.
#pragma once

#include <filesystem>
#include <functional>

namespace tw {

/// While it lives, a read of the file fails whenever `fails` says so for its offset. A rename does not help.
class FaultyReads {
 public:
  FaultyReads(const std::filesystem::path& file, std::function<bool(std::int64_t offset)> fails);
  FaultyReads(const FaultyReads&) = delete;
  FaultyReads& operator=(const FaultyReads&) = delete;
  ~FaultyReads();
};

}  // namespace tw
