#include "game/fence.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/check.h"

namespace tw {
namespace {

constexpr std::size_t kPageBytes = 4096;
/// On each side. It costs only addresses, and an index that is far out should not clear it.
constexpr std::size_t kFenceBytes = 4 << 20;
constexpr std::size_t kAlignment = 16;
constexpr std::uint8_t kCanary = 0xc5;

constinit thread_local int in_place = 0;

constexpr std::size_t round_up(std::size_t size, std::size_t unit) {
  return (size + unit - 1) / unit * unit;
}

}  // namespace

Fenced::Fenced(std::size_t size) {
  const std::size_t usable = round_up(size, kPageBytes);
  void* const memory = mmap(nullptr, usable + 2 * kFenceBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TW_CHECK(memory != MAP_FAILED);
  mapping_ = {static_cast<std::uint8_t*>(memory), usable + 2 * kFenceBytes};
  pages_ = mapping_.subspan(kFenceBytes, usable);
  TW_CHECK(mprotect(pages_.data(), pages_.size(), PROT_READ | PROT_WRITE) == 0);
  resize(size);
}

Fenced::~Fenced() {
  munmap(mapping_.data(), mapping_.size());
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
