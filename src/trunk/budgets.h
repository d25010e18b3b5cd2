// What one shard may spend on the classes of traffic that come after frames.
#pragma once

#include <algorithm>
#include <utility>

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
    double repair = 0;
    double all = 0;     ///< Frames wait while more than this is sent. 0 if they need not.
    double window = 0;  ///< What `bulk` would be, if it did not grow by degrees.
  };
  void set_rates(const Rates& rates) {
    bulk_.rate = rates.bulk;
    window_debt_ = std::max(0.0, rates.window - rates.bulk) * to_seconds(kBulkSaved);
    spectators_ = rates.spectators;
    spare_.rate = rates.spare;
    repair_.rate = rates.repair;
    all_.rate = rates.all;
  }
  [[nodiscard]] double for_spectators() const { return spectators_; }

  /// `sent` is all that the shard has put on its link since it started.
  void refill(std::uint64_t sent, Instant now) {
    const Duration elapsed = std::min<Duration>(now - refilled_, 1s);
    refilled_ = now;
    bulk_.refill(elapsed, kBulkSaved);
    spare_.refill(elapsed, kSpareSaved);
    repair_.refill(elapsed, kRepairSaved);
    all_.credit -= static_cast<double>(sent - std::exchange(sent_, sent));
    all_.refill(elapsed, kFramesSaved, kFramesDebtMax);
  }

  /// Frames may run into debt, the further the longer that they have waited. So the match that has waited
  /// longest goes first, and none waits for good.
  [[nodiscard]] bool admits_frames(std::uint64_t sent, Duration waited) const {
    return all_.rate == 0 || waited >= kFramesWaitMax ||
           all_.credit + all_.rate * to_seconds(waited * kFramesDebtMax.count() / kFramesWaitMax.count()) >
               static_cast<double>(sent - sent_);
  }

  [[nodiscard]] bool admits(Traffic traffic) const {
    if (traffic == Traffic::kRepair) return repair_.credit > 0;
    return traffic < Traffic::kBulk || (traffic == Traffic::kBulk ? bulk_ : spare_).credit > 0;
  }

  /// Bulk that was asked for as one window, whose rest would be dropped. It may run into debt.
  [[nodiscard]] bool admits_window() const { return bulk_.credit + window_debt_ > 0; }

  void charge(Traffic traffic, std::size_t bytes) {
    if (traffic == Traffic::kRepair) repair_.credit -= static_cast<double>(bytes);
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
  static constexpr Duration kRepairSaved = 25ms;
  static constexpr Duration kFramesSaved = 10ms;
  /// What went without asking is paid for, but not for longer than this.
  static constexpr Duration kDebtMax = 250ms;
  static constexpr std::chrono::milliseconds kFramesDebtMax = 35ms;
  static constexpr std::chrono::milliseconds kFramesWaitMax = 350ms;
  /// However low the rate, so that a sender which asks once a tick can use it.
  static constexpr double kSavedBytesMin = 4000;

  struct Account {
    double rate = 0;
    double credit = 0;

    void refill(Duration elapsed, Duration saved, Duration debt_max = kDebtMax) {
      const double most = rate > 0 ? std::max(rate * to_seconds(saved), kSavedBytesMin) : 0;
      credit = std::clamp(credit + rate * to_seconds(elapsed), -rate * to_seconds(debt_max), most);
    }
  };

  Account bulk_{kBulkMax, kSavedBytesMin};
  Account spare_{kSpareMin, kSavedBytesMin};
  Account repair_{kUnlimited, kSavedBytesMin};
  Account all_;
  double window_debt_ = 0;
  double spectators_ = kUnlimited;
  Instant refilled_ = kLongAgo;
  std::uint64_t spent_ = 0;
  std::uint64_t sent_ = 0;
};

}  // namespace tw
