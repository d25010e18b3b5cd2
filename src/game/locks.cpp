#include "game/locks.h"

#include <cxxabi.h>
#include <pthread.h>
#include <threads.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "game/guard.h"

namespace tw {
namespace {

constexpr std::size_t kInitialisersMax = 64;

/// The guards of the statics that this thread is initialising, and nulls. Any further ones are not followed.
constinit thread_local std::array<abi::__guard*, kInitialisersMax> initialising{};

void replace(abi::__guard* former, abi::__guard* guard) {
  if (auto* const place = std::ranges::find(initialising, former); place != initialising.end())
    *place = guard;
}

std::uintptr_t number_of(void* instruction) {
  return reinterpret_cast<std::uintptr_t>(instruction);
}

static_assert(thrd_success == 0);

template <auto take, class Lock, class... Limit>
int followed_take(Lock* lock, Limit... limit) {
  const std::uintptr_t from = number_of(__builtin_return_address(0));
  note_locking(from);
  const int error = take(lock, limit...);
  if (error != 0) note_unlocked(from);
  return error;
}

template <auto release, class Lock>
int followed_release(Lock* lock) {
  const int error = release(lock);
  note_unlocked(number_of(__builtin_return_address(0)));
  return error;
}

int begin_initialiser(abi::__guard* guard) {
  const std::uintptr_t from = number_of(__builtin_return_address(0));
  note_locking(from);
  const int is_ours = abi::__cxa_guard_acquire(guard);
  if (is_ours != 0) {
    replace(nullptr, guard);
  } else {
    note_unlocked(from);
  }
  return is_ours;
}

/// The guard is forgotten first, since it may be another thread's as soon as it is let go.
template <auto end>
void end_initialiser(abi::__guard* guard) {
  replace(guard, nullptr);
  end(guard);
  note_unlocked(number_of(__builtin_return_address(0)));
}

/// It may have been finished on another thread, by a fibre that moved.
bool is_initialised(abi::__guard* guard) {
  return std::atomic_ref(*reinterpret_cast<char*>(guard)).load() != 0;
}

}  // namespace

Substitutes followed_locks() {
  const auto plain = [](auto* function) { return reinterpret_cast<void*>(function); };
  using Until = const timespec*;
  return {{"mtx_lock", plain(followed_take<mtx_lock, mtx_t>)},
          {"mtx_trylock", plain(followed_take<mtx_trylock, mtx_t>)},
          {"mtx_timedlock", plain(followed_take<mtx_timedlock, mtx_t, Until>)},
          {"mtx_unlock", plain(followed_release<mtx_unlock, mtx_t>)},
          {"pthread_mutex_timedlock", plain(followed_take<pthread_mutex_timedlock, pthread_mutex_t, Until>)},
          {"pthread_mutex_clocklock",
           plain(followed_take<pthread_mutex_clocklock, pthread_mutex_t, clockid_t, Until>)},
          {"pthread_rwlock_timedrdlock",
           plain(followed_take<pthread_rwlock_timedrdlock, pthread_rwlock_t, Until>)},
          {"pthread_rwlock_timedwrlock",
           plain(followed_take<pthread_rwlock_timedwrlock, pthread_rwlock_t, Until>)},
          {"pthread_rwlock_clockrdlock",
           plain(followed_take<pthread_rwlock_clockrdlock, pthread_rwlock_t, clockid_t, Until>)},
          {"pthread_rwlock_clockwrlock",
           plain(followed_take<pthread_rwlock_clockwrlock, pthread_rwlock_t, clockid_t, Until>)},
          {"pthread_mutex_lock", plain(followed_take<pthread_mutex_lock, pthread_mutex_t>)},
          {"pthread_mutex_trylock", plain(followed_take<pthread_mutex_trylock, pthread_mutex_t>)},
          {"pthread_mutex_unlock", plain(followed_release<pthread_mutex_unlock, pthread_mutex_t>)},
          {"pthread_rwlock_rdlock", plain(followed_take<pthread_rwlock_rdlock, pthread_rwlock_t>)},
          {"pthread_rwlock_tryrdlock", plain(followed_take<pthread_rwlock_tryrdlock, pthread_rwlock_t>)},
          {"pthread_rwlock_wrlock", plain(followed_take<pthread_rwlock_wrlock, pthread_rwlock_t>)},
          {"pthread_rwlock_trywrlock", plain(followed_take<pthread_rwlock_trywrlock, pthread_rwlock_t>)},
          {"pthread_rwlock_unlock", plain(followed_release<pthread_rwlock_unlock, pthread_rwlock_t>)},
          {"__cxa_guard_acquire", plain(begin_initialiser)},
          {"__cxa_guard_release", plain(end_initialiser<abi::__cxa_guard_release>)},
          {"__cxa_guard_abort", plain(end_initialiser<abi::__cxa_guard_abort>)}};
}

void abort_initialisers() {
  for (abi::__guard* const guard : std::exchange(initialising, {})) {
    if (guard != nullptr && !is_initialised(guard)) abi::__cxa_guard_abort(guard);
  }
}

}  // namespace tw
