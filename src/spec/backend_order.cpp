#include "spec/backend_order.h"

namespace tw {

SecretMark secret_mark(const Secret& secret, const MatchId& match) {
  SecretMark mark;
  std::copy_n(derive(secret, "secret mark", match).begin(), mark.size(), mark.begin());
  return mark;
}

std::uint32_t content_of(BackendOrder order) {
  if (order.kind == BackendOrder::Kind::kFill) order.player = 0;
  const Secret hash = keyed_hash({}, encode(order));
  std::uint32_t content = 0;
  std::memcpy(&content, hash.data(), sizeof content);
  return content;
}

}  // namespace tw
