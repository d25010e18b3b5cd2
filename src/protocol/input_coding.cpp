#include "protocol/input_coding.h"

namespace tw {
namespace {

// An input opens with one byte: these flags, and for a plain input the length of its prefix.
constexpr std::uint8_t kMoveIfLate = 0x80;
constexpr std::uint8_t kInFull = 0x40;
constexpr std::uint8_t kPrefixMask = 0x3f;

}  // namespace

void write_input(Writer& writer, const Input& previous, const Input& input) {
  const std::uint8_t flags = input.if_late == IfLate::kMove ? kMoveIfLate : 0;
  const std::optional<std::uint8_t> prefix = changed_prefix(previous.bytes, input.bytes);
  if (prefix && input.stamp == previous.stamp + 1) {
    writer(static_cast<std::uint8_t>(flags | *prefix));
    writer.raw(input.bytes.view().first(*prefix));
  } else {
    writer(static_cast<std::uint8_t>(flags | kInFull), input.stamp, input.bytes.view());
  }
}

void read_input(Reader& reader, Input& input) {
  const auto opening = reader.read<std::uint8_t>();
  input.if_late = (opening & kMoveIfLate) != 0 ? IfLate::kMove : IfLate::kRefuse;
  if ((opening & kInFull) != 0) {
    reader(input.stamp);
    read_whole(reader, input.bytes);
  } else {
    ++input.stamp;
    read_prefix(reader, opening & kPrefixMask, input.bytes);
  }
}

}  // namespace tw
