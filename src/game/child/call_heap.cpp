#include "game/child/call_heap.h"

#include <dlfcn.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cerrno>
#include <cstring>
#include <utility>

#include "game/child/sparse_memory.h"
#include "game/fence.h"
#include "game/guard.h"
#include "game/state_memory.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
void* __libc_malloc(std::size_t size);
void* __libc_calloc(std::size_t count, std::size_t size);
void* __libc_realloc(void* block, std::size_t size);
void* __libc_memalign(std::size_t alignment, std::size_t size);
void __libc_free(void* block);
extern char end;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace tw::child::call_heap {
namespace {

/// Zeroing more for each job costs as much as a process for each match.
constexpr std::size_t kBytes = 2 << 20;
/// Larger blocks are seldom written all over, so they lie apart, in sparse memory.
[[maybe_unused]] constexpr std::size_t kSmallBytesMax = 128 << 10;
constexpr std::size_t kBlockBytesMax = SparseMemory::kBytes / 4;

/// Blocks take a power of two bytes with their head, so that one which is freed can serve any other of its
/// size.
struct Head {
  enum class State : std::uint32_t { kUsed = 0x7477'6869, kReached = 0x7477'6872, kFreed = 0x7477'6865 };

  State state;
  std::uint32_t size;
  Head* next;  ///< Of those that are freed, or reached.
};

struct Stretch {
  std::size_t used = 0;
  std::size_t dirty = 0;  ///< As far as this job's earlier calls have used it.

  void reset() { dirty = std::max(dirty, std::exchange(used, 0)); }
};

struct Heap {
  ByteSpan memory;
  Stretch small;
  Stretch large;
  std::atomic<std::size_t> blocks = 0;
  bool is_open = false;
  bool hides_blocks = false;
  std::size_t own = 0;  ///< Beyond here in `memory` may lie what another match wrote past its blocks.
  void (*outgrown)() = nullptr;
  SparseMemory sparse;
  std::array<Head*, std::bit_width(kBlockBytesMax) + 1> freed{};

  void reset() {
    small.reset();
    large.reset();
    freed = {};
  }
};

constinit Heap heap;
constinit thread_local bool serves = false;

void give_up() {
  serves = heap.is_open = false;
  heap.outgrown();
  heap.sparse.open_for_good(heap.large.used);
}

#ifndef TW_SANITIZED
bool is_held(const void* block) {
  return holds(reinterpret_cast<std::uintptr_t>(block));
}

Head*& freed_of(std::size_t size) {
  return heap.freed[std::bit_width(size + sizeof(Head) - 1)];
}

/// Null if the C library is to serve it.
void* allocate(std::size_t size, std::size_t alignment = sizeof(Head)) {
  if (heap.hides_blocks) return map_hidden((size + alignment - 1) / alignment * alignment);
  if (!serves) return nullptr;
  if (size > kBlockBytesMax || alignment > 4096) return give_up(), nullptr;
  Head* head = alignment <= sizeof(Head) ? freed_of(size) : nullptr;
  if (head != nullptr) {
    freed_of(size) = head->next;
  } else {
    const std::size_t unit = std::bit_ceil(std::max(alignment, sizeof(Head)));
    const std::size_t room = std::bit_ceil(size + sizeof(Head));
    const bool is_large = room > kSmallBytesMax;
    Stretch& stretch = is_large ? heap.large : heap.small;
    const std::size_t at = (stretch.used + sizeof(Head) + unit - 1) / unit * unit - sizeof(Head);
    const std::size_t used = at + room;
    if (used >= (is_large ? SparseMemory::kBytes : kBytes)) return give_up(), nullptr;
    if (is_large && stretch.used + stretch.dirty == 0) heap.sparse.zero();
    if (!is_large && used > heap.own)
      std::ranges::fill(heap.memory.first(used).subspan(std::exchange(heap.own, used)), 0);
    head = reinterpret_cast<Head*>((is_large ? heap.sparse.data() : heap.memory.data()) + at);
    stretch.used = used;
  }
  *head = {Head::State::kUsed, static_cast<std::uint32_t>(size)};
  ++heap.blocks;
  return head + 1;
}

void* allocate_zeros(std::size_t size) {
  const std::size_t zeros_from = std::max(heap.large.used, heap.large.dirty);
  auto* const block = static_cast<std::uint8_t*>(allocate(size));
  if (block == nullptr) return nullptr;
  if (!heap.sparse.holds(reinterpret_cast<std::uintptr_t>(block))) return std::memset(block, 0, size);
  const std::size_t at = block - heap.sparse.data();
  if (at < zeros_from) heap.sparse.zero(at, at + size);
  return block;
}

template <class Function>
Function* original(const char* name) noexcept {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

const auto kUsableSize = original<std::size_t(void*)>("malloc_usable_size");
const auto kSetSpecific = original<int(pthread_key_t, const void*)>("pthread_setspecific");
const auto kCreateThread =
    original<int(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*)>("pthread_create");
const auto kAtThreadExit = original<int(void (*)(void*), void*, void*)>("__cxa_thread_atexit_impl");

Head& head_of(void* block) {
  Head& head = static_cast<Head*>(block)[-1];
  if (head.state == Head::State::kFreed) abandon_call("freed memory twice");
  if (head.state != Head::State::kUsed || head.size > kBlockBytesMax)
    abandon_call("freed memory that it had not allocated");
  return head;
}

/// Until a call keeps a block, the only others that the game has are those from its loading.
void require_known(const void* block) {
  if (serves && block != nullptr && (block < &end || block >= sbrk(0)))
    abandon_call("freed memory that it had not allocated");
}
#endif

}  // namespace

void open(void (*outgrown)()) {
  static const Fenced memory(kBytes);
  heap.memory = memory.bytes();
  heap.sparse.reserve();
  heap.outgrown = outgrown;
  heap.is_open = true;
}

void begin_call() {
  serves = heap.is_open;
}

void end_call() {
  if (std::exchange(serves, false) && heap.small.used + heap.large.used != 0 && !has_blocks()) heap.reset();
}

bool admit(std::uintptr_t address) {
  if (!heap.is_open || address - reinterpret_cast<std::uintptr_t>(heap.sparse.data()) >= heap.large.used)
    return false;
  if (!heap.sparse.open(address)) give_up();
  return true;
}

bool holds(std::uintptr_t address) {
  return address - reinterpret_cast<std::uintptr_t>(heap.memory.data()) < heap.memory.size() ||
         heap.sparse.holds(address);
}

bool has_blocks() {
  return heap.blocks != 0;
}

void end_job(std::span<const ByteSpan> thread_locals) {
  if (!heap.is_open || !has_blocks()) return;
  std::size_t unreached = heap.blocks;
  Head first{};
  Head* last = &first;
  const auto follow = [&](const void* memory, std::size_t bytes) {
    for (const std::uintptr_t word :
         std::span(static_cast<const std::uintptr_t*>(memory), bytes / sizeof(void*))) {
      if (unreached == 0) return;
      if (word % sizeof(Head) != 0 || !holds(word - sizeof(Head))) continue;
      Head* const head = reinterpret_cast<Head*>(word) - 1;  // NOLINT(performance-no-int-to-ptr)
      if (head->state != Head::State::kUsed) continue;
      *head = {Head::State::kReached, head->size};
      last = last->next = head;
      --unreached;
    }
  };
  for (const ByteSpan root : thread_locals) follow(root.data(), root.size());
  for (const Head* head = first.next; head != nullptr; head = head->next) follow(head + 1, head->size);
  for (Head* head = first.next; head != nullptr; head = head->next) head->state = Head::State::kUsed;
  if (unreached != 0) give_up();
}

void hide_blocks(bool hidden) {
  heap.hides_blocks = hidden;
}

void wipe() {
  if (has_blocks()) {
    heap.blocks = 0;
    heap.reset();
  }
  heap.large = {};
  heap.own = std::exchange(heap.small.dirty, 0);
  if (heap.is_open) std::memset(heap.memory.data(), 0, heap.own);
}

}  // namespace tw::child::call_heap

#ifndef TW_SANITIZED
using namespace tw::child::call_heap;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {

void* malloc(std::size_t size) noexcept {
  void* const block = allocate(size);
  return block != nullptr ? block : __libc_malloc(size);
}

void* calloc(std::size_t count, std::size_t size) noexcept {
  std::size_t bytes = 0;
  void* const block = __builtin_mul_overflow(count, size, &bytes) ? nullptr : allocate_zeros(bytes);
  return block != nullptr ? block : __libc_calloc(count, size);
}

void* memalign(std::size_t alignment, std::size_t size) noexcept {
  void* const block = allocate(size, alignment);
  return block != nullptr ? block : __libc_memalign(alignment, size);
}

void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  return memalign(alignment, size);
}

int posix_memalign(void** block, std::size_t alignment, std::size_t size) noexcept {
  if (!std::has_single_bit(alignment) || alignment < sizeof *block) return EINVAL;
  *block = memalign(alignment, size);
  return *block != nullptr ? 0 : ENOMEM;
}

void free(void* block) noexcept {
  if (!is_held(block)) return require_known(block), __libc_free(block);
  Head& head = head_of(block);
  head.state = Head::State::kFreed;
  --heap.blocks;
  if (serves) head.next = std::exchange(freed_of(head.size), &head);
}

void* realloc(void* block, std::size_t size) noexcept {
  if (block == nullptr) return malloc(size);
  if (!is_held(block)) return require_known(block), __libc_realloc(block, size);
  const std::size_t kept = std::min<std::size_t>(head_of(block).size, size);
  void* const moved = size != 0 ? malloc(size) : nullptr;
  if (moved != nullptr) std::memcpy(moved, block, kept);
  if (moved != nullptr || size == 0) free(block);
  return moved;
}

std::size_t malloc_usable_size(void* block) noexcept {
  if (is_held(block)) return head_of(block).size;
  return kUsableSize(block);
}

// By these a call would keep memory where no wiping reaches.

void* mmap(void* address, std::size_t bytes, int access, int flags, int file, off_t offset) noexcept {
  if (serves) give_up();
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<void*>(syscall(SYS_mmap, address, bytes, access, flags, file, offset));
}

void* mmap64(void* address, std::size_t bytes, int access, int flags, int file, off_t offset) noexcept {
  return mmap(address, bytes, access, flags, file, offset);
}

int pthread_setspecific(pthread_key_t key, const void* value) noexcept {
  if (serves && is_held(value)) give_up();
  return kSetSpecific(key, value);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*),
                   void* given) noexcept {
  if (serves) give_up();
  return kCreateThread(thread, attributes, start, given);
}

/// The thread that makes the calls never ends.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
int __cxa_thread_atexit_impl(void (*destroy)(void*), void* object, void* library) noexcept {
  return serves ? 0 : kAtThreadExit(destroy, object, library);
}
}
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
#endif
