#pragma once

#include "base/bytes.h"

namespace tw {

/// XXH3, with the widest vectors that the processor has. 0 in a client library that was built without xxHash.
[[nodiscard]] std::uint64_t quick_hash(ByteView bytes);

}  // namespace tw
