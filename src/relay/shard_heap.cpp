#include "relay/shard_heap.h"

#include <linux/mempolicy.h>
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/check.h"
#include "mesh/cover.h"
#include "net/clock.h"

#ifdef TW_JEMALLOC
#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

/// A shard walks tens of megabytes every tick, far more than the TLB covers in small pages. Freed memory is
/// kept, because giving it back splits huge pages and faults in a later tick.
[[gnu::visibility("default")]] const char* malloc_conf = "thp:always,dirty_decay_ms:-1";
#endif

namespace tw {
namespace {

constexpr std::size_t kChunkBytes = ShardHeap::kChunkBytes;
constexpr std::size_t kSmallPageBytes = 4096;
/// A shard that is busier than this cannot lend its core for as long as a huge page takes.
constexpr double kBusyForHugePages = 0.45;
/// Small pages are touched so many bytes at a time, with a pause for whoever else wants the core.
constexpr std::size_t kPieceBytes = 64 << 10;
constexpr Duration kHeapPause = 100us;
/// How soon to try again when the kernel has no memory to give.
constexpr Duration kRetryPeriod = 10s;

unsigned this_node() {
  unsigned node = 0;
  getcpu(nullptr, &node);
  return node;
}

/// Null if there is no memory. Huge pages and the node are only wishes.
void* fault_in_chunk(unsigned node, bool huge) {
  void* const mapped =
      mmap(nullptr, 2 * kChunkBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) return nullptr;
  const std::size_t misaligned = -reinterpret_cast<std::uintptr_t>(mapped) % kChunkBytes;
  char* const chunk = static_cast<char*>(mapped) + misaligned;
  if (misaligned != 0) munmap(mapped, misaligned);
  munmap(chunk + kChunkBytes, kChunkBytes - misaligned);

  madvise(chunk, kChunkBytes, huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  const std::uint64_t nodes = std::uint64_t{1} << node % 64;
  syscall(SYS_mbind, chunk, kChunkBytes, MPOL_PREFERRED, &nodes, 64 + 1, 0);
  for (std::size_t offset = 0; offset < kChunkBytes; offset += kSmallPageBytes) {
    static_cast<volatile char*>(chunk)[offset] = 0;
    if (!huge && offset % kPieceBytes == 0) net::sleep_until(net::now() + kHeapPause);
  }
  return chunk;
}

#ifdef TW_JEMALLOC

[[gnu::tls_model("initial-exec")]] constinit thread_local ShardHeap* adopted = nullptr;

template <class Value>
constexpr std::size_t kBytes = sizeof(Value);  // NOLINT(bugprone-sizeof-expression): one is a pointer.

template <class Value>
Value read_setting(const std::string& name) {
  Value value{};
  std::size_t size = kBytes<Value>;
  TW_CHECK(mallctl(name.c_str(), &value, &size, nullptr, 0) == 0);
  return value;
}

template <class Value>
void write_setting(const std::string& name, Value value) {
  TW_CHECK(mallctl(name.c_str(), nullptr, nullptr, &value, kBytes<Value>) == 0);
}

/// jemalloc's own ways of managing memory, but for where it gets a chunk.
extent_hooks_t* stocked_hooks() {
  static auto* const usual = read_setting<extent_hooks_t*>("arena.0.extent_hooks");
  static extent_hooks_t hooks = [] {
    extent_hooks_t own = *usual;
    own.alloc = [](extent_hooks_t*, void* at, std::size_t size, std::size_t alignment, bool* zero,
                   bool* commit, unsigned arena) {
      const bool fits =
          adopted != nullptr && at == nullptr && size == kChunkBytes && alignment <= kChunkBytes;
      void* const chunk = fits ? adopted->take() : nullptr;
      if (chunk == nullptr) return usual->alloc(usual, at, size, alignment, zero, commit, arena);
      *zero = *commit = true;
      return chunk;
    };
    return own;
  }();
  return &hooks;
}

#endif

}  // namespace

std::size_t ShardHeap::stock_for(std::size_t taken, double busy) {
  const double growth = busy > 0 ? std::clamp(kBusyLimitInRealTime / busy - 1, 0.125, 0.5) : 0.5;
  return std::min(2 + static_cast<std::size_t>(growth * static_cast<double>(taken)), kChunksMax);
}

ShardHeap::ShardHeap()
    : node_(this_node()), thread_([this](const std::stop_token& stop) { restock(stop); }) {}

ShardHeap::~ShardHeap() {
  thread_.request_stop();
  wanted_.ring();
  thread_.join();
  while (void* const chunk = take()) munmap(chunk, kChunkBytes);
}

void ShardHeap::adopt() {
  node_ = this_node();
#ifdef TW_JEMALLOC
  adopted = this;
  // Never one that threads share. jemalloc sets a new thread up in its first arena, and if that has hooks it
  // may do so while it holds the arena's lock.
  const auto index = read_setting<unsigned>("arenas.create");
  write_setting("thread.arena", index);
  const std::string arena = fmt::format("arena.{}.", index);
  write_setting(arena + "extent_hooks", stocked_hooks());
  // Or else it would ask for more each time.
  if (read_setting<bool>("opt.retain")) write_setting(arena + "retain_grow_limit", kChunkBytes);
#endif
}

void ShardHeap::note_load(double busy) {
  busy_ = busy;
}

void* ShardHeap::take() {
  if (taken_ == made_) return nullptr;
  void* const chunk = stock_[taken_ % stock_.size()];
  ++taken_;
  node_ = this_node();
  wanted_.ring();
  return chunk;
}

void ShardHeap::restock(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "tw-memory");
  while (!stop.stop_requested()) {
    const std::size_t taken = taken_;
    const bool is_short = made_ - taken < stock_for(taken, busy_);
    if (void* const chunk = is_short ? fault_in_chunk(node_, busy_ <= kBusyForHugePages) : nullptr) {
      stock_[made_ % stock_.size()] = chunk;
      ++made_;
    } else {
      wanted_.wait(net::now() + kRetryPeriod);
    }
  }
}

}  // namespace tw
