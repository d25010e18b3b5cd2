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

  /// Once all that arrived in a suspected blank has been read: the time to slip over, which may be none. It
  /// lasts until this turn, like any slip. If the thread stood still for much longer than the arrivals, the
  /// senders were only quiet.
  std::optional<Blank> settle(Instant heard_until, Instant now) {
    if (!suspected_ || heard_until < suspected_->to) return std::nullopt;
    const Blank seen = *suspected_;
    suspected_.reset();
    const bool is_real = seen.to - seen.from > kOrdinaryGapMax && now - seen.to <= kOrdinaryGapMax;
    return Blank{is_real ? seen.from : now, now};
  }

 private:
  static constexpr Duration kOrdinaryGapMax = kRewindWindow / 3;

  Instant newest_;
  std::optional<Blank> suspected_;
};

}  // namespace tw
