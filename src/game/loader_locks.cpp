#include "game/loader_locks.h"

#include <dlfcn.h>
#include <link.h>
#include <pthread.h>
#include <unistd.h>

#include <cstddef>
#include <span>

namespace tw {
namespace {

/// The loader's variables. It does not say where among them its locks are, but they are ordinary recursive
/// mutexes, and one that is held has the id of its thread.
std::span<std::byte> variables;

bool is_held_by(const pthread_mutex_t& mutex, pid_t thread) {
  return mutex.__data.__owner == thread && mutex.__data.__kind == PTHREAD_MUTEX_RECURSIVE &&
         mutex.__data.__lock != 0 && mutex.__data.__count != 0;
}

}  // namespace

void find_loader_locks() {
  void* const start = dlsym(RTLD_DEFAULT, "_rtld_global");
  Dl_info place{};
  void* symbol = nullptr;
  if (start != nullptr && dladdr1(start, &place, &symbol, RTLD_DL_SYMENT) != 0 && symbol != nullptr)
    variables = {static_cast<std::byte*>(start), static_cast<const ElfW(Sym)*>(symbol)->st_size};
}

/// The loader takes that lock first, and a further one for as long as its lists are not in order.
void release_loader() {
  const pid_t thread = gettid();
  pthread_mutex_t* held = nullptr;
  for (std::size_t at = 0; at + sizeof(pthread_mutex_t) <= variables.size(); at += alignof(pthread_mutex_t)) {
    auto* const mutex = reinterpret_cast<pthread_mutex_t*>(&variables[at]);
    if (!is_held_by(*mutex, thread)) continue;
    if (held != nullptr) return;
    held = mutex;
  }
  if (held == nullptr) return;
  // Start-up code may itself have been opening a library.
  for (unsigned times = held->__data.__count; times > 0; --times) pthread_mutex_unlock(held);
}

}  // namespace tw
