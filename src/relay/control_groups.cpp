#include "relay/control_groups.h"

#include <fstream>
#include <string>

namespace tw {

std::vector<std::filesystem::path> control_groups(const std::filesystem::path& root,
                                                  std::string_view controller) {
  const std::string mark = std::string(":").append(controller).append(":/");
  std::filesystem::path group;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (const std::size_t at = line.find(mark); at != std::string::npos)
      group = line.substr(at + mark.size());
  }
  std::vector<std::filesystem::path> folders;
  for (;; group = group.parent_path()) {
    folders.push_back(root / "sys/fs/cgroup" / controller / group);
    if (group.empty()) return folders;
  }
}

}  // namespace tw
