#pragma once

namespace tw {

/// SQLite maps each log's index, and a file system that has failed answers a mapping with SIGBUS. From this
/// call on, that stops the calling thread for good and spares the process: its disk then counts as hung.
/// The thread cannot go on, since SQLite would write by an index that it could not read.
void stop_thread_on_failed_mapping();

}  // namespace tw
