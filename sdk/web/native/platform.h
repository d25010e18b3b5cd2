// What a browser provides in place of sockets.
#pragma once

#include <emscripten/val.h>

#include "base/time.h"
#include "client/channel.h"

namespace tw::web {

using emscripten::val;

/// From a Dialer of src/channels.ts.
client::Dialer dialer_of(const val& dialer);
const char* name_of(client::Carrier carrier);

/// performance.now().
std::int64_t now_ns();

inline Instant now() {
  return Instant{Duration{now_ns()}};
}

/// A Uint8Array over our own memory, which is good only until that next grows.
inline val window_on(const void* bytes, std::size_t size) {
  return val(emscripten::typed_memory_view(size, static_cast<const std::uint8_t*>(bytes)));
}

inline val copy_of(const void* bytes, std::size_t size) {
  return bytes == nullptr && size > 0 ? val::null() : window_on(bytes, size).call<val>("slice");
}

}  // namespace tw::web
