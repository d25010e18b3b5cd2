// Reads a client's own datagrams, to learn which inputs each of them holds.
#pragma once

#include <vector>

#include "protocol/link.h"

namespace tw::lab {

class UplinkTap {
 public:
  struct Run {
    InputSeq first;
    InputSeq last;
  };

  explicit UplinkTap(const Secret& player_key) : player_key_(player_key) {}

  /// It must see every datagram that the client gets, and every one that it sends.
  void came_down(ByteView datagram);
  std::optional<Run> goes_up(ByteView datagram);
  /// The datagram that has just gone up, but acknowledging a frame so many before the one that it did.
  /// Nothing if it acknowledges none.
  [[nodiscard]] std::optional<Bytes> hide_frames(ByteView datagram, std::int64_t count) const;

  void prefetch() const;

 private:
  struct Link {
    std::uint32_t handle = 0;
    CipherKey key;
  };

  /// Those in use come first. Different relays may give out the same handle.
  std::vector<Link> links_;
  std::vector<Hello> unanswered_;
  Secret player_key_;
};

}  // namespace tw::lab
