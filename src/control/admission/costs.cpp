#include "control/admission/costs.h"

#include <array>
#include <cmath>

#include "mesh/cover.h"

namespace tw::control {
namespace {

/// How much of each average one round of reports replaces.
constexpr double kSmoothing = 0.1;
/// A mesh that is asked for too much takes matches whenever they seem cheap, and cannot give them back. So a
/// cost falls by half the way in 20 s, unless it was so far above the present one that it was a stall.
constexpr double kPeakFading = 0.0035;
constexpr double kPeakMax = 1.2;
/// An average is never further than that above what two reports have shown in so many rounds. Or
/// a machine that has run slowly would seem to for as long again. Reports of less weight prove nothing cheap.
constexpr double kRoundsRemembered = 8;
constexpr double kTellingWeight = 0.2;

/// Leading a game that nobody has measured. A thread tries four at first.
constexpr double kUnmeasuredGame = 0.1;
/// A match's packets on sockets, until there are players to measure. It weighs as much as a few matches a
/// thread.
constexpr double kGuessedPackets = 0.004;
constexpr double kGuessWeight = 2;
/// A standby's packets, as a share of an authority's.
constexpr double kStandbyPackets = 0.1;
/// Until its players come, a match is stepped once a tick, and neither rewinds nor makes frames.
constexpr double kUnjoinedTurn = 0.3;
/// The packets of a seat without players, which still has its trunks, as a share of a full authority's.
constexpr double kEmptyPackets = 0.1;
/// Once a report of this weight has come, the game is judged by matches that have players.
constexpr double kPlayedWeight = 0.5;
/// A cost above an unknown game's is believed for as long as it has been measured, within these bounds.
constexpr double kTrustMinSeconds = 1;
constexpr double kTrustMaxSeconds = 60;
/// A standby's turns as a share of an authority's, until there is one to measure.
constexpr double kStandbyTurn = 0.2;
/// Below this load, a relay's own costs are too high and too coarse to be remembered, or to overrule a
/// peer's.
constexpr double kBusyWellMeasured = 0.45;
constexpr double kSeatsWellMeasured = 5;

/// Waits of up to this share of the time are mostly late wake-ups, which do not grow with the work. They stay
/// in the costs.
constexpr double kWaitingOrdinary = 0.1;
/// A thread with less work than this wakes as often as a full one, and waits each time.
constexpr double kWorkBehindWaitsMin = 0.25;
/// A cost that falls this fast is still held up by its peak.
constexpr double kRunningSmoothing = 0.3;

/// How many times cheaper each match's packets would be with so many matches that they were well measured.
/// Waking, trunks and system calls are shared, so `untimed` grows about as the square root of `turns` does.
double economy_of_scale(double turns, double untimed) {
  const double root = untimed + std::sqrt(untimed * untimed + 4 * std::max(turns, 0.0) * kBusyWellMeasured);
  return root > 0 ? std::max(1.0, 2 * kBusyWellMeasured / root) : 1;
}

std::uint32_t microcores(double cores) {
  return static_cast<std::uint32_t>(std::clamp(1e6 * cores, 1.0, 1e7));
}

/// How much a report counts. Matches without players say little of what full ones cost.
double weight_of(double joined, double timed) {
  return timed > 0 ? std::pow(joined / timed, 2) : 0;
}

}  // namespace

SeatCosts Cost::published() const {
  return {microcores(leading), microcores(standing_by)};
}

void Costs::Ratio::note(double more_time, double more_seats, double threads, double weight) {
  time = std::lerp(time, more_time, weight * kSmoothing / threads);
  seats = std::lerp(seats, more_seats, weight * kSmoothing / threads);
  if (weight < kTellingWeight) return;
  if (static_cast<double>(latest.size()) >= kRoundsRemembered * threads) latest.erase(latest.begin());
  latest.push_back(more_time / more_seats);
  // One alone may have been a stall, or a call that hung.
  std::array<double, 2> dearest{};
  std::ranges::partial_sort_copy(latest, dearest, std::greater{});
  if (latest.size() > 1) time = std::min(time, kPeakMax * std::max(dearest[1], 0.0) * seats);
}

double Costs::essential_busy(const report::Load& load) {
  double busy = load.busy;
  for (const report::GameLoad& game : load.games) busy -= game.replaying;
  return std::clamp(busy, 0.0, 1.0);
}

double Costs::unusual_waiting(const report::Load& load) {
  return std::clamp(2 * (load.waiting - kWaitingOrdinary), 0.0, load.waiting);
}

double Costs::running_share(double busy, double waiting) {
  const double work = std::max(busy - waiting, kWorkBehindWaitsMin);
  return work / (work + waiting);
}

bool Costs::is_dear(const GameCosts& costs) const {
  return costs.leading.known() && costs.leading.value() + packets() > kUnmeasuredGame;
}

void Costs::note_leading(GameCosts& costs, const report::GameLoad::Role& led, double running) const {
  if (costs.is_doubted()) {
    costs.leading = {};
    costs.played = false;
    costs.peak = 0;
  }
  const double weight = weight_of(led.joined, led.timed);
  costs.played = costs.played || weight > kPlayedWeight;
  if (costs.played && weight == 0) return;
  costs.leading.note(running * led.time, std::lerp(led.joined, led.timed, kUnjoinedTurn), threads_,
                     costs.played ? weight : 1);
  // One period makes up for what note() takes off.
  const double trust_s = is_dear(costs) ? costs.trust_s + 2 * to_seconds(report::kLoadPeriod) / threads_ : 0;
  costs.trust_s = std::clamp(trust_s, kTrustMinSeconds, kTrustMaxSeconds);
}

void Costs::note(const report::Load& load) {
  const double running = load.busy > 0 ? 1 - unusual_waiting(load) / load.busy : 1;
  running_ =
      std::lerp(running_, running_share(load.busy, unusual_waiting(load)), kRunningSmoothing / threads_);
  double untimed = running * load.busy - kIdleBusy;
  double seats = 0;
  double seats_if_full = 0;
  double empty = 0;
  for (const report::GameLoad& game : load.games) {
    const report::GameLoad::Role& led = game.leading;
    const report::GameLoad::Role& followed = game.standing_by;
    untimed -= running * (led.time + followed.time + game.replaying);
    seats += led.joined + kStandbyPackets * followed.joined;
    seats_if_full += led.timed + kStandbyPackets * followed.timed;
    empty += led.timed - led.joined + (followed.timed - followed.joined) / 2;
    GameCosts& costs = games_[game.game];
    if (game.brief > 0)
      costs.brief = std::max(game.brief, std::lerp(costs.brief, game.brief, kSmoothing / threads_));
    if (led.timed > 0) note_leading(costs, led, running);
    if (followed.timed == 0) continue;
    costs.standing_by.note(running * followed.time, followed.timed, threads_);
    costs.replay.note(running * game.replaying, followed.timed, threads_);
    if (costs.replay.seats > kSeatsWellMeasured)
      costs.most_replay = std::max(costs.most_replay, costs.replay.value());
  }
  if (seats > 0) {
    const double each = untimed / (seats + kEmptyPackets * empty);
    const double if_full = each / economy_of_scale(running * load.busy - kIdleBusy - untimed, untimed);
    // A probe's padding takes time too, which is not the matches'.
    packets_.note(seats * std::min(each, std::max(if_full, kGuessedPackets)), seats, threads_,
                  weight_of(seats, seats_if_full) * std::pow(1 - load.padding_share, 4));
  }
  mean_busy_ = std::lerp(mean_busy_, load.busy, kSmoothing / threads_);

  for (auto& [version, costs] : games_) {
    if (!costs.leading.known()) continue;
    if (is_dear(costs)) costs.trust_s -= to_seconds(report::kLoadPeriod) / threads_;
    const double lately = (costs.leading.value() + packets()) / running_;
    const double faded = std::lerp(costs.peak, lately, kPeakFading / threads_);
    // A lull may take the load below what is well measured, and that is just when the peak is needed.
    if (is_well_measured()) {
      costs.peak = std::clamp(faded, lately, kPeakMax * lately);
    } else {
      costs.peak = std::min({costs.peak, faded, kPeakMax * lately});
    }
  }
}

void Costs::hear(RelayId peer, std::span<const GameVersion> games, std::span<const SeatCosts> costs) {
  for (std::size_t index = 0; index < std::min(games.size(), costs.size()); ++index) {
    const auto game = games_.find(games[index]);
    if (game == games_.end()) continue;
    // The cheapest is the one whose fixed costs are spread over the most matches.
    SeatCosts& least = game->second.least_of_peers;
    RelayId& cheapest = game->second.cheapest_peer;
    if (costs[index].leading == 0) {
      game->second.peers.erase(peer);
      if (cheapest == peer) cheapest = kNoRelay;
      continue;
    }
    game->second.peers[peer] = costs[index];
    if (cheapest == kNoRelay || cheapest == peer || costs[index].leading < least.leading)
      std::tie(cheapest, least) = std::pair(peer, costs[index]);
  }
}

void Costs::keep_only(const Mesh& mesh, const GameList& games) {
  std::erase_if(
      games_, [&](const auto& entry) { return std::ranges::count(games, entry.first, &Game::version) == 0; });
  for (const auto& game : games) {
    std::erase_if(games_[game->version()].peers,
                  [&](const auto& entry) { return mesh.find(entry.first) == nullptr; });
  }
}

bool Costs::is_well_measured() const {
  return mean_busy_ > kBusyWellMeasured && packets_.seats > kSeatsWellMeasured;
}

double Costs::packets() const {
  return (std::max(0.0, packets_.time) + kGuessWeight * kGuessedPackets) / (packets_.seats + kGuessWeight);
}

Cost Costs::cost_of(const GameCosts& game) const {
  const double each = packets();
  const double guess =
      game.brief > 0 ? std::min(game.brief / kUnjoinedTurn + each, kUnmeasuredGame) : kUnmeasuredGame;
  Cost cost{guess, kStandbyPackets * guess};
  if (const SeatCosts& told = game.least_of_peers; told.leading > 0)
    cost = {1e-6 * told.leading / running_, 1e-6 * told.standing_by / running_};
  if (game.is_measured() || (game.is_doubted() && game.peers.empty())) {
    cost.leading = std::max((game.leading.value() + each) / running_, game.peak);
    cost.standing_by = (kStandbyPackets * each + kStandbyTurn * game.leading.value()) / running_;
  }
  if (game.standing_by.known())
    cost.standing_by = (game.standing_by.value() + kStandbyPackets * each) / running_;
  cost.replay = game.most_replay;
  return cost;
}

Cost Costs::of(const GameVersion& game) const {
  const auto found = games_.find(game);
  return found != games_.end() ? cost_of(found->second) : cost_of({});
}

Cost Costs::to_try(const GameVersion& game) const {
  const Cost cost = of(game);
  const auto found = games_.find(game);
  if (found == games_.end() || found->second.is_measured() || !found->second.peers.empty()) return cost;
  const Cost unknown = cost_of({});
  return {std::min(cost.leading, unknown.leading), std::min(cost.standing_by, unknown.standing_by),
          cost.replay};
}

/// Its own players' lines decide how much its matches rewind. But this machine may be the slower.
double Costs::to_inherit(RelayId authority, const GameVersion& game) const {
  const auto found = games_.find(game);
  if (found == games_.end()) return kUnmeasuredGame;
  const GameCosts& costs = found->second;
  const double here = cost_of(costs).leading;
  const auto told = costs.peers.find(authority);
  if (told == costs.peers.end()) return here;
  const double there = 1e-6 * told->second.leading / running_;
  return costs.is_measured() && is_well_measured() ? std::max(here, there) : there;
}

std::vector<SeatCosts> Costs::published(const GameList& games) const {
  std::vector<SeatCosts> costs;
  costs.reserve(games.size());
  for (const auto& game : games) {
    const auto found = games_.find(game->version());
    const bool measured = found != games_.end() && found->second.is_measured();
    const Cost cost = measured ? cost_of(found->second) : Cost{};
    costs.push_back(measured ? Cost{running_ * cost.leading, running_ * cost.standing_by}.published()
                             : SeatCosts{});
  }
  return costs;
}

}  // namespace tw::control
