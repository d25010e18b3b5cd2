// What a standby that does not replay and its authority say to each other.
#pragma once

#include <variant>

#include "group/record.h"

namespace tw::checkpoint {

/// Asks for a state newer than `held`. It is repeated until one has come whole.
struct Ask {
  LogIndex held;
  LogIndex receiving;  ///< Of the checkpoint that `parts` is about.
  ByteView parts;      ///< A bit for each part that has come.

  void fields(auto& io) { io(held, receiving, Rest{parts}); }
};

/// Tells one checkpoint from another.
struct Name {
  Epoch epoch;     ///< Of its last record.
  LogIndex index;  ///< That record.
  LogIndex base;   ///< It is the difference from the state at this record, or at 0 from zeros.

  auto operator<=>(const Name&) const = default;
  void fields(auto& io) { io(epoch, index, base); }
};

struct Part {
  static constexpr std::size_t kBytesMax = 1024;
  static constexpr std::size_t kCountMax = 8192;

  Name name;
  std::uint16_t number = 0;
  std::uint16_t count = 0;
  ByteView bytes;

  void fields(auto& io) {
    io(name, number, count, Rest{bytes});
    io.require(number < count && count <= kCountMax);
    io.require(number + 1 == count ? bytes.size() <= kBytesMax : bytes.size() == kBytesMax);
  }
};

struct Message {
  SeatToken to{};
  SeatToken from{};
  std::variant<Ask, Part> body;

  void fields(auto& io) { io(Fixed<kSeatTokenBytes>(to), Fixed<kSeatTokenBytes>(from), body); }
};

}  // namespace tw::checkpoint
