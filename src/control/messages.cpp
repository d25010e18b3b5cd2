#include "control/messages.h"

namespace tw::control {

std::optional<Message> message_in(ByteView bytes) {
  if (bytes.empty() || bytes[0] != kMessageVersion) return std::nullopt;
  return decode<Message>(bytes.subspan(1));
}

}  // namespace tw::control
