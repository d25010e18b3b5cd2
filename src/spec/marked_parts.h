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

/// A bit for each value, and then those that differ from their type's default.
template <class Io, class... Values>
void sparse(Io& io, Values&... values) {
  std::uint32_t present = 0;
  unsigned bit = 0;
  ((present |= (values != Values{} ? 1U : 0U) << bit++), ...);
  io(present);
  io.require(present >> bit == 0);
  const auto each = [&]<class Value>(Value& value) {
    if ((std::exchange(present, present >> 1) & 1) != 0) {
      io(value);
    } else if constexpr (Io::kReading) {
      value = Value{};
    }
  };
  (each(values), ...);
}

/// Several values behind one mark, which is left out if none says anything.
template <class Io, class... Values>
void marked_sparse(Io& io, std::uint8_t tag, Values&... values) {
  bool present = ((values != Values{}) || ...);
  marked_flag(io, tag, present);
  if (present) {
    sparse(io, values...);
  } else if constexpr (Io::kReading) {
    ((values = Values{}), ...);
  }
}

}  // namespace tw
