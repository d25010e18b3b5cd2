#include "relay/usable_memory.h"

#include <array>
#include <fstream>
#include <functional>
#include <limits>
#include <string>

#include "relay/control_groups.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kKib = 1024;

/// What one version of control groups calls things.
struct Names {
  const char* controller;
  const char* limit;
  const char* use;
  std::initializer_list<const char*> cached;  ///< The kernel gives these up for anybody.
};
constexpr std::initializer_list<const char*> kCaches{"active_file", "inactive_file", "slab_reclaimable"};
/// The first version does not say how much of the kernel's memory it could give up.
constexpr std::initializer_list<const char*> kOldCaches{"total_active_file", "total_inactive_file"};
/// Past `memory.high` the kernel holds a process up for longer than a match can wait.
constexpr std::array kLimits{
    Names{"", "memory.max", "memory.current", kCaches},
    Names{"", "memory.high", "memory.current", kCaches},
    Names{"memory", "memory.limit_in_bytes", "memory.usage_in_bytes", kOldCaches},
};

/// The number that follows `key` at the start of a line, or that starts the file.
std::optional<std::uint64_t> number_in(const fs::path& path, std::string_view key = "") {
  std::ifstream file(path);
  for (std::string word; !key.empty() && file >> word && word != key;)
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  std::uint64_t number = 0;
  return file >> number ? std::optional(number) : std::nullopt;
}

/// With its descendants', any of which may end meanwhile. A spawner's children are forks, whose figures count
/// its assets again. The exact share, in smaps_rollup, would cost a walk over every child's page tables.
std::uint64_t anonymous_bytes(const fs::path& proc, const std::string& process, std::uint64_t inherited = 0) {
  const std::uint64_t resident = kKib * number_in(proc / process / "status", "RssAnon:").value_or(0);
  const std::uint64_t shared = process == "self" ? 0 : resident;
  std::uint64_t bytes = resident - std::min(resident, inherited);
  std::error_code error;
  for (fs::directory_iterator task(proc / process / "task", error); task != fs::directory_iterator();
       task.increment(error)) {
    std::ifstream children(task->path() / "children");
    for (std::string child; children >> child;) bytes += anonymous_bytes(proc, child, shared);
  }
  return bytes;
}

/// Calls `keep_within` with each limit, and with what all processes under it use.
void for_each_limit(const fs::path& root,
                    const std::function<void(std::uint64_t, std::uint64_t)>& keep_within) {
  const auto total = number_in(root / "proc/meminfo", "MemTotal:");
  const auto available = number_in(root / "proc/meminfo", "MemAvailable:");
  if (total && available) keep_within(kKib * *total, kKib * (*total - std::min(*total, *available)));
  for (const Names& names : kLimits) {
    for (const fs::path& group : control_groups(root, names.controller)) {
      const std::optional<std::uint64_t> limit = number_in(group / names.limit);  // Or "max".
      if (!limit) continue;
      std::uint64_t used = number_in(group / names.use).value_or(0);
      for (const char* const key : names.cached)
        used -= std::min(used, number_in(group / "memory.stat", key).value_or(0));
      keep_within(*limit, used);
    }
  }
}

}  // namespace

std::optional<Memory> usable_memory(const fs::path& root) {
  const std::uint64_t own = anonymous_bytes(root / "proc", "self");
  std::optional<Memory> memory;
  for_each_limit(root, [&](std::uint64_t limit, std::uint64_t used_by_all) {
    const std::uint64_t ours = limit - std::min(limit, used_by_all - std::min(used_by_all, own));
    if (!memory || ours < memory->limit) memory = {ours, own};
  });
  return memory;
}

FreeMemory free_memory(const fs::path& root) {
  FreeMemory memory;
  for_each_limit(root, [&](std::uint64_t limit, std::uint64_t used_by_all) {
    const std::uint64_t left = limit - std::min(limit, used_by_all);
    if (left < memory.left) memory = {limit, left};
  });
  return memory;
}

}  // namespace tw
