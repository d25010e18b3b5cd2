#pragma once

#include <atomic>

#include "base/prefetch.h"
#include "lab/mesh/interval_log.h"
#include "lab/scenario/observations.h"

namespace tw::lab {

/// One direction of a relay's own link. Its players, spectators and trunks share it, so every thread that
/// carries their datagrams does. It takes no lock for a datagram, since some of those threads run only when
/// the machine is idle.
class alignas(kCacheLineBytes) RelayLine {
 public:
  /// A datagram that waits longer than this marks the line as full.
  static constexpr Duration kWaitOrdinary = 20ms;

  void set(const Bottleneck& bottleneck, bool timed);
  /// The other direction, whose allowance of datagrams it draws on. It must outlive this.
  void share_allowance(RelayLine& other) { spent_until_ = other.spent_until_; }
  [[nodiscard]] bool limits() const {
    return bit_s_.load(std::memory_order_relaxed) > 0 || datagrams_s_.load(std::memory_order_relaxed) > 0;
  }

  /// When the datagram comes out, or nothing if it is dropped. `now` is the present, not the datagram's own
  /// time: those reach the threads out of order.
  std::optional<Instant> pass(Instant now, std::size_t payload_bytes);

  /// Of the timed part.
  [[nodiscard]] LineFigures figures() const { return {bytes_, dropped_}; }
  /// When it dropped datagrams or kept them waiting.
  [[nodiscard]] Intervals full_times() const { return full_times_.all(); }

 private:
  std::optional<Instant> allow(const Bottleneck& bottleneck, Instant now);
  void note_full(Instant now, Instant until);

  std::atomic<double> bit_s_ = 0;
  std::atomic<Duration> buffer_{};
  std::atomic<double> datagrams_s_ = 0;
  std::atomic<bool> timed_ = false;
  std::atomic<Instant> empty_at_{};
  std::atomic<Instant> own_spent_until_{};
  std::atomic<Instant>* spent_until_ = &own_spent_until_;
  std::atomic<std::uint64_t> bytes_ = 0;
  std::atomic<std::uint64_t> dropped_ = 0;
  std::atomic<Instant> noted_until_{};
  IntervalLog full_times_;
};

}  // namespace tw::lab
