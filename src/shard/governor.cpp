#include "shard/governor.h"

#include "shard/census.h"

namespace tw {
namespace {

/// The share of its time that a shard may be busy before it slows any match.
constexpr double kBusyMax = 0.9;
/// The same while no frame is late. Slowing a match makes most of its frames so.
constexpr double kBusyMaxIfPunctual = 0.98;
/// As shares of that, or of the egress budget.
constexpr double kOnePathFrom = 0.9;
constexpr double kRelievedAt = 0.9;
/// As a share of what the mean match would save.
constexpr double kSavingWorthHaving = 0.25;

/// A shard that is never less behind than this is not saved by slowing its matches.
constexpr Duration kBehindMax = 20ms;
/// Thinning is worth its rewinds only if reading takes this share of the time.
constexpr double kReadingHeavy = 0.3;
/// Nine datagrams carry an input within its window, and at this share one input in fifty misses it.
constexpr double kInputsKeptMin = 0.35;
constexpr double kThinningFactor = 0.6;
constexpr double kThickeningStep = 0.1;

constexpr Duration kBeatFilled = 600us;

double seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

double Governor::unslowed(double pressure, const auto& share) const {
  for (const Authority* const match : led_) pressure += share(*match, 1) - share(*match, match->pace.stride);
  return pressure;
}

void Governor::set_strides(double pressure, double tolerated, const auto& share) {
  // Chosen afresh each time, so that no match stays slow because of who was costliest earlier.
  for (Authority* const match : led_) match->pace.stride = 1;
  if (pressure <= tolerated) return;

  // Those with the most to give give it all, before any other gives anything.
  const auto saving = [&](const Authority* match) {
    return share(*match, 1) - share(*match, Pace::kStrideMax);
  };
  std::ranges::stable_sort(led_, std::ranges::greater{}, saving);
  double total = 0;
  for (const Authority* const match : led_) total += saving(match);
  for (Authority* const match : led_) {
    // A calm match among storms would pay for their rewinds and relieve next to nothing.
    if (saving(match) * static_cast<double>(led_.size()) < total * kSavingWorthHaving) return;
    for (std::uint8_t& stride = match->pace.stride; pressure > kRelievedAt && stride < Pace::kStrideMax;
         ++stride) {
      pressure -= share(*match, stride) - share(*match, static_cast<std::uint8_t>(stride + 1));
    }
  }
}

void Governor::thin_inputs(Duration period) {
  const bool swamped = least_behind_ > kBehindMax && seconds(reading_) > kReadingHeavy * seconds(period);
  const double change = swamped                          ? inputs_kept_ * (kThinningFactor - 1)
                        : least_behind_ < kBehindMax / 2 ? kThickeningStep
                                                         : 0;
  const double kept = std::clamp(inputs_kept_ + change, kInputsKeptMin, 1.0);
  if (std::exchange(inputs_kept_, kept) != kept) context_.host.thin_inputs(1 - kept);
  reading_ = {};
  least_behind_ = Duration::max();
}

void Governor::account(const Turn& turn, Instant now) {
  context_.egress.budgets.refill(now);
  slept_ += turn.slept;
  reading_ += turn.reading;
  least_behind_ = std::min(least_behind_, turn.behind);
  const Duration period = now - period_start_;
  if (period < report::kLoadPeriod) return;
  thin_inputs(period);

  ShardCounters& counters = context_.counters;
  counters.player_datagrams_out = context_.egress.links.datagrams_sent();
  counters.player_bytes_out = context_.egress.links.bytes_sent();
  counters.trunk_bytes_out = context_.egress.trunks.bytes_sent();
  const double egress = static_cast<double>(counters.player_bytes_out - bytes_before_) / seconds(period);
  const double busy = std::clamp(1 - seconds(slept_) / seconds(period), 0.0, 1.0);
  period_start_ = now;
  slept_ = {};
  bytes_before_ = counters.player_bytes_out;

  report::Load load{.counters = counters};
  take_census(matches_, period, now, load);
  take_stock(load);
  const auto time_share = [](const Authority& match, std::uint8_t stride) {
    return seconds(match.pace.time_per_tick(stride) * match.clock().tick_rate) / kBusyMax;
  };
  const auto egress_share = [&](const Authority& match, std::uint8_t stride) {
    return match.pace.bytes_per_tick(stride) * static_cast<double>(match.clock().tick_rate) / egress_budget_;
  };
  // A period in which the thread was stopped says nothing about its load. Two long ones in a row are its
  // load.
  const bool is_long = period >= 3 * report::kLoadPeriod;
  if (std::exchange(last_period_was_long_, is_long) || !is_long) {
    busy_ += (busy - busy_) / 2;
    // It is the demand that is smoothed. The load falls when strides lengthen, and a figure that lagged
    // behind that would have them lengthened again.
    time_demand_ += (unslowed(busy / kBusyMax, time_share) - time_demand_) / 2;
  }
  const double egress_pressure = egress_budget_ > 0 ? egress / egress_budget_ : 0;
  double egress_demand = 0;
  if (egress_budget_ > 0) {
    for (const Authority* const match : led_) egress_demand += egress_share(*match, 1);
    // Now and then a period holds one frame more of a slowed match, which is no reason to slow another.
    egress_beyond_ += (unslowed(egress_pressure, egress_share) - egress_demand - egress_beyond_) / 8;
    egress_demand += egress_beyond_;
  }
  context_.one_path = std::max(busy_ / kBusyMax, egress_pressure) > kOnePathFrom;
  load.busy = std::clamp(egress_pressure * kBusyMax, busy_, 1.0);  // So that admission heeds the budget too.
  load.link_share = egress_demand;
  load.link_limit_bytes_per_s = static_cast<std::uint64_t>(egress_budget_);
  const bool punctual = std::exchange(late_before_, counters.late_ticks) == counters.late_ticks;
  const double time_tolerated = punctual && load.slowed == 0 ? kBusyMaxIfPunctual / kBusyMax : 1;
  const double egress_tolerated = load.slowed > 0 ? kRelievedAt : 1;
  if (egress_demand / egress_tolerated > time_demand_ / time_tolerated) {
    set_strides(egress_demand, egress_tolerated, egress_share);
  } else {
    set_strides(time_demand_, time_tolerated, time_share);
  }
  context_.host.report(std::move(load));
}

void Governor::take_stock(report::Load& load) {
  led_.clear();
  beat_costs_ = {};
  Duration total{};
  matches_.for_each_seat([&](Seat& seat) {
    if (Authority* const match = seat.authority()) {
      led_.push_back(match);
      load.slowed += match->pace.stride > 1 ? 1 : 0;
      const Duration cost = match->pace.time_per_tick(1);
      total += cost;
      beat_costs_[beat_in_cycle(match->next_tick())] += cost;
    }
  });
  if (!led_.empty()) typical_cost_ = total / std::ssize(led_);
}

MatchClock Governor::clock_for_new_match(std::int64_t tick_rate, Instant now) {
  // Far apart first, so that one beat's work does not run into the next's.
  constexpr std::array<std::size_t, kBeatsPerCycle> kFillingOrder{0, 4, 2, 6, 1, 5, 3, 7};
  const std::size_t beat = std::ranges::min(
      kFillingOrder, {}, [&](std::size_t at) { return std::max(beat_costs_[at] + 1ns, kBeatFilled); });
  beat_costs_[beat] += typical_cost_;

  Instant first_tick = on_the_beat(now + 1ns);
  while (beat_in_cycle(first_tick) != beat) first_tick = on_the_beat(first_tick + 1ns);
  return MatchClock::with(Tick{1}, first_tick, tick_rate);
}

}  // namespace tw
