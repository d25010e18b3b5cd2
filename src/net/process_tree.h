// What a relay's child processes use, since its games run in those.
#pragma once

#include <sys/types.h>

#include <vector>

#include "base/time.h"

namespace tw::net {

/// Its children, theirs, and so on.
[[nodiscard]] std::vector<pid_t> descendants_of(pid_t process);
/// Also of those that have ended, unless they outlived their parent.
[[nodiscard]] Duration cpu_time_of_descendants(pid_t process);
/// Resident bytes. A page that several processes share is divided among them.
[[nodiscard]] std::uint64_t memory_of_descendants(pid_t process);
/// Bytes that it has written, and shares with no other.
[[nodiscard]] std::uint64_t private_memory_of(pid_t process);
/// Resident bytes that are no file's, with those that it has inherited. It is quick to read.
[[nodiscard]] std::uint64_t anonymous_memory_of(pid_t process);
/// The most bytes that it has had resident. getrusage and wait4 would count its parent's, from before the
/// exec.
[[nodiscard]] std::uint64_t peak_memory_of(pid_t process);

}  // namespace tw::net
