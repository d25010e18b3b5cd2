// The relay keeps the memory that it frees, for the sake of its ticks (relay/shard_heap.cpp). What a burst of
// requests took is of no use to them, so the API's threads have a heap that gives it back.
#pragma once

#include "base/time.h"

namespace tw::api {

/// The thread that makes one allocates from that heap from then on.
class ReturningHeap {
 public:
  ReturningHeap();

  /// Gives the system what has lain free for some seconds. Call it at least once a second.
  void give_back(Instant now);

 private:
  Instant next_ = kLongAgo;
};

}  // namespace tw::api
