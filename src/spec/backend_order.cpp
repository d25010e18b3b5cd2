#include "spec/backend_order.h"

#include "crypto/keys.h"

namespace tw {

std::uint32_t content_of(const BackendOrder& order) {
  const Secret hash = keyed_hash({}, encode(order));
  std::uint32_t content = 0;
  std::memcpy(&content, hash.data(), sizeof content);
  return content;
}

}  // namespace tw
