#include "game/frees.h"

#include <dlfcn.h>
#include <malloc.h>

#include <array>
#include <cstdlib>
#include <new>
#include <utility>

#include "game/game_stack.h"
#include "game/guard.h"

namespace tw {
namespace {

constexpr unsigned kPlaceBits = 10;
constexpr std::size_t kHeldBytesMax = 4 << 20;

using Release = void (*)(void*);

class HeldBlocks {
 public:
  HeldBlocks() = default;
  HeldBlocks(const HeldBlocks&) = delete;
  HeldBlocks& operator=(const HeldBlocks&) = delete;
  ~HeldBlocks() {
    for (Block& block : blocks_) let_go(block);
  }

  [[nodiscard]] bool has(void* address) const { return blocks_[place_of(address)].address == address; }

  void add(void* address, Release release) {
    const Block block{address, malloc_usable_size(address), release};
    let_go(blocks_[place_of(address)]);
    for (; bytes_ > 0 && bytes_ + block.bytes > kHeldBytesMax; next_ = (next_ + 1) % blocks_.size())
      let_go(blocks_[next_]);
    blocks_[place_of(address)] = block;
    bytes_ += block.bytes;
    note_allocation(-static_cast<std::int64_t>(block.bytes));
  }

 private:
  struct Block {
    void* address = nullptr;
    std::size_t bytes = 0;
    Release release = nullptr;
  };

  static std::size_t place_of(void* address) {
    constexpr std::uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
    return reinterpret_cast<std::uintptr_t>(address) * kGoldenRatio >> (64 - kPlaceBits);
  }

  void let_go(Block& place) {
    const Block block = std::exchange(place, {});
    bytes_ -= block.bytes;
    if (block.address != nullptr) block.release(block.address);
  }

  std::vector<Block> blocks_{std::size_t{1} << kPlaceBits};
  std::size_t bytes_ = 0;
  std::size_t next_ = 0;
};

HeldBlocks& held_blocks() {
  thread_local HeldBlocks held;
  return held;
}

struct FreeCall {
  ByteView state;
  bool is_under_way = false;
};

constinit thread_local FreeCall free_call;

bool is_from_elsewhere(void* block) {
  const auto address = reinterpret_cast<std::uintptr_t>(block);
  dl_find_object file{};
  return address % alignof(void*) != 0 || GameStack::own().holds(address) ||
         address - reinterpret_cast<std::uintptr_t>(free_call.state.data()) < free_call.state.size() ||
         _dl_find_object(block, &file) == 0;
}

/// Says whether the block may be freed. If not, it has ended the game's call, unless that was over.
bool may_free(void* block, void* caller) {
  const char* const deed = held_blocks().has(block)   ? "freed memory twice"
                           : is_from_elsewhere(block) ? "freed memory that it had not allocated"
                                                      : nullptr;
  if (deed != nullptr) abandon_call(deed, reinterpret_cast<std::uintptr_t>(caller));
  return deed == nullptr;
}

/// It also stands in for a `delete` with a size, which the allocator would believe.
template <Release release>
void checked_free(void* block) {
  if (block == nullptr || !free_call.is_under_way) return release(block);
  if (may_free(block, __builtin_return_address(0))) held_blocks().add(block, release);
}

void* checked_realloc(void* block, std::size_t size) {
  const bool is_checked = block != nullptr && free_call.is_under_way;
  return !is_checked || may_free(block, __builtin_return_address(0)) ? std::realloc(block, size) : nullptr;
}

/// Failing to allocate is the one way out of a hang that is sure to run the game's destructors.
template <void* (*allocate)(std::size_t)>
void* checked_new(std::size_t size) {
  if (!free_call.is_under_way) return allocate(size);
  if (starve_call(reinterpret_cast<std::uintptr_t>(__builtin_return_address(0)))) throw std::bad_alloc();
  void* const block = allocate(size);
  note_allocation(static_cast<std::int64_t>(malloc_usable_size(block)));
  return block;
}

void by_free(void* block) {
  std::free(block);
}
void by_delete(void* block) {
  ::operator delete(block);
}
void by_array_delete(void* block) {
  ::operator delete[](block);
}

}  // namespace

Substitutes checked_allocator() {
  return {{"free", reinterpret_cast<void*>(checked_free<by_free>)},
          {"realloc", reinterpret_cast<void*>(checked_realloc)},
          {"_Znwm", reinterpret_cast<void*>(checked_new < ::operator new>)},
          {"_Znam", reinterpret_cast<void*>(checked_new < ::operator new[]>)},
          {"_ZdlPv", reinterpret_cast<void*>(checked_free<by_delete>)},
          {"_ZdlPvm", reinterpret_cast<void*>(checked_free<by_delete>)},
          {"_ZdaPv", reinterpret_cast<void*>(checked_free<by_array_delete>)},
          {"_ZdaPvm", reinterpret_cast<void*>(checked_free<by_array_delete>)}};
}

CheckedFrees::CheckedFrees(ByteView state) {
  free_call = {state, true};
}

CheckedFrees::~CheckedFrees() {
  free_call = {};
}

}  // namespace tw
