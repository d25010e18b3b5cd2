// Match ids as a tree of ranges, so that two relays can find where their sets of results differ.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"
#include "base/wire.h"
#include "mesh/scatter.h"

namespace tw {

/// The first bits of a match id. The matches of one slot have the same homes.
using Slot = std::uint16_t;
inline constexpr unsigned kSlotBits = 12;
inline constexpr std::size_t kSlotCount = std::size_t{1} << kSlotBits;

/// The exclusive-or of digest_of() over a set of ids.
using Digest = std::uint64_t;

/// Eight bytes of an id, as a number that sorts as they do.
constexpr std::uint64_t word_at(const MatchId& id, std::size_t first) {
  std::uint64_t word = 0;
  for (std::size_t i = first; i < first + 8; ++i) word = word << 8 | id.bytes[i];
  return word;
}

constexpr Slot slot_of(const MatchId& id) {
  return static_cast<Slot>(word_at(id, 0) >> (64 - kSlotBits));
}

/// The id, with its first bits changed.
constexpr MatchId in_slot(MatchId id, Slot slot) {
  constexpr unsigned kSpare = 16 - kSlotBits;
  id.bytes[0] = static_cast<std::uint8_t>(slot >> (kSlotBits - 8));
  id.bytes[1] = static_cast<std::uint8_t>(slot << kSpare | id.bytes[1] % (1U << kSpare));
  return id;
}

constexpr Digest digest_of(const MatchId& id) {
  return scatter(word_at(id, 0), word_at(id, 8));
}

/// The ids whose first `bits` bits are `prefix`: one slot, or a part of one.
struct IdRange {
  static constexpr unsigned kSplitBits = 4;
  static constexpr unsigned kParts = 1U << kSplitBits;
  static constexpr unsigned kBitsMax = 60;

  std::uint64_t prefix = 0;
  std::uint8_t bits = kSlotBits;

  bool operator==(const IdRange&) const = default;

  [[nodiscard]] Slot slot() const { return static_cast<Slot>(prefix >> (bits - kSlotBits)); }
  [[nodiscard]] MatchId first() const { return bound(prefix << (64 - bits), 0x00); }
  [[nodiscard]] MatchId last() const { return bound(((prefix + 1) << (64 - bits)) - 1, 0xff); }

  [[nodiscard]] bool splits() const { return bits + kSplitBits <= kBitsMax; }
  [[nodiscard]] IdRange part(unsigned index) const {
    return {prefix << kSplitBits | index, static_cast<std::uint8_t>(bits + kSplitBits)};
  }
  [[nodiscard]] unsigned part_holding(const MatchId& id) const {
    return static_cast<unsigned>(word_at(id, 0) >> (64 - bits - kSplitBits)) % kParts;
  }

  void fields(auto& io) {
    io(prefix, bits);
    io.require(bits >= kSlotBits && bits <= kBitsMax && prefix >> bits == 0);
  }

 private:
  static MatchId bound(std::uint64_t word, std::uint8_t rest) {
    MatchId id;
    id.bytes.fill(rest);
    for (std::size_t i = 0; i < 8; ++i) id.bytes[i] = static_cast<std::uint8_t>(word >> (56 - 8 * i));
    return id;
  }
};

}  // namespace tw
