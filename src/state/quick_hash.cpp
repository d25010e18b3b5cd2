#include "state/quick_hash.h"

#ifdef TW_LINKS_XXHASH
#include <xxh_x86dispatch.h>  // It has XXH3_64bits choose its instructions by the processor.
#elif __has_include(<xxhash.h>)
#define XXH_INLINE_ALL
#include <xxhash.h>
#endif

namespace tw {

std::uint64_t quick_hash([[maybe_unused]] ByteView bytes) {
#ifdef XXH_VERSION_NUMBER
  const std::uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
#ifdef TW_LINKS_XXHASH
  // The library leaves the wide registers in use. Until they are cleared, Intel's processors take about
  // 150 ns for every change between SSE and AVX code (journal/dirty-registers.md).
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
  return hash;
#else
  return 0;
#endif
}

}  // namespace tw
