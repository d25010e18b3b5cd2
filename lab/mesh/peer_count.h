#pragma once

#include <algorithm>
#include <map>
#include <unordered_map>

#include "base/time.h"

namespace tw::lab {

/// To how many threads each thread sends in each second. Threads are any numbers that tell them apart.
class PeerCount {
 public:
  void note(std::uint32_t from, std::uint32_t to, Instant at) {
    const std::int64_t second = at.time_since_epoch() / 1s;
    const auto [last, is_new] = last_second_.try_emplace(std::uint64_t{from} << 32 | to, second);
    if (!is_new && last->second >= second) return;
    last->second = second;
    ++peers_[{second, from}];
  }

  /// `other` has counted other receivers.
  PeerCount& operator+=(const PeerCount& other) {
    for (const auto& [sender, peers] : other.peers_) peers_[sender] += peers;
    return *this;
  }

  [[nodiscard]] std::size_t most() const {
    std::size_t most = 0;
    for (const auto& [sender, peers] : peers_) most = std::max(most, peers);
    return most;
  }

 private:
  std::unordered_map<std::uint64_t, std::int64_t> last_second_;
  std::map<std::pair<std::int64_t, std::uint32_t>, std::size_t> peers_;
};

}  // namespace tw::lab
