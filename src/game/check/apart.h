#pragma once

#include <functional>

#include "base/bytes.h"

namespace tw::rehearsal {

/// Does `work` in a child process and returns its answer. Throws Flaw if the child dies first, and
/// std::system_error if there can be none.
Bytes run_apart(const std::function<Bytes()>& work);

}  // namespace tw::rehearsal
