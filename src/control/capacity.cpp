#include "control/capacity.h"

#include <cmath>
#include <map>

namespace tw::control {
namespace {

// Loads and costs are shares of one thread's time.

/// What our own matches and a failed neighbour's may come to.
constexpr double kBusyLimit = 0.85;
/// What our own may come to: as a rule, and at their dearest of late. Frames are late from about the second,
/// and a shared host's speed can fall by a third for a second at a time.
constexpr double kBusyPunctual = 0.7;
constexpr double kBusyPunctualAtPeak = 0.8;
/// Below this a relay takes its own players' matches whatever it holds in reserve: a certain detour for
/// them is worse than a possible squeeze, which shedding would end.
constexpr double kBusyAlwaysOpen = 0.5;
constexpr double kBusyOverloaded = 0.92;
constexpr double kBusyOverloadedIfSlowing = 0.75;
/// Longer than the rush of a mass takeover, which ends by itself.
constexpr Duration kOverloadTolerated = 3s;

/// What polling costs a thread, however few matches it has.
constexpr double kIdleBusy = 0.02;
/// How far off that may be. On a thread with few matches, it would swamp their cost.
constexpr double kBusyNoise = 0.02;
/// Until there are matches to measure, and for those whose players have yet to come.
constexpr double kGuessedCost = 0.002;

// How much of each average one report replaces.
constexpr double kBusySmoothing = 0.3;
constexpr double kCostSmoothing = 0.06;
constexpr double kPeakFading = 0.005;
/// Times the present cost. A higher peak was a stall or a flood, and would take minutes to fade.
constexpr double kPeakMax = 2;

double weight_of(const report::Load& load) {
  return load.leading + RelayLoad::kStandbyWeight * load.standing_by;
}

double joined_weight_of(const report::Load& load) {
  return weight_of(load) - load.leading_unjoined - RelayLoad::kStandbyWeight * load.standing_by_unjoined;
}

}  // namespace

Capacity::Capacity(const Context& context) : context_(context), lanes_(context.me().threads) {}

void Capacity::on(PortIndex port, report::Load load) {
  Lane& lane = lanes_.at(port - 1);
  const double busy = std::clamp(load.busy, 0.0, 1.0);
  lane.busy += kBusySmoothing * (busy - lane.busy);
  lane.mean_work += kCostSmoothing * (std::max(0.0, busy - kIdleBusy) - lane.mean_work);
  lane.mean_weight += kCostSmoothing * (weight_of(load) - lane.mean_weight);
  lane.mean_joined += kCostSmoothing * (joined_weight_of(load) - lane.mean_joined);
  // When matches leave, the load takes a while to follow. So does this weight.
  const double cost = (lane.busy - kIdleBusy) / std::max({weight_of(load), lane.mean_weight, 1.0});
  lane.peak_cost = std::min(std::lerp(lane.peak_cost, cost, kPeakFading), kPeakMax * cost);
  if (lane.busy > kBusyAlwaysOpen) lane.peak_cost = std::max(lane.peak_cost, cost);
  const bool overloaded = lane.busy > (load.slowed > 0 ? kBusyOverloadedIfSlowing : kBusyOverloaded);
  lane.overloaded_since = overloaded ? std::min(lane.overloaded_since, context_.now) : kNever;
  lane.last = std::move(load);
  lane.reported_at = context_.now;
  lane.ordered = 0;
}

double Capacity::match_cost() const {
  double work = 0;
  double weight = 0;
  double joined = 0;
  for (const Lane& lane : lanes_) {
    work += lane.mean_work;
    weight += lane.mean_weight;
    joined += lane.mean_joined;
  }
  // The guess, bent only as far as the measurements demand. A match is cheap until its players arrive, so
  // only those that have them can show that the guess is too high.
  const double noise = kBusyNoise * static_cast<double>(lanes_.size());
  const double least = (work - noise) / std::max(weight, 1.0);
  const double most = (work + noise) / std::max(joined, 1.0);
  return std::clamp(kGuessedCost, least, most);
}

/// What it would add if the worst site for us failed, and we led every match that we are first heir to.
double Capacity::reserve(double cost) const {
  std::map<SiteIndex, std::uint32_t> inherited;
  std::uint32_t worst = 0;
  for (const Lane& lane : lanes_) {
    for (const auto& [id, count] : lane.last.heir_to) {
      if (const Relay* relay = context_.mesh->find(id))
        worst = std::max(worst, inherited[relay->site] += count);
    }
  }
  // The whole cost, though we stand by for them already: each needs a new standby, and we take our share.
  return worst * cost;
}

double Capacity::committed(const Lane& lane, double cost) {
  return std::max(lane.busy, kIdleBusy + cost * weight_of(lane.last)) + cost * lane.ordered;
}

RelayLoad Capacity::load() const {
  const double cost = match_cost();
  RelayLoad load;
  double busy = 0;
  double used = 0;
  double used_at_peak = 0;
  for (const Lane& lane : lanes_) {
    load.leading += lane.last.leading + lane.ordered;
    load.standing_by += lane.last.standing_by;
    busy += lane.busy;
    used += committed(lane, cost);
    used_at_peak += committed(lane, std::max(cost, lane.peak_cost));
  }
  const auto threads = static_cast<double>(lanes_.size());
  load.busy_permille = static_cast<std::uint16_t>(1000 * busy / threads);
  load.match_microcores = static_cast<std::uint32_t>(1e6 * cost);
  if (context_.draining) return load;

  const double spare = std::max(0.0, kBusyLimit * threads - used - reserve(cost));
  const double punctual =
      std::min(kBusyPunctual * threads - used, kBusyPunctualAtPeak * threads - used_at_peak);
  const double open = std::max({0.0, std::min(spare, punctual), kBusyAlwaysOpen * threads - used});
  load.spare_millicores = static_cast<std::uint32_t>(1000 * spare);
  load.room = static_cast<std::uint32_t>(std::min(open / cost, 1e6));
  // However dear the last matches were, an empty relay can try another.
  if (load.leading == 0 && busy < kBusyAlwaysOpen * threads) load.room = std::max(load.room, 1U);
  return load;
}

std::optional<PortIndex> Capacity::admit(bool pinned) {
  if (!pinned && load().room == 0) return std::nullopt;
  const double cost = match_cost();
  // Counts, which are exact, decide among lanes that are all lightly loaded: there `busy` is mostly noise.
  const auto lane = std::ranges::min_element(lanes_, {}, [&](const Lane& each) {
    return std::max(each.busy - kBusyAlwaysOpen / 2, 0.0) + cost * (weight_of(each.last) + each.ordered);
  });
  ++lane->ordered;
  return static_cast<PortIndex>(1 + (lane - lanes_.begin()));
}

std::bitset<256> Capacity::shedding() const {
  std::bitset<256> ports;
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    ports[index + 1] = context_.now - lanes_[index].overloaded_since >= kOverloadTolerated;
  }
  return ports;
}

bool Capacity::is_empty(Instant since) const {
  return std::ranges::all_of(lanes_, [&](const Lane& lane) {
    return lane.reported_at > since + report::kLoadPeriod &&
           lane.last.leading + lane.last.standing_by + lane.ordered == 0;
  });
}

std::vector<report::Load> Capacity::reports() const {
  std::vector<report::Load> loads;
  loads.reserve(lanes_.size());
  for (const Lane& lane : lanes_) loads.push_back(lane.last);
  return loads;
}

}  // namespace tw::control
