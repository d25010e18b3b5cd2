// What one shard may spend on the classes of traffic that come after frames.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "base/traffic.h"

namespace tw {

/// Rates are in bytes a second. A message goes whole while there is any credit, so a large one is not
/// starved.
class Budgets {
 public:
  /// Until the shard has looked at its link, and whenever that has room.
  static constexpr double kBulkMax = 12'000'000;
  /// Repeats and copies may add this share to the useful traffic, and always this rate.
  static constexpr double kSpareShare = 0.2;
  static constexpr double kSpareMin = 64'000;

  static constexpr double kUnlimited = 1e12;

  struct Rates {
    double bulk = 0;
    double spectators = 0;  ///< Their scenes cross no trunk, so they keep their own account.
    double spare = 0;
  };
  void set_rates(const Rates& rates) {
    bulk_.rate = rates.bulk;
    spectators_ = rates.spectators;
    spare_.rate = rates.spare;
  }
  [[nodiscard]] double for_spectators() const { return spectators_; }

  void refill(Instant now) {
    const Duration elapsed = std::min<Duration>(now - refilled_, 1s);
    refilled_ = now;
    bulk_.refill(elapsed, kBulkSaved);
    spare_.refill(elapsed, kSpareSaved);
  }

  [[nodiscard]] bool admits(Traffic traffic) const {
    return traffic < Traffic::kBulk || (traffic == Traffic::kBulk ? bulk_ : spare_).credit > 0;
  }

  void charge(Traffic traffic, std::size_t bytes) {
    if (traffic < Traffic::kBulk) return;
    (traffic == Traffic::kBulk ? bulk_ : spare_).credit -= static_cast<double>(bytes);
    spent_ += bytes;
  }

  /// On both classes, since the shard started.
  [[nodiscard]] std::uint64_t bytes_spent() const { return spent_; }

 private:
  /// How long unused credit is kept. Bulk comes in bursts that would be a queue; trouble comes all at once.
  static constexpr Duration kBulkSaved = 5ms;
  static constexpr Duration kSpareSaved = 100ms;
  /// What went without asking is paid for, but not for longer than this.
  static constexpr double kDebtSecondsMax = 0.25;
  /// However low the rate, so that a sender which asks once a tick can use it.
  static constexpr double kSavedBytesMin = 4000;

  struct Account {
    double rate = 0;
    double credit = 0;

    void refill(Duration elapsed, Duration saved) {
      using Seconds = std::chrono::duration<double>;
      const double most = rate > 0 ? std::max(rate * Seconds(saved).count(), kSavedBytesMin) : 0;
      credit = std::clamp(credit + rate * Seconds(elapsed).count(), -rate * kDebtSecondsMax, most);
    }
  };

  Account bulk_{kBulkMax, kSavedBytesMin};
  Account spare_{kSpareMin, kSavedBytesMin};
  double spectators_ = kUnlimited;
  Instant refilled_ = kLongAgo;
  std::uint64_t spent_ = 0;
};

}  // namespace tw
