// Memory in which a game's state can be stepped where it lies.
#pragma once

#include "base/bytes.h"
#include "tidewater/game.h"

namespace tw {

/// A state of that size is allowed only because it is never copied whole.
constexpr bool is_large_state(std::size_t bytes) {
  return bytes > TW_UNMARKED_STATE_BYTES_MAX;
}

/// For a game that marks its writes: only those are copied and hashed, so nothing would show another match's
/// write, and the match needs a process of its own. A smaller state is cheaper to copy and hash whole.
constexpr bool is_known_by_its_marks(std::size_t bytes) {
  return bytes > std::size_t{64} * 1024;
}

/// A state of that size lies alone, between fences, so that it need not be copied there to be stepped.
constexpr bool is_hidden_state(std::size_t bytes) {
  return bytes > 16 * 1024;
}

/// They follow every state, so that an overrun shows there before it reaches anything else.
inline constexpr std::size_t kSpareStateBytes = 64;

/// Zeroed memory that ends at pages which fault, but for what alignment to 64 bytes leaves.
[[nodiscard]] void* map_hidden(std::size_t bytes);
/// The same, for what is written afresh for each call. All of that lies in one neighbourhood, fences apart,
/// so that a process which wakes has fewer page tables to fetch.
[[nodiscard]] void* map_scratch(std::size_t bytes);
void unmap_hidden(void* memory, std::size_t bytes);

[[nodiscard]] void* allocate_state(std::size_t bytes);
void free_state(void* memory, std::size_t bytes);
/// For a process with one thread and no states yet. Its small states then lie only among one another, where
/// their hashes show any damage, and not among the rest of its heap.
void keep_states_apart();

template <class Item, auto take, auto give_back>
struct AllocatorOf {
  // NOLINTBEGIN(readability-identifier-naming)
  using value_type = Item;
  template <class Other>
  struct rebind {
    using other = AllocatorOf<Other, take, give_back>;
  };
  // NOLINTEND(readability-identifier-naming)

  Item* allocate(std::size_t count) { return static_cast<Item*>(take(count * sizeof(Item))); }
  void deallocate(Item* items, std::size_t count) { give_back(items, count * sizeof(Item)); }
  bool operator==(const AllocatorOf&) const = default;
};

/// For anything else that a call is shown, and so may write beside.
template <class Item>
using HiddenVector = std::vector<Item, AllocatorOf<Item, map_scratch, unmap_hidden>>;

/// Give it its size once, so that it has no spare room before its fence.
template <class Item>
using StateVector = std::vector<Item, AllocatorOf<Item, allocate_state, free_state>>;

struct StateBytes : StateVector<std::uint8_t> {
  using StateVector<std::uint8_t>::vector;
  // NOLINTNEXTLINE(google-explicit-constructor,performance-unnecessary-value-param)
  StateBytes(Bytes bytes) : vector(bytes.begin(), bytes.end()) {}
};

}  // namespace tw
