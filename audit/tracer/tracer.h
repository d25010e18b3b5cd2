// Tracer: a game whose whole state is the list of what it was given, so that a view testifies to its own
// past.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <cstddef>
#include <cstdint>

#include "tidewater/client.h"

namespace audit {

constexpr uint32_t kPlayers = 4;
constexpr uint32_t kTickRate = 60;
// More than can be applied while no client sees a frame, so a view always reaches back to an earlier one.
constexpr uint32_t kMarksShown = kPlayers * TW_OPEN_INPUTS_MAX + 128;
constexpr uint8_t kInputMark = 3;  // After the values of tw_presence_kind.
constexpr uint8_t kCommandMark = 4;
constexpr uint8_t kOrderMark = 5;  // Plus the tw_order_kind.
// With these options the game offers ABI 2, which older releases load too.
constexpr const char* kOlderAbi = "older-abi";

// What a match's setup can ask the game to do wrong, from a given tick on.
enum class Flaw : uint8_t { kNone, kBadMemory, kAbort, kThrow, kHang, kDiverge };

// One input, command, order, join or leave, and the tick that it was applied at.
struct Mark {
  uint32_t tick = 0;
  uint32_t seq = 0;
  uint32_t bytes_hash = 0;
  uint16_t late_ticks = 0;
  uint8_t player = 0;
  uint8_t kind = kInputMark;

  bool operator==(const Mark&) const = default;
};
static_assert(sizeof(Mark) == 16, "a mark is hashed as bytes, so it has no padding");

// Names a list of marks. The digest is a sum, so a reader can take marks off the end as well as add them.
struct Tally {
  uint64_t digest = 0;
  uint32_t tick = 0;
  uint32_t marks = 0;
};

struct TracerView {
  uint64_t checksum;  // Of the rest, to catch a view that was put together wrongly.
  Tally now;
  std::array<Mark, kMarksShown> recent;  // Mark number n is at n % kMarksShown.
};

inline uint64_t weight_of(const Mark& mark, uint32_t number) {
  return XXH3_64bits_withSeed(&mark, sizeof mark, number);
}

inline uint32_t hash_of_input(const uint8_t* bytes, size_t size) {
  return static_cast<uint32_t>(XXH3_64bits(bytes, size));
}

inline uint64_t checksum_of(const TracerView& view) {
  return XXH3_64bits(reinterpret_cast<const char*>(&view) + sizeof view.checksum,
                     sizeof view - sizeof view.checksum);
}

// Every few ticks the game announces its digest, in turn to each player alone and then to everyone.
constexpr uint32_t kAnnounceEveryTicks = 7;

inline bool announces_to(uint32_t tick, uint32_t player) {
  const uint32_t turn = tick / kAnnounceEveryTicks % (kPlayers + 1);
  return tick % kAnnounceEveryTicks == 0 && (turn == kPlayers || turn == player);
}

}  // namespace audit
