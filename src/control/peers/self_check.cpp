#include "control/peers/self_check.h"

namespace tw::control {
namespace {

/// A single fault is complained of for this long, in which every listed relay hears several beacons.
constexpr std::chrono::minutes kRemembered{15};
constexpr Duration kRateSpan = 5min;

}  // namespace

std::uint64_t SelfCheck::increase(std::uint64_t Totals::*total, Duration span, Duration ago) const {
  const auto as_of = [&](Duration before) {
    const auto later = std::ranges::upper_bound(history_, history_.back().at - before, {}, &Totals::at);
    return later == history_.begin() ? 0 : (*std::prev(later)).*total;
  };
  return as_of(ago) - as_of(ago + span);
}

void SelfCheck::review(const Reading& reading, Instant now) {
  Totals totals{.at = now, .results_saved = reading.results_saved, .pieces_short = reading.pieces_short};
  std::uint64_t booked = 0;
  complaints_ = {};
  const auto complain_if = [&](bool wrong, Complaint complaint) {
    if (wrong) complaints_.add(complaint);
  };
  for (const report::Load& load : reading.shards) {
    totals.ticks += load.counters.ticks;
    totals.late_ticks += load.counters.late_ticks;
    totals.gated_ticks += load.counters.gated_ticks;
    totals.takeovers += load.counters.takeovers;
    for (const auto& [version, build] : load.counters.builds) {
      totals.divergences += build.divergences;
      totals.game_faults += build.game_faults;
    }
    booked += load.memory_booked;
    complain_if(load.lacking_a_seat > 0, Complaint::kSeatsLacking);
    complain_if(load.slowed > 0, Complaint::kFramesSlowed);
  }
  history_.push_back(totals);
  while (history_.size() > 1 && history_[1].at <= now - kRemembered) history_.pop_front();

  const std::uint64_t ticks = increase(&Totals::ticks, kRateSpan);
  complain_if(1000 * increase(&Totals::late_ticks, kRateSpan) > ticks, Complaint::kTicksLate);
  complain_if(200 * increase(&Totals::gated_ticks, kRateSpan) > ticks, Complaint::kTicksGated);
  int minutes_with_takeovers = 0;
  for (std::chrono::minutes ago{0}; ago < kRemembered; ++ago)
    minutes_with_takeovers += increase(&Totals::takeovers, 1min, ago) > 0 ? 1 : 0;
  complain_if(minutes_with_takeovers > 3, Complaint::kRepeatedTakeovers);
  complain_if(reading.results_unsaved > 0 && increase(&Totals::results_saved, kPeriod) == 0,
              Complaint::kResultsUnsaved);
  complain_if(reading.seat_memory_bytes != 0 && 10 * booked >= 7 * reading.seat_memory_bytes,
              Complaint::kMemoryFilling);
  complain_if(increase(&Totals::divergences, kRemembered) > 0, Complaint::kGameDiverges);
  complain_if(increase(&Totals::game_faults, kRemembered) > 0, Complaint::kGameFaults);
  complain_if(increase(&Totals::pieces_short, 10min) > 0, Complaint::kRecordingsAtRisk);
}

}  // namespace tw::control
