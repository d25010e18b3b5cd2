// Memory in which a game's state can be stepped where it lies.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "tidewater/game.h"

namespace tw {

/// A state of that size is allowed only because it is never copied whole.
constexpr bool is_large_state(std::size_t bytes) {
  return bytes > TW_UNMARKED_STATE_BYTES_MAX;
}

/// Zeroed memory that ends, with the last of its blocks of TW_BLOCK_BYTES, at pages which fault.
[[nodiscard]] void* map_large_state(std::size_t bytes);
void unmap_large_state(void* memory, std::size_t bytes);

template <class Item>
struct StateAllocator {
  using value_type = Item;  // NOLINT(readability-identifier-naming)

  StateAllocator() = default;
  template <class Other>
  explicit StateAllocator(const StateAllocator<Other>& /*other*/) {}

  Item* allocate(std::size_t count) {
    if (!is_large_state(count * sizeof(Item))) return std::allocator<Item>().allocate(count);
    return static_cast<Item*>(map_large_state(count * sizeof(Item)));
  }
  void deallocate(Item* items, std::size_t count) {
    if (!is_large_state(count * sizeof(Item))) return std::allocator<Item>().deallocate(items, count);
    unmap_large_state(items, count * sizeof(Item));
  }
  bool operator==(const StateAllocator&) const = default;
};

/// Give it its size once, so that it has no spare room before its fence.
template <class Item>
using StateVector = std::vector<Item, StateAllocator<Item>>;

struct StateBytes : StateVector<std::uint8_t> {
  using StateVector<std::uint8_t>::vector;
  // NOLINTNEXTLINE(google-explicit-constructor,performance-unnecessary-value-param)
  StateBytes(Bytes bytes) : vector(bytes.begin(), bytes.end()) {}
};

}  // namespace tw
