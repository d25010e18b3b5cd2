#include "net/progress.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>
#include <thread>

#include "net/clock.h"

namespace tw::net {
namespace {

constexpr Duration kStuckAfter = 5s;

struct FollowedThread {
  FollowedThread() {
    const std::scoped_lock lock(mutex);
    all.insert(this);
  }
  FollowedThread(const FollowedThread&) = delete;
  ~FollowedThread() {
    const std::scoped_lock lock(mutex);
    all.erase(this);
  }

  static bool is_any_late() {
    const std::scoped_lock lock(mutex);
    return std::ranges::any_of(
        all, [](const FollowedThread* one) { return one->last_turn.load() < now() - kStuckAfter; });
  }

  static inline std::mutex mutex;
  static inline std::set<const FollowedThread*> all;
  std::atomic<Instant> last_turn = now();
};

}  // namespace

void note_progress() {
  thread_local FollowedThread own;
  own.last_turn.store(now(), std::memory_order_relaxed);
}

bool is_any_thread_stuck() {
  if (!FollowedThread::is_any_late()) return false;
  std::this_thread::sleep_for(kStuckAfter / 50);  // The process may have been woken just now.
  return FollowedThread::is_any_late();
}

}  // namespace tw::net
