// Adds a field to a format that has been released, without changing the bytes of what does not use it.
#pragma once

#include <algorithm>

#include "base/wire.h"

namespace tw {

/// Tells apart additions that could meet at one place. Never reuse a number.
enum class AdditionTag : std::uint8_t {
  kSiteLimit = 0x10,
  kPass,
  kOrderBook,
  kOrderHistory,
  kAges,
  kSpectators
};

/// A value that is written only if it is not empty(), behind a mark that no count or 32-bit number can
/// equal. Put it before one of those, or last in a message: an older release then fails to decode what it
/// would have misunderstood.
template <class T>
struct Addition {
  AdditionTag tag;
  T& value;

  [[nodiscard]] std::array<std::uint8_t, 5> mark() const {
    return {0xff, 0xff, 0xff, 0xff, static_cast<std::uint8_t>(tag)};
  }

  void fields(Writer& io) const {
    if (!value.empty()) io(mark(), value);
  }
  void fields(Reader& io) {
    const auto wanted = mark();
    value = {};
    if (io.rest().size() < wanted.size() || !std::ranges::equal(io.rest().first(wanted.size()), wanted))
      return;
    io.raw(wanted.size());
    io(value);
  }
};

template <class T>
Addition(AdditionTag, T&) -> Addition<T>;

}  // namespace tw
