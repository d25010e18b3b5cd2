#include "game/fence.h"

#include <sys/mman.h>
#include <sys/random.h>

#include <algorithm>
#include <atomic>
#include <map>

#include "base/check.h"
#include "game/state_memory.h"

namespace tw {
namespace {

constexpr std::size_t kAlignment = 16;
constexpr std::size_t kStateAlignment = 64;
constexpr std::uint8_t kCanary = 0xc5;

constinit thread_local int in_place = 0;
/// By size, if states are kept apart.
constinit std::map<std::size_t, std::vector<void*>>* free_states = nullptr;
constinit bool every_state_is_fenced = false;

constexpr std::size_t round_up(std::size_t size, std::size_t unit) {
  return (size + unit - 1) / unit * unit;
}

void* next_scratch_address(std::size_t span) {
  constexpr std::uintptr_t kBytesPerDirectory = 1 << 30;
  static std::atomic next = round_up(reinterpret_cast<std::uintptr_t>(random_address()), kBytesPerDirectory);
  return reinterpret_cast<void*>(next.fetch_add(span));  // NOLINT(performance-no-int-to-ptr)
}

/// The pages between the fences.
ByteSpan map_fenced(std::size_t size, Fenced::Use use = Fenced::Use::kAny) {
  const std::size_t usable = round_up(size, kPageBytes);
  const std::size_t span = usable + 2 * Fenced::kFenceBytes;
  void* const wanted = use == Fenced::Use::kScratch ? next_scratch_address(span) : random_address();
  void* const memory = mmap(wanted, span, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  const ByteSpan pages{static_cast<std::uint8_t*>(memory) + Fenced::kFenceBytes, usable};
  if (mprotect(pages.data(), pages.size(), PROT_READ | PROT_WRITE) != 0) throw std::bad_alloc();
  return pages;
}

void unmap_fenced(ByteSpan pages) {
  munmap(pages.data() - Fenced::kFenceBytes, pages.size() + 2 * Fenced::kFenceBytes);
}

}  // namespace

void* random_address() {
  // Between a program that is loaded low and one that is loaded anywhere.
  constexpr std::uintptr_t kLowest = std::uintptr_t{1} << 44;
  constexpr std::uintptr_t kSpan = std::uintptr_t{1} << 46;
  std::uintptr_t dice = 0;
  TW_CHECK(getrandom(&dice, sizeof dice, 0) == sizeof dice);
  return reinterpret_cast<void*>(
      round_up(kLowest + dice % kSpan, kPageBytes));  // NOLINT(performance-no-int-to-ptr)
}

void* map_hidden(std::size_t bytes) {
  return map_fenced(bytes).last(round_up(bytes, kStateAlignment)).data();
}

void* map_scratch(std::size_t bytes) {
  return map_fenced(bytes, Fenced::Use::kScratch).last(round_up(bytes, kStateAlignment)).data();
}

void unmap_hidden(void* memory, std::size_t bytes) {
  const std::size_t usable = round_up(bytes, kPageBytes);
  unmap_fenced({static_cast<std::uint8_t*>(memory) + round_up(bytes, kStateAlignment) - usable, usable});
}

void keep_states_apart() {
  free_states = new std::map<std::size_t, std::vector<void*>>;
}

void* allocate_state(std::size_t bytes) {
  const std::size_t room = round_up(bytes + kSpareStateBytes, kStateAlignment);
  if (is_hidden_state(bytes)) {
    const ByteSpan pages = map_fenced(room);
    madvise(pages.data(), pages.size(), MADV_POPULATE_WRITE);  // A fault for each page would slow a takeover.
    return pages.last(room).data();
  }
  if (free_states == nullptr) return ::operator new(room);
  std::vector<void*>& free = (*free_states)[bytes];
  if (free.empty()) {
    constexpr std::size_t kStatesAtOnce = 256;
    auto* const first = static_cast<std::uint8_t*>(map_hidden(kStatesAtOnce * room));
    for (std::size_t index = kStatesAtOnce; index-- > 0;) free.push_back(first + index * room);
  }
  void* const memory = free.back();
  free.pop_back();
  return memory;
}

void free_state(void* memory, std::size_t bytes) {
  if (is_hidden_state(bytes)) return unmap_hidden(memory, bytes + kSpareStateBytes);
  if (free_states == nullptr) return ::operator delete(memory);
  (*free_states)[bytes].push_back(memory);
}

void fence_every_state() {
  every_state_is_fenced = true;
}

bool is_every_state_fenced() {
  return every_state_is_fenced;
}

Fenced::Fenced(std::size_t size, Use use) : pages_(map_fenced(size, use)) {
  resize(size);
}

Fenced::~Fenced() {
  unmap_fenced(pages_);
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
