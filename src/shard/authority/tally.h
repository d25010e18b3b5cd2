// How punctual one match's frames are, for the shard's counters and the activity feed.
#pragma once

#include "exchange/exchange.h"

namespace tw {

class Tally {
 public:
  static constexpr Duration kLateAfter = 4ms;

  Tally(ShardCounters& counters, const MatchId& match, Epoch epoch, Instant now)
      : counters_(counters),
        line_{.kind = report::Activity::Kind::kTally, .match = match, .epoch = epoch},
        report_at_(now + kPeriod) {}

  void came_due(std::int64_t ticks) {
    counters_.ticks += ticks;
    line_.ticks += static_cast<std::uint32_t>(ticks);
  }

  /// One replay served this many ticks.
  void stepped(std::int64_t ticks, std::int64_t steps, std::int64_t replayed) {
    const auto per_tick = static_cast<std::size_t>((steps + ticks - 1) / ticks);
    counters_.ticks_by_steps[std::min(per_tick, counters_.ticks_by_steps.size() - 1)] += ticks;
    if (replayed > kDeepReplayTicks) line_.deep_ticks += static_cast<std::uint32_t>(ticks);
  }

  void late(std::int64_t ticks, Instant first_due) {
    if (ticks <= 0) return;
    trouble(first_due);
    counters_.late_ticks += ticks;
    line_.late_ticks += static_cast<std::uint32_t>(ticks);
  }

  void gated(Instant due) {
    trouble(due);
    ++counters_.gated_ticks;
    ++line_.gated_ticks;
  }

  void report_if_due(ShardHost& host, Instant now) {
    if (now >= report_at_) report(host, now);
  }

  void report(ShardHost& host, Instant now) {
    if (line_.late_ticks + line_.gated_ticks == 0) line_.at = now;
    if (line_.ticks + line_.late_ticks > 0) host.report(line_);
    line_ = {.kind = line_.kind, .match = line_.match, .epoch = line_.epoch};
    report_at_ = now + kPeriod;
  }

 private:
  static constexpr Duration kPeriod = 2s;
  static constexpr Duration kTroublePeriod = 80ms;
  static constexpr std::int64_t kDeepReplayTicks = 3;

  void trouble(Instant due) {
    if (line_.late_ticks + line_.gated_ticks != 0) return;
    line_.at = due;
    report_at_ = std::min(report_at_, due + kTroublePeriod);
  }

  ShardCounters& counters_;
  report::Activity line_;
  Instant report_at_;
};

}  // namespace tw
