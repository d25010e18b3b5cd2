// For tests that use the real disk and the real clock.
#pragma once

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <chrono>
#include <csignal>
#include <cstdlib>
#include <exception>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <sstream>
#include <thread>

#include "base/check.h"

namespace tw {

/// A new, empty folder. It stays if the test fails, or is about to by an exception.
class ScratchFolder {
 public:
  ScratchFolder() : path(make()) {}
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    if (::testing::Test::HasFailure() || std::uncaught_exceptions() > 0) {
      std::cerr << "The test's files are in " << path.string() << '\n';
    } else {
      std::filesystem::remove_all(path);
    }
  }

  const std::filesystem::path path;

 private:
  static std::string make() {
    std::string name = ::testing::TempDir() + "tidewater-XXXXXX";
    TW_CHECK(mkdtemp(name.data()) != nullptr);
    return name;
  }
};

/// While it lives, a write past `bytes` in any file fails.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t bytes) {
    getrlimit(RLIMIT_FSIZE, &usual_);
    const rlimit tight{bytes, usual_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &tight);
  }
  FileSizeLimit(const FileSizeLimit&) = delete;
  FileSizeLimit& operator=(const FileSizeLimit&) = delete;
  ~FileSizeLimit() {
    setrlimit(RLIMIT_FSIZE, &usual_);
    static_cast<void>(std::signal(SIGXFSZ, usual_handler_));
  }

 private:
  rlimit usual_{};
  sighandler_t usual_handler_ = std::signal(SIGXFSZ, SIG_IGN);
};

/// Empty if there is no such file.
inline std::string contents(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file, std::ios::binary).rdbuf();
  return text.str();
}

/// The limit only keeps a broken test from hanging.
bool eventually(const auto& holds) {
  using Clock = std::chrono::steady_clock;
  for (const Clock::time_point limit = Clock::now() + std::chrono::minutes{1}; Clock::now() < limit;) {
    if (holds()) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }
  return false;
}

}  // namespace tw
