#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "lab/mesh/cpu_use.h"

namespace tw::lab {

/// A process that cannot outlive the thread that started it, even if that is killed.
class Child {
 public:
  /// Its output is appended to `log`. It enters the network namespace `netns_fd`, unless that is -1.
  Child(std::vector<std::string> command, const std::filesystem::path& log, int netns_fd = -1);
  ~Child() { kill(); }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;

  [[nodiscard]] pid_t pid() const { return pid_; }
  void signal(int number) const;
  /// For it and every process that it started. On SIGKILL none of them sees another die.
  void signal_all(int number) const;
  /// Kills them all, and returns once it is gone.
  void kill();
  /// How it ended, in words, if it has.
  const std::optional<std::string>& ending();

  /// With its descendants'.
  [[nodiscard]] CpuUse cpu_use() const;
  /// The most that it has had resident, as of the last call made while it lived.
  double peak_rss_mib();

 private:
  void reap(int options);

  pid_t pid_ = 0;
  std::optional<std::string> ending_;
  Duration final_cpu_time_{};
  mutable Duration descendants_cpu_time_{};  ///< As last read,
  mutable CpuUse shards_;                    ///< like these.
  double peak_rss_mib_ = 0;
};

}  // namespace tw::lab
