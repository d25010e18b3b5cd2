// Finds a thread of the relay's that has stopped taking turns.
#pragma once

namespace tw::net {

/// A thread is followed from its first call until it ends.
void note_progress();

/// Whether any has made none for 5 s. Time in which the whole process was stopped does not count.
[[nodiscard]] bool is_any_thread_stuck();

}  // namespace tw::net
