// A shard holds far more matches than its cache does, so each is cold when its turn comes. Asking for
// all its memory at once overlaps misses that would otherwise come one after another.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

namespace tw {

inline constexpr std::size_t kCacheLineBytes = 64;

/// Any address will do, even one that is no longer mapped.
inline void prefetch_line(std::uintptr_t address) {
#ifdef __x86_64__
  // GCC takes a function that only calls the builtin to have no effect, and drops the calls to it.
  asm volatile("prefetcht0 (%0)" : : "r"(address));
#else
  __builtin_prefetch(reinterpret_cast<const void*>(address));
#endif
}

inline void prefetch_bytes(const void* start, std::size_t count) {
  const auto first = reinterpret_cast<std::uintptr_t>(start);
  for (std::size_t at = 0; at < count; at += kCacheLineBytes) prefetch_line(first + at);
  if (count > 0) prefetch_line(first + count - 1);
}

/// Some neighbouring fields of one object.
inline void prefetch_between(const void* first, const void* end) {
  prefetch_bytes(first,
                 static_cast<std::size_t>(static_cast<const char*>(end) - static_cast<const char*>(first)));
}

void prefetch_object(const auto& object) {
  prefetch_bytes(&object, sizeof object);
}

/// A vector's last element, and where the next few will go.
void prefetch_end(const auto& vector) {
  if (vector.empty()) return;
  const std::size_t room = (vector.capacity() - vector.size() + 1) * sizeof vector.back();
  prefetch_bytes(&vector.back(), std::min(room, 2 * kCacheLineBytes));
}

void prefetch_elements(const auto& range) {
  const std::span bytes = std::as_bytes(std::span(range));
  prefetch_bytes(bytes.data(), bytes.size());
}

}  // namespace tw
