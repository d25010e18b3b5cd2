// How one match's players fare, for the shard's counters. It reads figures that are kept anyway.
#pragma once

#include "exchange/exchange.h"
#include "session/sessions.h"

namespace tw {

class PlayerTally {
 public:
  /// What the ledger holds already was counted by an earlier authority.
  explicit PlayerTally(const Ledger& ledger) : counted_(totals_of(ledger)) {}

  /// Adds what the ledger has gained since the last call.
  void count(const Ledger& ledger, PlayerCounters& counters) {
    const PlayerCounters::Totals totals = totals_of(ledger);
    for (std::size_t kind = 0; kind < totals.size(); ++kind) {
      // A broken game's last inputs are taken back.
      counters.totals[kind] += totals[kind] - std::min(totals[kind], counted_[kind]);
      counted_[kind] = std::max(counted_[kind], totals[kind]);
    }
  }

  /// Call it at even intervals.
  static void sample_round_trips(const Ledger& ledger, const Sessions& sessions, PlayerCounters& counters) {
    for (std::size_t player = 0; player < ledger.players().size(); ++player) {
      const entry::Metered lately = sessions.lately(static_cast<PlayerIndex>(player));
      if (lately.ticks != 0) counters.note_round_trip(lately.rtt_ms());
    }
  }

 private:
  static PlayerCounters::Totals totals_of(const Ledger& ledger) {
    PlayerCounters::Totals totals{};
    const auto add = [&](const PlayerFigures& figures) {
      totals[PlayerCounters::kInputs] += figures.inputs;
      totals[PlayerCounters::kLateInputs] += figures.late_inputs;
      totals[PlayerCounters::kMovedInputs] += figures.moved_inputs;
      totals[PlayerCounters::kRefusedInputs] += figures.refused_inputs;
      totals[PlayerCounters::kSkippedFrames] += figures.lag.skipped_frames;
      totals[PlayerCounters::kWaitedMs] += figures.lag.waited_ms;
      totals[PlayerCounters::kOwnWaitedMs] += figures.lag.own_waited_ms;
    };
    for (const Ledger::Player& player : ledger.players()) add(player.figures);
    for (const OrderBook::Replacement& replacement : ledger.orders().replacements) add(replacement.figures);
    return totals;
  }

  PlayerCounters::Totals counted_;
};

}  // namespace tw
