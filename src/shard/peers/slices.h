// Records that do not fit one datagram cross a trunk in slices. A trunk's own pieces must all arrive in one
// attempt, but slices are named by their records' hash, so each repeat fills in what earlier ones lost.
#pragma once

#include <functional>
#include <vector>

#include "shard/peers/messages.h"

namespace tw {

/// Sends the message as slices, and says so, if it has records that need it.
[[nodiscard]] bool send_in_slices(SeatToken to, const seat::Message& message,
                                  const std::function<void(const between::Slice&)>& send);

/// What one seat has of the records that are coming to it.
class SliceStore {
 public:
  /// The message that this slice came from, if its records are now whole. Good until the next call.
  [[nodiscard]] std::optional<seat::Message> add(const between::Slice& slice, Instant now);
  /// Drops the records that nobody has sent more of for a while.
  void expire(Instant now);

 private:
  struct Partial {
    std::uint64_t hash = 0;
    BlobReceiver records{};
    Instant added_at{};
  };

  std::vector<Partial> partials_;
  Bytes whole_;
};

}  // namespace tw
