#include "api/heap.h"

#ifdef TW_JEMALLOC
#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#include "base/check.h"
#endif

namespace tw::api {

#ifdef TW_JEMALLOC
namespace {

constexpr ssize_t kKeptMs = 5000;

unsigned arena() {
  static const unsigned kArena = [] {
    unsigned made = 0;
    std::size_t size = sizeof made;
    TW_CHECK(mallctl("arenas.create", &made, &size, nullptr, 0) == 0);
    ssize_t kept_ms = kKeptMs;
    const std::string setting = fmt::format("arena.{}.dirty_decay_ms", made);
    TW_CHECK(mallctl(setting.c_str(), nullptr, nullptr, &kept_ms, sizeof kept_ms) == 0);
    return made;
  }();
  return kArena;
}

}  // namespace
#endif

ReturningHeap::ReturningHeap() {
#ifdef TW_JEMALLOC
  unsigned chosen = arena();
  TW_CHECK(mallctl("thread.arena", nullptr, nullptr, &chosen, sizeof chosen) == 0);
#endif
}

void ReturningHeap::give_back(Instant now) {
  if (now < next_) return;
  next_ = now + 1s;
#ifdef TW_JEMALLOC
  // Left alone, jemalloc does this only while the thread allocates.
  mallctl(fmt::format("arena.{}.decay", arena()).c_str(), nullptr, nullptr, nullptr, 0);
#endif
}

}  // namespace tw::api
