#include "game_host/leak_watch.h"

#include <pthread.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <vector>

#include "game/call_timer.h"
#include "game/spawning.h"
#include "net/process_tree.h"

namespace tw {
namespace {

/// Nothing is gained by ending a child that has grown by less.
constexpr std::uint64_t kLeakBytesMin = 8 << 20;
constexpr Duration kLookPeriodMax = 1s;

/// The children of all threads.
struct Watched {
  struct Entry {
    pid_t process = 0;
    std::function<void()> end;
    std::uint64_t first_bytes = 0;
    std::uint64_t old_growth = 0;  ///< As of `aged_at`.
  };

  std::mutex mutex;
  std::condition_variable_any changed;
  std::map<std::uint64_t, Entry> entries;
  std::uint64_t numbered = 0;
  Duration aged_at{};
};

Watched& watched() {
  static auto& all = *new Watched;  // Threads may use it while the process exits.
  return all;
}

/// If several threads do nothing but touch new pages.
Duration time_to_fill(std::uint64_t bytes) {
  constexpr std::uint64_t kBytesPerNs = 8;
  return std::clamp<Duration>(Duration(bytes / kBytesPerNs), 5ms, kLookPeriodMax);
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
  // The relay's own needs come before a leak's.
  const std::uint64_t room =
      memory.left - std::min<std::uint64_t>({memory.left, memory.limit / 16, 128 << 20});
  Watched& all = watched();
  std::unique_lock lock(all.mutex);
  if (room >= all.entries.size() * spawning::kGrowthBytesMax) return;
  const auto entries = all.entries;
  lock.unlock();  // No shard waits while they are weighed.

  struct Growth {
    std::uint64_t number;
    std::uint64_t in_all;
    std::uint64_t lately;
  };
  std::vector<Growth> grown;
  std::uint64_t lately = 0;
  for (const auto& [number, entry] : entries) {
    const std::uint64_t bytes = net::anonymous_memory_of(entry.process);
    if (bytes <= entry.first_bytes + kLeakBytesMin) continue;
    const std::uint64_t in_all = bytes - entry.first_bytes;
    grown.push_back({number, in_all, in_all - std::min(in_all, entry.old_growth)});
    lately += grown.back().lately;
  }
  std::ranges::sort(grown, std::greater{}, &Growth::in_all);

  lock.lock();
  const bool ages = read_clock() >= all.aged_at + kLookPeriodMax;
  if (ages) all.aged_at = read_clock();
  for (const Growth& growth : grown) {
    const auto entry = all.entries.find(growth.number);
    if (entry == all.entries.end()) continue;
    if (ages) entry->second.old_growth = growth.in_all;
    if (growth.in_all <= room && (lately <= room || growth.lately == 0)) continue;
    lately -= growth.lately;
    all.entries.extract(entry).mapped().end();
  }
}

}  // namespace tw
