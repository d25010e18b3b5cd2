#pragma once

#include <functional>

#include "base/bytes.h"

namespace tw::rehearsal {

/// Does `work` in a child process and returns its answer. Throws Flaw if the child dies first, and
/// std::system_error if there can be none.
Bytes run_apart(const std::function<Bytes()>& work);

/// The same in this program started again, which has its libraries at other addresses than a child would.
/// There serve_afresh() is given the `task`.
Bytes run_afresh(ByteView task);
/// To be called before main(). In a process that run_afresh() started, it does `work` and never returns.
void serve_afresh(int argc, char** argv, Bytes (*work)(ByteView task));

}  // namespace tw::rehearsal
