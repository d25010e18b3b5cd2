// Seeded choices for property tests.
#pragma once

#include <algorithm>
#include <random>

#include "base/bytes.h"

namespace tw {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}

  template <class T = std::size_t>
  T below(std::size_t end) {
    return static_cast<T>(engine_() % end);
  }
  bool chance(unsigned percent) { return below(100) < percent; }

  /// As likely to be of one bit width as of another.
  template <class T>
  T any() {
    const std::uint64_t bits = engine_();
    return static_cast<T>(bits >> (63 - below(8 * sizeof(T))));
  }

  Bytes bytes(std::size_t size) {
    Bytes out(size);
    for (std::uint8_t& byte : out) byte = below<std::uint8_t>(256);
    return out;
  }

  void shuffle(auto& items) { std::shuffle(items.begin(), items.end(), engine_); }

 private:
  std::mt19937_64 engine_;
};

inline Bytes copy_of(ByteView bytes) {
  return {bytes.begin(), bytes.end()};
}

/// Calls `visit` with a copy of `bytes` for each bit that can be flipped, and each shorter length.
void for_each_damaged(const Bytes& bytes, const auto& visit) {
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    Bytes flipped = bytes;
    flipped[bit / 8] ^= static_cast<std::uint8_t>(1U << bit % 8);
    visit(flipped);
  }
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    Bytes cut = copy_of(ByteView{bytes}.first(size));
    visit(cut);
  }
}

}  // namespace tw
