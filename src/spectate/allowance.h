// What a shard's players leave for spectators, of its time and of its link.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tw::spectate {

/// Both ceilings lie below the load at which a shard takes anything from its players.
class Allowance {
 public:
  static constexpr double kBusyMax = 0.75;
  static constexpr double kEgressMax = 0.85;
  /// Keeps spools growing, and lets the shard tell spectators to go elsewhere.
  static constexpr double kTimeShareMin = 0.03;

  /// A budget of 0 is none.
  explicit Allowance(std::uint64_t egress_bytes_per_s) : budget_(static_cast<double>(egress_bytes_per_s)) {}

  /// Once a turn. `link_room` is the bytes a second that the relay's link has left.
  /// After a long break nothing is known of the time between, and the shares stay as they were.
  void refill(Duration slept, std::uint64_t player_bytes, double link_room, Instant now) {
    const Duration elapsed = now - refilled_;
    const bool unbroken = elapsed < kBreak;
    refilled_ = now;
    free_ += slept;
    if (const double period = to_seconds(now - period_start_); !unbroken || period >= to_seconds(kPeriod)) {
      if (unbroken) {
        const double players_rate = static_cast<double>(player_bytes - player_bytes_) / period;
        time_share_ +=
            (std::max(kBusyMax - (1 - to_seconds(free_) / period), kTimeShareMin) - time_share_) / 2;
        byte_rate_ = std::max(budget_ * kEgressMax - players_rate, 0.0);
      }
      period_start_ = now;
      player_bytes_ = player_bytes;
      free_ = {};
    }
    seconds_left_ =
        std::min(seconds_left_ + time_share_ * to_seconds(elapsed), time_share_ * to_seconds(kBurst));
    const double byte_rate = budget_ > 0 ? std::min(byte_rate_, link_room) : link_room;
    bytes_left_ = std::min(bytes_left_ + byte_rate * to_seconds(elapsed), byte_rate * to_seconds(kBurst));
  }

  void spend(Duration time) {
    seconds_left_ -= to_seconds(time);
    free_ += time;
  }
  void spend(std::size_t bytes) { bytes_left_ -= static_cast<double>(bytes); }

  [[nodiscard]] double time_share() const { return time_share_; }
  [[nodiscard]] bool has_time() const { return seconds_left_ > 0; }
  [[nodiscard]] bool has_bytes() const { return bytes_left_ > 0; }

 private:
  static constexpr Duration kPeriod = 100ms;
  static constexpr Duration kBreak = 300ms;
  /// What is not used is saved for about one scene.
  static constexpr Duration kBurst = 35ms;

  double budget_;
  Instant refilled_ = kLongAgo;
  Instant period_start_ = kLongAgo;
  Duration free_{};  ///< In this period: not spent on players.
  std::uint64_t player_bytes_ = 0;
  double time_share_ = kTimeShareMin;
  double byte_rate_ = 0;
  double seconds_left_ = 0;
  double bytes_left_ = 0;
};

}  // namespace tw::spectate
