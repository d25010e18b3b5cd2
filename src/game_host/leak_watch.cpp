#include "game_host/leak_watch.h"

#include <pthread.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>

#include "game/spawning.h"
#include "net/process_tree.h"

namespace tw {
namespace {

/// The children of all threads.
struct Watched {
  struct Entry {
    pid_t process = 0;
    std::function<void()> end;
    std::uint64_t first_bytes = 0;
  };

  std::mutex mutex;
  std::condition_variable_any changed;
  std::map<std::uint64_t, Entry> entries;
  std::uint64_t numbered = 0;
};

Watched& watched() {
  static auto& all = *new Watched;  // Threads may use it while the process exits.
  return all;
}

/// If several threads do nothing but touch new pages.
Duration time_to_fill(std::uint64_t bytes) {
  constexpr std::uint64_t kBytesPerNs = 8;
  return std::clamp<Duration>(Duration(bytes / kBytesPerNs), 5ms, 1s);
}

}  // namespace

LeakWatch::Child::Child(pid_t process, std::function<void()> end) {
  Watched::Entry entry{process, std::move(end), net::anonymous_memory_of(process)};
  Watched& all = watched();
  const std::scoped_lock lock(all.mutex);
  if (all.entries.empty()) all.changed.notify_all();
  all.entries.emplace(number_ = ++all.numbered, std::move(entry));
}

LeakWatch::Child::~Child() {
  const std::scoped_lock lock(watched().mutex);
  watched().entries.erase(number_);
}

LeakWatch::LeakWatch(std::function<FreeMemory()> measure)
    : thread_([measure = std::move(measure)](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "tw-leaks");
        Watched& all = watched();
        std::unique_lock lock(all.mutex);
        while (all.changed.wait(lock, stop, [&] { return !all.entries.empty(); }) && !stop.stop_requested()) {
          lock.unlock();
          const FreeMemory memory = measure();
          look(memory);
          lock.lock();
          all.changed.wait_for(lock, stop, time_to_fill(memory.left), [] { return false; });
        }
      }) {}

void LeakWatch::look(const FreeMemory& memory) {
  // The relay's own needs come before a leak's. But nothing is gained by ending a child that has hardly
  // grown.
  const std::uint64_t kept = std::min<std::uint64_t>({memory.left, memory.limit / 16, 128 << 20});
  std::uint64_t most = std::max<std::uint64_t>(memory.left - kept, 8 << 20);
  if (most >= spawning::kGrowthBytesMax) return;

  Watched& all = watched();
  std::unique_lock lock(all.mutex);
  const auto entries = all.entries;
  lock.unlock();  // No shard waits while they are weighed.
  std::uint64_t largest = 0;
  for (const auto& [number, entry] : entries) {
    const std::uint64_t bytes = net::anonymous_memory_of(entry.process);
    if (bytes <= entry.first_bytes + most) continue;
    most = bytes - entry.first_bytes;
    largest = number;
  }
  lock.lock();
  if (const auto found = all.entries.extract(largest)) found.mapped().end();
}

}  // namespace tw
