#include "relay/usable_processes.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>

#include "game_host/child_process.h"
#include "relay/control_groups.h"

namespace tw {

std::uint64_t usable_processes(const std::filesystem::path& root) {
  rlimit files{};
  rlimit processes{};
  net::checked(getrlimit(RLIMIT_NOFILE, &files), "cannot read the limit on open files");
  net::checked(getrlimit(RLIMIT_NPROC, &processes), "cannot read the limit on processes");
  std::uint64_t most = std::min(files.rlim_cur / ChildProcess::kDescriptors, processes.rlim_cur);
  const auto keep_within = [&](const std::filesystem::path& file) {
    if (std::uint64_t limit = 0; std::ifstream(file) >> limit) most = std::min(most, limit);  // Or "max".
  };
  keep_within(root / "proc/sys/kernel/pid_max");
  for (const char* const controller : {"", "pids"}) {
    for (const std::filesystem::path& group : control_groups(root, controller))
      keep_within(group / "pids.max");
  }
  return most / 2;
}

void make_room_for_children(std::uint64_t count) {
  constexpr std::uint64_t kDescriptorsMax = (1 << 16) - 1;  // Half a megabyte of the kernel's.
  const auto highest = static_cast<int>(std::min(count * ChildProcess::kDescriptors, kDescriptorsMax));
  const net::Descriptor any(open("/", O_PATH | O_CLOEXEC));
  // If this fails, the table only grows later.
  const net::Descriptor last(fcntl(any.get(), F_DUPFD_CLOEXEC, highest));
}

}  // namespace tw
