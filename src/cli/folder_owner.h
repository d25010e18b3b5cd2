#pragma once

#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "cli/output.h"

namespace tw::cli {

/// So that what root writes belongs to the relay, and so that root writes nowhere by the relay's links.
inline void become_owner_of(std::filesystem::path folder) {
  struct stat status {};
  while (::stat(folder.c_str(), &status) != 0 && folder.has_relative_path()) folder = folder.parent_path();
  if (::geteuid() != 0 || status.st_uid == 0) return;
  if (::setgroups(0, nullptr) != 0 || ::setgid(status.st_gid) != 0 || ::setuid(status.st_uid) != 0)
    fail_with_errno("cannot become the owner of " + folder.string());
}

}  // namespace tw::cli
