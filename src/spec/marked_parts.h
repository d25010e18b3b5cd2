// Fields that take no bytes unless they say something. What follows one must never begin like a mark.
#pragma once

#include <array>
#include <type_traits>

#include "base/wire.h"

namespace tw {

constexpr std::array<std::uint8_t, 5> part_mark(std::uint8_t tag) {
  return {0xff, 0xff, 0xff, 0xff, tag};
}

inline void marked_flag(Writer& io, std::uint8_t tag, bool set) {
  if (set) io(part_mark(tag));
}

inline void marked_flag(Reader& io, std::uint8_t tag, bool& set) {
  const auto mark = part_mark(tag);
  set = text_of(io.rest()).starts_with(text_of(mark));
  if (set) io.raw(mark.size());
}

/// A reader ignores `present`.
template <class Io, class Value>
void marked_part(Io& io, std::uint8_t tag, bool present, Value& value,
                 const std::type_identity_t<Value>& if_absent = {}) {
  marked_flag(io, tag, present);
  if (present) {
    io(value);
  } else if constexpr (Io::kReading) {
    value = if_absent;
  }
}

}  // namespace tw
