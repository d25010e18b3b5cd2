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

/// Blocks take a power of two bytes with their head, so that one which is freed can serve any other of its
/// size.
struct Head {
  enum class State : std::uint32_t { kUsed = 0x7477'6869, kFreed = 0x7477'6865 };

  State state;
  std::uint32_t size;
  Head* next_freed;
};

struct Heap {
  ByteSpan memory;
  std::size_t used = 0;
  std::size_t dirty = 0;  ///< As far as this job has used it.
  std::size_t own = 0;    ///< Beyond here may lie what another match wrote past its blocks.
  std::atomic<std::size_t> blocks = 0;
  std::array<Head*, std::bit_width(kBytes)> freed{};
  bool is_open = false;
  bool hides_blocks = false;
  void (*outgrown)() = nullptr;
};

constinit Heap heap;
constinit thread_local bool serves = false;

void give_up() {
  close();
  heap.outgrown();
}

#ifndef TW_SANITIZED
bool holds(const void* block) {
  return reinterpret_cast<std::uintptr_t>(block) - reinterpret_cast<std::uintptr_t>(heap.memory.data()) <
         heap.memory.size();
}

Head*& freed_of(std::size_t size) {
  return heap.freed[std::bit_width(size + sizeof(Head) - 1)];
}

/// Null if the C library is to serve it.
void* allocate(std::size_t size, std::size_t alignment = sizeof(Head)) {
  if (heap.hides_blocks) return map_hidden((size + alignment - 1) / alignment * alignment);
  if (!serves) return nullptr;
  if (size > kBytes / 2 || alignment > 4096) return give_up(), nullptr;
  Head* head = alignment <= sizeof(Head) ? freed_of(size) : nullptr;
  if (head != nullptr) {
    freed_of(size) = head->next_freed;
  } else {
    const std::size_t unit = std::bit_ceil(std::max(alignment, sizeof(Head)));
    const std::size_t at = (heap.used + sizeof(Head) + unit - 1) / unit * unit - sizeof(Head);
    const std::size_t used = at + std::bit_ceil(size + sizeof(Head));
    if (used >= kBytes) return give_up(), nullptr;
    if (used > heap.own) std::ranges::fill(heap.memory.first(used).subspan(std::exchange(heap.own, used)), 0);
    head = reinterpret_cast<Head*>(&heap.memory[at]);
    heap.used = used;
  }
  *head = {Head::State::kUsed, static_cast<std::uint32_t>(size)};
  ++heap.blocks;
  return head + 1;
}

Head& head_of(void* block) {
  Head& head = static_cast<Head*>(block)[-1];
  if (head.state == Head::State::kFreed) abandon_call("freed memory twice");
  if (head.state != Head::State::kUsed || head.size > kBytes / 2)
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
  heap.outgrown = outgrown;
  heap.is_open = true;
}

void begin_call() {
  serves = heap.is_open;
}

void end_call() {
  if (!std::exchange(serves, false) || heap.used == 0) return;
  if (heap.blocks != 0) return give_up();
  heap.dirty = std::max(heap.dirty, std::exchange(heap.used, 0));
  heap.freed = {};
}

void close() {
  serves = heap.is_open = false;
}

void hide_blocks(bool hidden) {
  heap.hides_blocks = hidden;
}

void wipe() {
  heap.own = std::exchange(heap.dirty, 0);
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
  void* const block = __builtin_mul_overflow(count, size, &bytes) ? nullptr : allocate(bytes);
  return block != nullptr ? std::memset(block, 0, bytes) : __libc_calloc(count, size);
}

void* memalign(std::size_t alignment, std::size_t size) noexcept {
  void* const block = allocate(size, alignment);
  return block != nullptr ? block : __libc_memalign(alignment, size);
}

void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  return memalign(alignment, size);
}

void* valloc(std::size_t size) noexcept {
  return memalign(tw::kPageBytes, size);
}

void* pvalloc(std::size_t size) noexcept {
  const std::size_t in_pages = (size + tw::kPageBytes - 1) / tw::kPageBytes * tw::kPageBytes;
  return memalign(tw::kPageBytes, std::max(size, in_pages));
}

int posix_memalign(void** block, std::size_t alignment, std::size_t size) noexcept {
  if (!std::has_single_bit(alignment) || alignment < sizeof *block) return EINVAL;
  *block = memalign(alignment, size);
  return *block != nullptr ? 0 : ENOMEM;
}

void free(void* block) noexcept {
  if (!holds(block)) return require_known(block), __libc_free(block);
  Head& head = head_of(block);
  head.state = Head::State::kFreed;
  --heap.blocks;
  if (serves) head.next_freed = std::exchange(freed_of(head.size), &head);
}

void* realloc(void* block, std::size_t size) noexcept {
  if (block == nullptr) return malloc(size);
  if (!holds(block)) return require_known(block), __libc_realloc(block, size);
  const std::size_t kept = std::min<std::size_t>(head_of(block).size, size);
  void* const moved = size != 0 ? malloc(size) : nullptr;
  if (moved != nullptr) std::memcpy(moved, block, kept);
  if (moved != nullptr || size == 0) free(block);
  return moved;
}

std::size_t malloc_usable_size(void* block) noexcept {
  if (holds(block)) return head_of(block).size;
  static const auto original =
      reinterpret_cast<std::size_t (*)(void*)>(dlsym(RTLD_NEXT, "malloc_usable_size"));
  return original(block);
}

// By these a call would keep something that cannot be put aside with its match.

void* mmap(void* address, std::size_t bytes, int access, int flags, int file, off_t offset) noexcept {
  if (serves) give_up();
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<void*>(syscall(SYS_mmap, address, bytes, access, flags, file, offset));
}

void* mmap64(void* address, std::size_t bytes, int access, int flags, int file, off_t offset) noexcept {
  return mmap(address, bytes, access, flags, file, offset);
}

int pthread_setspecific(pthread_key_t key, const void* value) noexcept {
  if (serves) give_up();
  static const auto original =
      reinterpret_cast<int (*)(pthread_key_t, const void*)>(dlsym(RTLD_NEXT, "pthread_setspecific"));
  return original(key, value);
}
}
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
#endif
