#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/check.h"

namespace tw {

/// A short queue whose elements keep their buffers when they leave it. The last to leave is the first
/// to be used again, while it is still in the cache, and a queue at its usual length never allocates.
template <class T>
class Recycler {
 public:
  /// The element holds whatever it held before.
  T& push_back() {
    if (size_ == elements_.size()) elements_.emplace_back();
    return elements_[size_++];
  }

  void pop_front(std::size_t count = 1) {
    TW_CHECK(count <= size_);
    std::rotate(elements_.begin(), elements_.begin() + count, elements_.begin() + size_);
    size_ -= count;
  }

  void pop_back(std::size_t count) {
    TW_CHECK(count <= size_);
    size_ -= count;
  }

  /// Copies only what is in the queue.
  void assign(std::span<const T> values) {
    size_ = 0;
    for (const T& value : values) push_back() = value;
  }

  Recycler() = default;
  ~Recycler() = default;
  Recycler(const Recycler& other) { assign(other.items()); }
  Recycler& operator=(const Recycler& other) {
    if (this != &other) assign(other.items());
    return *this;
  }
  Recycler(Recycler&&) noexcept = default;
  Recycler& operator=(Recycler&&) noexcept = default;

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::span<const T> items() const { return {elements_.data(), size_}; }
  /// With the next few that push_back() would reuse, if there are any.
  [[nodiscard]] std::span<const T> items_and_next(std::size_t count = 1) const {
    return {elements_.data(), std::min(size_ + count, elements_.size())};
  }
  T& operator[](std::size_t index) {
    TW_CHECK(index < size_);
    return elements_[index];
  }
  const T& operator[](std::size_t index) const {
    TW_CHECK(index < size_);
    return elements_[index];
  }

 private:
  std::vector<T> elements_;
  std::size_t size_ = 0;
};

}  // namespace tw
