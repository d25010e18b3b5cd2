// A relay shares its searches for tickets out by address, and all of a gateway's clients come from one. So
// the gateway, which sees their own, marks the Hellos of those that send many. Anybody may mark a Hello,
// since that only puts it last.
#pragma once

#include "protocol/link.h"

namespace tw {

/// The mark is one more byte.
inline Bytes doubted(ByteView hello) {
  Bytes marked(hello.begin(), hello.end());
  marked.push_back(0);
  return marked;
}

/// Returns whether there was one.
inline bool take_doubt_off(ByteView& hello) {
  if (hello.empty() || peek_hello(hello)) return false;
  hello = hello.first(hello.size() - 1);
  return true;
}

}  // namespace tw
