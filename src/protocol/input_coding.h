// Inputs in a row, as both a client's datagram and a match's log carry them.
//
// Most inputs are *plain*: stamped one tick after the one before, as long as it, and different from
// it only in their first few bytes. Only that prefix is sent.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "base/wire.h"
#include "protocol/terms.h"

namespace tw {

/// How many leading bytes of `next` must be sent to one who has `previous`, if the two are as long.
inline std::optional<std::uint8_t> changed_prefix(const InputBytes& previous, const InputBytes& next) {
  if (previous.size != next.size) return std::nullopt;
  for (std::size_t word = TW_INPUT_BYTES_MAX / 8; word-- > 0;) {
    if (const std::uint64_t changed = previous.word(word) ^ next.word(word))
      return static_cast<std::uint8_t>(8 * word + 8 - std::countl_zero(changed) / 8);
  }
  return 0;
}

/// Up to eight, with no loop over them.
inline std::uint64_t first_word(ByteView bytes) {
  const std::size_t size = bytes.size();
  const auto at = [&](auto part, std::size_t offset) {
    std::memcpy(&part, &bytes[offset], sizeof part);
    return std::uint64_t{part} << 8 * offset;
  };
  if (size >= 8) return at(std::uint64_t{}, 0);
  if (size >= 4) return at(std::uint32_t{}, 0) | at(std::uint32_t{}, size - 4);
  return size == 0 ? 0 : at(std::uint8_t{}, 0) | at(std::uint8_t{}, size / 2) | at(std::uint8_t{}, size - 1);
}

inline void read_prefix(Reader& reader, std::size_t count, InputBytes& bytes) {
  reader.require(count <= bytes.size);
  const ByteView ahead = reader.rest();
  const ByteView prefix = reader.raw(count);
  if (count >= 8) return void(copy_bytes(prefix, bytes.data.data()));
  // The usual few bytes, with no branch on how many.
  const std::uint64_t kept = ~std::uint64_t{0} << 8 * count;
  const std::uint64_t word = (first_word(ahead) & ~kept) | (bytes.word(0) & kept);
  std::memcpy(bytes.data.data(), &word, sizeof word);
}

/// The size, then the bytes.
inline void read_whole(Reader& reader, InputBytes& bytes) {
  const auto size = reader.read<std::uint8_t>();
  reader.require(size <= TW_INPUT_BYTES_MAX);
  bytes = {.size = reader.ok() ? size : std::uint8_t{0}};
  read_prefix(reader, bytes.size, bytes);
}

/// An input opens with one byte: these flags, and for a plain input the length of its prefix.
namespace input_opening {
inline constexpr std::uint8_t kMoveIfLate = 0x80;
inline constexpr std::uint8_t kInFull = 0x40;
inline constexpr std::uint8_t kPrefixMask = 0x3f;
/// In the first input of a client's run: it can read down::FrameTail::also_heard. A wish in a message of its
/// own could be lost, or come after the input that needs it.
inline constexpr std::uint8_t kWantsAlsoHeard = kInFull | 0x01;
}  // namespace input_opening

inline void ask_for_also_heard(ByteSpan run) {
  if (!run.empty() && (run[0] & input_opening::kInFull) != 0) run[0] |= input_opening::kWantsAlsoHeard;
}

inline bool asks_for_also_heard(ByteView run) {
  return !run.empty() && (run[0] & ~input_opening::kMoveIfLate) == input_opening::kWantsAlsoHeard;
}

/// The most bytes that write_input adds.
inline constexpr std::size_t kCodedInputBytesMax = 1 + 5 + 1 + TW_INPUT_BYTES_MAX;

/// Appends `input` to a run in which `previous` came last. Before the first comes `Input{}`.
void write_input(Writer& writer, const Input& previous, const Input& input);

/// Turns the previous input of a run into the next.
inline void read_input(Reader& reader, Input& input) {
  const auto opening = reader.read<std::uint8_t>();
  input.if_late = (opening & input_opening::kMoveIfLate) != 0 ? IfLate::kMove : IfLate::kRefuse;
  if ((opening & input_opening::kInFull) != 0) {
    reader(input.stamp);
    read_whole(reader, input.bytes);
  } else {
    ++input.stamp;
    read_prefix(reader, opening & input_opening::kPrefixMask, input.bytes);
  }
}

}  // namespace tw
