// Sends Inputs: one datagram a tick on the primary path while all is well, and more widely as it is not.
#pragma once

#include "client/paths.h"
#include "client/play.h"

namespace tw::client {

class Uplink {
 public:
  Uplink(Paths& paths, Play& play, tw_multipath multipath)
      : paths_(paths), play_(play), multipath_(multipath) {}

  /// Looks for trouble, and sends if that or the lack of new inputs calls for it.
  void update(Instant now);
  /// An input was added. It leaves now, unless another is about to join it.
  void take_input(Instant now);
  [[nodiscard]] Instant next_update() const { return send_at_; }
  /// Since when frames or verdicts have been overdue; kNever if they are not.
  [[nodiscard]] Instant alarmed_at() const { return alarmed_at_; }
  [[nodiscard]] std::uint64_t duplicates() const { return duplicates_; }

 private:
  /// Since the last frame, or news of another authority.
  [[nodiscard]] Duration silence(Instant now) const;
  void assess(Instant now);
  void send(Instant now);
  /// Sends the same inputs on the paths other than the primary that deserve them.
  void duplicate(const up::Inputs& inputs, bool to_seats, Instant now);
  [[nodiscard]] bool wants_second_path(Instant now) const;

  Paths& paths_;
  Play& play_;
  tw_multipath multipath_;
  RelayId authority_{};
  bool sent_input_ = false;  ///< The last datagram left because of a new input.
  Instant send_at_ = kLongAgo;
  Instant unheard_at_ = kLongAgo;  ///< When inputs were last overdue at the authority.
  Instant alarmed_at_ = kNever;
  Instant sent_at_ = kLongAgo;
  Instant seats_sent_at_ = kLongAgo;
  std::uint64_t duplicates_ = 0;
};

}  // namespace tw::client
