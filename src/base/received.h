#pragma once

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"

namespace tw {

/// A datagram, as a port hands it over.
struct Received {
  ByteSpan bytes;
  Address from;
  Instant arrival;  ///< When the kernel first saw it, however long it then waited.
};

}  // namespace tw
