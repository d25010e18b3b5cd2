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
  std::uint8_t count = next.size;
  while (count > 0 && previous.data[count - 1] == next.data[count - 1]) --count;
  return count;
}

inline void read_prefix(Reader& reader, std::size_t count, InputBytes& bytes) {
  reader.require(count <= bytes.size);
  std::ranges::copy(reader.raw(count), bytes.data.begin());
}

/// The size, then the bytes.
inline void read_whole(Reader& reader, InputBytes& bytes) {
  const auto size = reader.read<std::uint8_t>();
  reader.require(size <= TW_INPUT_BYTES_MAX);
  bytes = {.size = reader.ok() ? size : std::uint8_t{0}};
  read_prefix(reader, bytes.size, bytes);
}

/// The most bytes that write_input adds.
inline constexpr std::size_t kCodedInputBytesMax = 1 + 5 + 1 + TW_INPUT_BYTES_MAX;

/// Appends `input` to a run in which `previous` came last. Before the first comes `Input{}`.
void write_input(Writer& writer, const Input& previous, const Input& input);

/// Turns the previous input of a run into the next.
void read_input(Reader& reader, Input& input);

}  // namespace tw
