#include "game/fence.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/check.h"
#include "game/state_memory.h"

namespace tw {
namespace {

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kAlignment = 16;
constexpr std::uint8_t kCanary = 0xc5;

constinit thread_local int in_place = 0;

constexpr std::size_t round_up(std::size_t size, std::size_t unit) {
  return (size + unit - 1) / unit * unit;
}

/// The pages between the fences.
ByteSpan map_fenced(std::size_t size, std::size_t fence_bytes = Fenced::kFenceBytes) {
  const std::size_t usable = round_up(size, kPageBytes);
  void* const memory = mmap(nullptr, usable + 2 * fence_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TW_CHECK(memory != MAP_FAILED);
  const ByteSpan pages{static_cast<std::uint8_t*>(memory) + fence_bytes, usable};
  TW_CHECK(mprotect(pages.data(), pages.size(), PROT_READ | PROT_WRITE) == 0);
  return pages;
}

void unmap_fenced(ByteSpan pages, std::size_t fence_bytes = Fenced::kFenceBytes) {
  munmap(pages.data() - fence_bytes, pages.size() + 2 * fence_bytes);
}

}  // namespace

void* map_large_state(std::size_t bytes) {
  return map_fenced(bytes).last(round_up(bytes, TW_BLOCK_BYTES)).data();
}

void unmap_large_state(void* memory, std::size_t bytes) {
  const std::size_t usable = round_up(bytes, kPageBytes);
  unmap_fenced({static_cast<std::uint8_t*>(memory) + round_up(bytes, TW_BLOCK_BYTES) - usable, usable});
}

Fenced::Fenced(std::size_t size, std::size_t fence_bytes)
    : fence_bytes_(fence_bytes), pages_(map_fenced(size, fence_bytes)) {
  resize(size);
}

Fenced::~Fenced() {
  unmap_fenced(pages_, fence_bytes_);
}

ByteSpan Fenced::resize(std::size_t size) {
  TW_CHECK(size <= pages_.size());
  const ByteSpan aligned = pages_.last(round_up(size, kAlignment));
  slack_ = aligned.subspan(size);
  std::ranges::fill(slack_, kCanary);
  return bytes_ = aligned.first(size);
}

bool Fenced::was_overrun() const {
  return std::ranges::any_of(slack_, [](std::uint8_t byte) { return byte != kCanary; });
}

InPlace::InPlace() {
  ++in_place;
}

InPlace::~InPlace() {
  --in_place;
}

bool InPlace::is_wanted() {
  return in_place > 0;
}

}  // namespace tw
