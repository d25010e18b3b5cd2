#include "protocol/input_coding.h"

namespace tw {

void write_input(Writer& writer, const Input& previous, const Input& input) {
  const std::uint8_t flags = input.if_late == IfLate::kMove ? input_opening::kMoveIfLate : 0;
  const std::optional<std::uint8_t> prefix = changed_prefix(previous.bytes, input.bytes);
  if (prefix && input.stamp == previous.stamp + 1) {
    writer(static_cast<std::uint8_t>(flags | *prefix));
    writer.raw(input.bytes.view().first(*prefix));
  } else {
    writer(static_cast<std::uint8_t>(flags | input_opening::kInFull), input.stamp, input.bytes.view());
  }
}

}  // namespace tw
