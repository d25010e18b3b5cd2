// A view as the bytes in which it differs from a baseline that the reader holds.
//
// Three levels of one-byte bitmaps name them, each written just before what it describes. Every 512
// bytes have a bitmap of their 64-byte blocks; a changed block has one of its 8-byte words; a changed
// word has one of its bytes, and then the new bytes. A delta stops after its last change.
#pragma once

#include "base/wire.h"

namespace tw {

/// Views are held in buffers of whole blocks, zero past their end.
inline constexpr std::size_t kDeltaBlockBytes = 64;
inline constexpr std::size_t kDeltaWordBytes = 8;

constexpr std::size_t padded_view_bytes(std::size_t view_bytes) {
  return (view_bytes + kDeltaBlockBytes - 1) / kDeltaBlockBytes * kDeltaBlockBytes;
}

/// Uses `out` as scratch. Both views are padded. Equal views give an empty delta.
ByteView write_delta(ByteView baseline, ByteView view, Bytes& out);

/// Turns the padded baseline into the view. False if the delta is malformed.
[[nodiscard]] bool apply_delta(ByteView delta, ByteSpan view);

}  // namespace tw
