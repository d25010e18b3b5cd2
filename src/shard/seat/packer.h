// Packs the states of a shard's matches for snapshots and checkpoints, within a share of the shard's time.
#pragma once

#include "exchange/exchange.h"
#include "match/state_codec.h"

namespace tw {

class Packer {
 public:
  /// If not, the work should wait. After a neighbour's death every match wants some at once.
  [[nodiscard]] bool is_free(Instant now) const { return now >= free_at_; }

  /// As StateCodec::pack, with these values for a header.
  ByteView pack(ShardHost& host, Bytes& base, ByteView state, const auto&... header) {
    const Instant start = host.now();
    const ByteView frame = codec.pack(encoder_(header...), base, state);
    free_at_ = std::max(free_at_, start - kBurst) + std::min(kTimeForOne * (host.now() - start), kWaitMax);
    return frame;
  }

  StateCodec codec;

 private:
  /// It may take one part of the time in so many.
  static constexpr int kTimeForOne = 6;
  static constexpr Duration kBurst = 4ms;
  /// The thread may have been stopped in the middle.
  static constexpr Duration kWaitMax = 50ms;

  Encoder encoder_;
  Instant free_at_ = kLongAgo;
};

}  // namespace tw
