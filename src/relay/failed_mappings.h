#pragma once

namespace tw {

/// SQLite maps each log's index, and a file system that has failed, or has no room for a page, answers with
/// SIGBUS. From this call on, that spares the process, and stops the calling thread until the access
/// succeeds. Its disk meanwhile counts as hung. To skip the access would let SQLite write by a wrong index.
void stop_thread_on_failed_mapping();

}  // namespace tw
