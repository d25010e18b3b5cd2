#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/ids.h"

namespace tw::control {

/// A map by relay, for what is looked up with every beacon and changes with the mesh. The control plane wakes
/// to a cold cache, where a tree of 1,000 nodes costs ten misses a look-up, and these packed ids two or
/// three. Adding or erasing a row moves the others.
template <class Value>
class RelayTable {
 public:
  using Row = std::pair<RelayId, Value>;

  [[nodiscard]] auto begin() { return rows_.begin(); }
  [[nodiscard]] auto end() { return rows_.end(); }
  [[nodiscard]] auto end() const { return rows_.end(); }
  [[nodiscard]] std::size_t size() const { return rows_.size(); }
  [[nodiscard]] bool empty() const { return rows_.empty(); }

  [[nodiscard]] bool contains(RelayId id) const { return std::ranges::binary_search(ids_, id); }
  [[nodiscard]] auto find(RelayId id) { return rows_.begin() + place_of(id); }
  [[nodiscard]] auto find(RelayId id) const { return rows_.begin() + place_of(id); }
  [[nodiscard]] Value& at(RelayId id) {
    const auto row = find(id);
    TW_CHECK(row != end());
    return row->second;
  }
  /// The next in rising order of id, and after the last the first. It must not be empty.
  [[nodiscard]] Row& after(RelayId id) {
    return rows_[static_cast<std::size_t>(std::ranges::upper_bound(ids_, id) - ids_.begin()) % size()];
  }

  auto try_emplace(RelayId id, Value value = {}) {
    const auto next = std::ranges::lower_bound(ids_, id);
    const auto row = rows_.begin() + (next - ids_.begin());
    if (next != ids_.end() && *next == id) return std::pair(row, false);
    ids_.insert(next, id);
    return std::pair(rows_.emplace(row, id, std::move(value)), true);
  }
  void erase_if(const auto& is_gone) {
    std::erase_if(ids_, is_gone);
    std::erase_if(rows_, [&](const Row& row) { return is_gone(row.first); });
  }

 private:
  /// That of end(), if it has none.
  [[nodiscard]] std::ptrdiff_t place_of(RelayId id) const {
    const auto next = std::ranges::lower_bound(ids_, id);
    return next != ids_.end() && *next == id ? next - ids_.begin() : std::ssize(ids_);
  }

  std::vector<RelayId> ids_;
  std::vector<Row> rows_;
};

}  // namespace tw::control
