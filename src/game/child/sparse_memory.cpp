#include "game/child/sparse_memory.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/check.h"
#include "game/fence.h"

namespace tw::child {

void SparseMemory::reserve() {
  void* const memory = mmap(random_address(), kBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TW_CHECK(memory != MAP_FAILED);
  start_ = static_cast<std::uint8_t*>(memory);
}

bool SparseMemory::open(std::uintptr_t address) {
  const std::size_t at = (address - reinterpret_cast<std::uintptr_t>(start_)) / kPartBytes * kPartBytes;
  if (count_ == parts_.size() || mprotect(start_ + at, kPartBytes, PROT_READ | PROT_WRITE) != 0) return false;
  parts_[count_++] = static_cast<std::uint32_t>(at);
  std::ranges::sort(std::span(parts_).first(count_));
  return true;
}

void SparseMemory::open_for_good(std::size_t bytes) const {
  if (bytes > 0) TW_CHECK(mprotect(start_, bytes, PROT_READ | PROT_WRITE) == 0);
}

void SparseMemory::zero(std::size_t from, std::size_t until) const {
  for (std::size_t next = 0; next < count_;) {
    const std::size_t begin = parts_[next];
    std::size_t end = begin;
    for (; next < count_ && parts_[next] == end; ++next) end += kPartBytes;
    std::fill(start_ + std::clamp(begin, from, until), start_ + std::clamp(end, from, until), 0);
  }
}

}  // namespace tw::child
