// Keeps the datagrams of a port that has two sources in their order of arrival.
#pragma once

#include <algorithm>

#include "net/port.h"

namespace tw::net {

/// Takes from the front of `batch` what no datagram that `other`'s source has yet to give can precede.
inline std::span<const Datagram> take_in_turn(Port::Batch& batch, const Port::Batch& other) {
  // The two are read one after the other, and only a thread that was stopped in between need mind that.
  constexpr Duration kReadTogether = 1ms;
  const bool waits = batch.heard_until > other.heard_until + (other.more ? Duration{} : kReadTogether);
  const auto is_ahead = [&](const Datagram& datagram) { return datagram.arrival > other.heard_until; };
  const auto end = waits ? std::ranges::find_if(batch.datagrams, is_ahead) : batch.datagrams.end();
  const std::span<const Datagram> taken{batch.datagrams.begin(), end};
  batch.datagrams = batch.datagrams.subspan(taken.size());
  return taken;
}

}  // namespace tw::net
