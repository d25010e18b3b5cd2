// Even deleting rows needs room to write in. So a file of no use holds some, and goes when the disk is full.
#pragma once

#include <filesystem>
#include <functional>

namespace tw {

/// std::filesystem::space(), but for tests. May throw std::filesystem::filesystem_error.
using MeasureDisk = std::function<std::filesystem::space_info(const std::filesystem::path&)>;
std::filesystem::space_info measure_disk(const std::filesystem::path& directory);

class Reserve {
 public:
  explicit Reserve(std::filesystem::path file) : file_(std::move(file)) {}

  /// Makes the file again if there is room to spare. Returns the free bytes beyond the reserve, which are
  /// negative if it has been drawn on.
  std::int64_t replenish(const std::filesystem::space_info& disk);
  /// False if there was none.
  bool release();

 private:
  std::filesystem::path file_;
};

}  // namespace tw
