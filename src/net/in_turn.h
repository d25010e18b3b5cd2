// Keeps the datagrams of a port that has two sources in their order of arrival.
#pragma once

#include <algorithm>
#include <iterator>
#include <vector>

#include "net/port.h"

namespace tw::net {

/// The first copy of an input that is read gets the verdict, so a late one must never overtake one that came
/// in time. A datagram therefore waits until the other source has been heard up to its arrival. A flood on
/// one source neither starves the other nor stops time.
class InTurn {
 public:
  /// The most datagrams that a batch of each can hold between them.
  explicit InTurn(std::size_t datagrams_max) { merged_.reserve(datagrams_max); }

  /// Each gives its source's next Port::Batch. The quiet one is read last, so that hardly anything waits.
  Port::Batch receive(auto&& read_busy, auto&& read_quiet) {
    // One that is not read now has had time to gather more.
    busy_.more = quiet_.more = true;
    if (busy_.datagrams.empty()) busy_ = read_busy();
    if (quiet_.datagrams.empty()) quiet_ = read_quiet();
    const Instant heard_until = std::min(busy_.heard_until, quiet_.heard_until);
    std::span<const Datagram> both = take(busy_, heard_until);
    if (const std::span<const Datagram> few = take(quiet_, heard_until); both.empty()) {
      both = few;
    } else if (!few.empty()) {
      merged_.clear();
      std::ranges::merge(both, few, std::back_inserter(merged_), {}, &Datagram::arrival, &Datagram::arrival);
      both = merged_;
    }
    const bool held = !busy_.datagrams.empty() || !quiet_.datagrams.empty();
    return {both, heard_until, held || busy_.more || quiet_.more};
  }

 private:
  static std::span<const Datagram> take(Port::Batch& batch, Instant until) {
    const std::span<const Datagram> taken{
        batch.datagrams.begin(), std::ranges::upper_bound(batch.datagrams, until, {}, &Datagram::arrival)};
    batch.datagrams = batch.datagrams.subspan(taken.size());
    return taken;
  }

  /// What has been read from each, and not yet handed on.
  Port::Batch busy_;
  Port::Batch quiet_;
  std::vector<Datagram> merged_;
};

}  // namespace tw::net
