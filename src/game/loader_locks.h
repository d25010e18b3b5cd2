// Frees the dynamic loader after a call that was abandoned inside dlopen().
//
// The loader runs a library's start-up code under its lock. A jump out of that code would keep the lock for
// good, and the next reload and the process's exit would wait for it.
#pragma once

namespace tw {

/// Before the first call into a game, since it uses the loader.
void find_loader_locks();

/// Releases the lock under which the loader runs other people's code, if this thread holds it. One that was
/// abandoned while the loader was changing its lists keeps them locked, since nobody could use them.
void release_loader();

}  // namespace tw
