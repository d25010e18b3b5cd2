#pragma once

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>
#include <vector>

namespace tw {

/// A long queue in one span. Dropping from its front moves nothing, and it has room for at most half as many
/// again as it held when it last made some.
template <class T>
class Sliding {
 public:
  Sliding() = default;
  ~Sliding() = default;
  Sliding(const Sliding& other) { *this = other; }
  /// The elements that it had lend their buffers.
  Sliding& operator=(const Sliding& other) {
    if (this == &other) return *this;
    if (!fits(other.size())) reallocate(other.size(), 0);
    first_ = 0;
    elements_.assign(other.items().begin(), other.items().end());
    return *this;
  }
  Sliding(Sliding&& other) noexcept { *this = std::move(other); }
  Sliding& operator=(Sliding&& other) noexcept {
    elements_.swap(other.elements_);
    std::swap(first_, other.first_);
    return *this;
  }
  explicit Sliding(std::vector<T> elements) : elements_(std::move(elements)) {}

  [[nodiscard]] std::span<const T> items() const { return std::span(elements_).subspan(first_); }
  [[nodiscard]] std::size_t size() const { return elements_.size() - first_; }
  [[nodiscard]] std::size_t capacity() const { return elements_.capacity(); }

  void push_back(T element) {
    if (elements_.size() == elements_.capacity()) make_room();
    elements_.push_back(std::move(element));
  }
  void push_front(std::span<const T> earlier) {
    elements_.insert(elements_.begin() + first_, earlier.begin(), earlier.end());
  }
  void pop_front(std::size_t count) {
    for (; count > 0; --count) elements_[first_++] = T{};
  }

 private:
  static constexpr std::size_t kSpareMin = 16;

  static std::size_t room_for(std::size_t count) { return count + count / 2 + kSpareMin; }
  [[nodiscard]] bool fits(std::size_t count) const {
    return count <= capacity() && capacity() <= room_for(count);
  }

  void make_room() {
    if (first_ <= size() / 4 || !fits(size())) return reallocate(size(), size());
    elements_.erase(elements_.begin(), elements_.begin() + std::exchange(first_, 0));
  }
  /// Keeps the newest `kept`.
  void reallocate(std::size_t count, std::size_t kept) {
    std::vector<T> fresh;
    fresh.reserve(room_for(count) - count / 8);
    std::move(elements_.end() - kept, elements_.end(), std::back_inserter(fresh));
    elements_ = std::move(fresh);
    first_ = 0;
  }

  std::vector<T> elements_;
  std::size_t first_ = 0;
};

}  // namespace tw
