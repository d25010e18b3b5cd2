// How many datagrams one shard's trunks may send.
//
// Players need a datagram each way for every tick. A trunk needs far fewer than it would send if it could,
// since most of its datagrams are nearly empty. So trunks take what the players leave of the relay's
// allowance, and keep to it by letting messages gather for a few milliseconds.
#pragma once

#include <cmath>
#include <cstddef>

#include "base/time.h"

namespace tw {

/// All rates are in datagrams a second.
class DatagramBudget {
 public:
  /// Of datagrams that are not full, however roomy the link.
  static constexpr double kPartialMax = 10'000;
  /// No message waits longer for its flush, whatever the budget.
  static constexpr Duration kRestMax = 8ms;

  struct Reading {
    double partial = 0;  ///< Sent on trunks by flushes.
    double full = 0;     ///< Sent on trunks because they had filled. Padding is neither.
    std::size_t peers = 0;
    bool troubled = false;  ///< A peer is silent, or the link is congested.
    /// What the trunks may send and receive together. Infinite while no allowance is known.
    double room = HUGE_VAL;
    /// The same on a link that has been full, if it was datagrams that it lacked. Fewer save bytes too.
    double room_on_link = HUGE_VAL;
  };
  void review(const Reading& reading, Duration elapsed);

  /// For flushes, which carry all pulses, knocks and answers, and most of the log.
  [[nodiscard]] double partial() const { return partial_; }
  /// For what can wait, such as snapshots and padding.
  [[nodiscard]] double spare() const { return spare_; }
  /// How long each peer should leave between its flushes to us.
  [[nodiscard]] Duration rest_asked() const { return rest_asked_; }
  /// The fewest that the trunks could do with, both ways together.
  [[nodiscard]] double need() const { return need_; }

 private:
  double calm_ = 0;  ///< What flushes sent when there was last no trouble.
  double partial_ = kPartialMax;
  double spare_ = HUGE_VAL;
  double need_ = 0;
  Duration rest_asked_{};
};

}  // namespace tw
