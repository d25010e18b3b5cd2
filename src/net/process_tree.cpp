#include "net/process_tree.h"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "net/clock.h"

namespace tw::net {
namespace {

Duration cpu_time_of_reaped_children(pid_t process) {
  constexpr int kFieldsAfterName = 13;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  for (int field = 0; field < kFieldsAfterName; ++field) fields >> line;
  std::int64_t user = 0;
  std::int64_t system = 0;
  fields >> user >> system;
  return (user + system) * (Duration{1s} / sysconf(_SC_CLK_TCK));
}

std::uint64_t bytes_in(pid_t process, std::string_view file, std::string_view figure) {
  std::ifstream figures(fmt::format("/proc/{}/{}", process, file));
  std::uint64_t kib = 0;
  for (std::string word; figures >> word && word != figure;) continue;
  figures >> kib;
  return kib * 1024;
}

}  // namespace

std::vector<pid_t> descendants_of(pid_t process) {
  std::vector<pid_t> found{process};
  for (std::size_t next = 0; next < found.size(); ++next) {
    std::error_code gone;
    for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", found[next]), gone);
         thread != end(thread); thread.increment(gone)) {
      std::ifstream children(thread->path() / "children");
      for (pid_t child = 0; children >> child;) found.push_back(child);
    }
  }
  return {found.begin() + 1, found.end()};
}

Duration cpu_time_of_descendants(pid_t process) {
  Duration total = cpu_time_of_reaped_children(process);
  for (const pid_t descendant : descendants_of(process)) {
    clockid_t clock{};
    timespec time{};
    if (clock_getcpuclockid(descendant, &clock) == 0 && clock_gettime(clock, &time) == 0)
      total += to_duration(time) + cpu_time_of_reaped_children(descendant);
  }
  return total;
}

std::uint64_t memory_of_descendants(pid_t process) {
  std::uint64_t total = 0;
  for (const pid_t descendant : descendants_of(process))
    total += bytes_in(descendant, "smaps_rollup", "Pss:");
  return total;
}

std::uint64_t private_memory_of(pid_t process) {
  return bytes_in(process, "smaps_rollup", "Private_Dirty:");
}

std::uint64_t anonymous_memory_of(pid_t process) {
  return bytes_in(process, "status", "RssAnon:");
}

std::uint64_t peak_memory_of(pid_t process) {
  return bytes_in(process, "status", "VmHWM:");
}

}  // namespace tw::net
