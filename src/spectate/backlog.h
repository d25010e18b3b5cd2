// How a spectator who is far behind on events catches up.
#pragma once

#include "protocol/down.h"

namespace tw::spectate {

/// A client takes a batch only if it begins at what it has, so one large scene is on its way at a time. That
/// goes again byte for byte until it is acknowledged, so that its pieces add up. Such scenes grow while they
/// arrive at once, and shrink if they need several tries.
class Backlog {
 public:
  /// Takes the spectator's word for what it has. `shown` is the newest scene. Returns the large scene if it
  /// is to go again now. That is good until the next call.
  [[nodiscard]] ByteView due(FrameNumber held, EventNumber next_event, FrameNumber shown, Instant now);

  [[nodiscard]] bool is_on_its_way() const { return !message_.empty(); }
  /// Other scenes need carry no events. They do after a failure, which shows whether the path is too narrow.
  [[nodiscard]] bool is_trusted() const { return is_on_its_way() && !failed_; }

  /// For the events of the next large scene, if its message has so much room.
  [[nodiscard]] std::size_t allowance(std::size_t room) { return bytes_ = std::min(bytes_, room); }
  /// Its events go up to `end`, and would have gone to `until` if there had been room.
  void sent(ByteView message, FrameNumber scene, EventNumber end, EventNumber until, Instant now);

 private:
  static constexpr std::size_t kBytesAtFirst = 4 * kDatagramBytesMax;

  void finish(bool failed);

  std::size_t bytes_ = kBytesAtFirst;
  Bytes message_;
  EventNumber end_;
  bool was_full_ = false;
  FrameNumber sent_with_;  ///< The newest scene when it last went.
  Instant sent_at_;
  unsigned tries_ = 0;
  bool failed_ = false;  ///< The last one was given up.
  /// So many of the next go twice unasked if they are full, because a round trip for a repeat was lost.
  unsigned doubles_ = 0;
  bool owes_double_ = false;
};

}  // namespace tw::spectate
