#include "shard/governor.h"

namespace tw {
namespace {

/// The share of its time that a shard may be busy before it slows any match.
constexpr double kBusyMax = 0.9;
/// As shares of that, or of the egress budget.
constexpr double kOnePathFrom = 0.9;
constexpr double kRelievedAt = 0.9;
constexpr double kRestoredUpTo = 0.85;

constexpr Duration kBeatFilled = 600us;
/// A frame costs about this much again in the kernel, which the match's own timer does not see.
constexpr Duration kSendingCost = 20us;

double seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

void Governor::set_strides(double pressure, const auto& share) {
  const auto part = [&](const Authority* match) { return share(*match) / match->pace.stride; };
  if (pressure > 1) {
    // Those that cost the most for each frame give way, all the way, before any cheaper one does.
    std::ranges::stable_sort(led_, std::ranges::greater{},
                             [&](const Authority* match) { return share(*match); });
    for (Authority* const match : led_) {
      while (pressure > kRelievedAt && match->pace.stride < Pace::kStrideMax) {
        const double before = part(match);
        ++match->pace.stride;
        pressure -= before - part(match);
      }
    }
    return;
  }
  std::erase_if(led_, [](const Authority* match) { return match->pace.stride == 1; });
  std::ranges::stable_sort(led_, {}, [&](const Authority* match) { return share(*match); });
  for (Authority* const match : led_) {
    pressure += share(*match) / (match->pace.stride - 1) - part(match);
    if (pressure > kRestoredUpTo) return;
    --match->pace.stride;
  }
}

void Governor::account(Duration slept, Instant now) {
  slept_ += slept;
  const Duration period = now - period_start_;
  if (period < report::kLoadPeriod) return;

  ShardCounters& counters = commons_.counters;
  counters.player_datagrams_out = commons_.post.links.datagrams_sent();
  counters.player_bytes_out = commons_.post.links.bytes_sent();
  counters.trunk_bytes_out = commons_.post.trunks.bytes_sent();
  const double egress = static_cast<double>(counters.player_bytes_out - bytes_before_) / seconds(period);
  // A period in which the thread was stopped says nothing about its load.
  if (period < 3 * report::kLoadPeriod) {
    busy_ += (std::clamp(1 - seconds(slept_) / seconds(period), 0.0, 1.0) - busy_) / 2;
  }
  period_start_ = now;
  slept_ = {};
  bytes_before_ = counters.player_bytes_out;

  report::Load load{.busy = busy_, .counters = counters};
  take_stock(load);
  const double time_pressure = busy_ / kBusyMax;
  const double egress_pressure = egress_budget_ > 0 ? egress / egress_budget_ : 0;
  commons_.one_path = std::max(time_pressure, egress_pressure) > kOnePathFrom;
  if (egress_pressure > time_pressure) {
    load.busy = std::min(1.0, egress_pressure * kBusyMax);  // So that admission heeds the budget too.
    set_strides(egress_pressure, [&](const Authority& match) {
      return static_cast<double>(match.pace.frame_bytes * match.clock().tick_rate) / egress_budget_;
    });
  } else {
    set_strides(time_pressure, [](const Authority& match) {
      return seconds((match.pace.frame_cost + kSendingCost) * match.clock().tick_rate) / kBusyMax;
    });
  }
  commons_.host.report(std::move(load));
}

void Governor::take_stock(report::Load& load) {
  led_.clear();
  beat_costs_ = {};
  Duration total{};
  rooms_.for_each_seat([&](Seat& seat) {
    if (Authority* const match = seat.authority()) {
      led_.push_back(match);
      load.slowed += match->pace.stride > 1 ? 1 : 0;
      total += match->pace.frame_cost;
      beat_costs_[beat_in_cycle(match->next_tick())] += match->pace.frame_cost + kSendingCost;
      return;
    }
    if (seat.adrift(period_start_) || seat.group().log().closed()) return;
    ++load.standing_by;
    const SeatId authority = seat.group().last_authority().id;
    const std::vector<SeatId>& seats = seat.group().log().seating().seats;
    const auto heir = std::ranges::find_if(seats, [&](SeatId id) { return id != authority; });
    if (heir == seats.end() || *heir != seat.group().self()) return;
    const auto known =
        std::ranges::find(load.heir_to, authority.relay, &std::pair<RelayId, std::uint32_t>::first);
    ++(known != load.heir_to.end() ? *known : load.heir_to.emplace_back(authority.relay, 0)).second;
  });
  load.leading = static_cast<std::uint32_t>(led_.size());
  typical_cost_ = total / std::max<std::int64_t>(1, std::ssize(led_)) + kSendingCost;
}

MatchClock Governor::clock_for_new_match(std::int64_t tick_rate, Instant now) {
  // Far apart first, so that one beat's work does not run into the next's.
  constexpr std::array<std::size_t, kBeatsPerCycle> kFillingOrder{0, 4, 2, 6, 1, 5, 3, 7};
  const std::size_t beat = std::ranges::min(
      kFillingOrder, {}, [&](std::size_t at) { return std::max(beat_costs_[at] + 1ns, kBeatFilled); });
  beat_costs_[beat] += std::max(typical_cost_, kSendingCost);

  Instant first_tick = on_the_beat(now + 1ns);
  while (beat_in_cycle(first_tick) != beat) first_tick = on_the_beat(first_tick + 1ns);
  return MatchClock::with(Tick{1}, first_tick, tick_rate);
}

}  // namespace tw
