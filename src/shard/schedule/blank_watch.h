// Finds stretches of a shard's clock in which it took no turn, and nothing at all arrived.
#pragma once

#include <optional>
#include <utility>

#include "protocol/terms.h"

namespace tw {

/// In such a blank the machine was paused, or its clock leapt. Either way no player could use the time.
class BlankWatch {
 public:
  struct Blank {
    Instant from;
    Instant to;
  };

  explicit BlankWatch(Instant now) : newest_(now) {}

  /// For each arrival, and each turn's `heard_until`. Says whether it seems to end a blank. Sockets are read
  /// one after another, so a later call may yet fill that.
  bool note(Instant heard) {
    const Instant before = std::exchange(newest_, std::max(newest_, heard));
    if (!suspected_) [[likely]] {
      if (heard - before > kOrdinaryGapMax) suspected_ = {before, heard};
      return suspected_.has_value();
    }
    if (suspected_->from < heard && heard < suspected_->to)
      (heard - suspected_->from > kOrdinaryGapMax ? suspected_->to : suspected_->from) = heard;
    return false;
  }

  /// Once all that arrived in a suspected blank has been read: what is left of it, which may have no length.
  /// If the thread stood still for longer than the arrivals, the senders were only quiet.
  std::optional<Blank> settle(Instant heard_until, Instant now) {
    if (!suspected_ || heard_until < suspected_->to) return std::nullopt;
    if (suspected_->to - suspected_->from <= kOrdinaryGapMax || now - suspected_->to > kOrdinaryGapMax)
      suspected_->from = suspected_->to;
    return std::exchange(suspected_, std::nullopt);
  }

 private:
  static constexpr Duration kOrdinaryGapMax = kRewindWindow / 3;

  Instant newest_;
  std::optional<Blank> suspected_;
};

}  // namespace tw
