// The copy of a module that is loaded, so that its own file may be replaced at any time.
#pragma once

#include <string>

#include "base/bytes.h"

namespace tw {

/// A descriptor of a file in memory with this content, or -1 with errno set. Wherever the machine lets
/// programs run from /dev/shm, the file is there under `name`, so that profilers can read its symbols.
/// Files there that nobody has used for a while are removed.
[[nodiscard]] int copy_module(ByteView content, const std::string& name);

}  // namespace tw
