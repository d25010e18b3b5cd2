#include "game/check/cost.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <limits>

#include "game/check/stage.h"
#include "protocol/delta.h"
#include "state/state_changes.h"
#include "state/state_copies.h"

namespace tw::rehearsal {
namespace {

constexpr int kPasses = 3;
constexpr std::size_t kBaselineAgeTicks = 4;

/// A core serves many matches in turn, so each finds its state gone from the nearest caches.
constexpr std::size_t kCrowdMax = 48;
constexpr std::size_t kCrowdBytesMax = 16 << 20;
constexpr std::size_t kCrowdTicksMax = 600;
/// The states that an authority holds, from the confirmed tick to the head.
constexpr std::size_t kStatesHeld = 8;

// These are fitted to the machine and the trials in docs/performance.md.
/// A relay's own work for one tick, whatever the game, over a match's three seats.
constexpr double kRelayUsPerMatch = 18;
constexpr double kSocketUsPerPlayer = 6;
constexpr double kXdpUsPerPlayer = 3;
/// For each microsecond of the authority's first run: its rewinds, the standbys' checkpoints, and the rest
/// of the relay's work, which the game drives out of the caches.
constexpr double kGameUsPerUs = 2.6;
/// Of the cores of four sites: one site is lost, and admission keeps the rest this busy at most.
constexpr double kUsableShare = 0.75 * 0.7;

/// Each tick keeps its best time, so that being preempted in one pass does not count.
class Timings {
 public:
  explicit Timings(std::size_t ticks) : best_us_(ticks, std::numeric_limits<double>::max()) {}

  void time(std::size_t index, const auto& work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    const std::chrono::duration<double, std::micro> taken = std::chrono::steady_clock::now() - start;
    best_us_[index] = std::min(best_us_[index], taken.count());
  }

  [[nodiscard]] double mean_us() const {
    double mean = 0;
    for (const double each : best_us_) mean += each / static_cast<double>(best_us_.size());
    return mean;
  }
  [[nodiscard]] double max_us() const { return std::ranges::max(best_us_); }

 private:
  std::vector<double> best_us_;
};

void require(bool succeeded) {
  if (!succeeded) throw Flaw(Game::last_failure());
}

/// What an authority spends on the game in a tick that needs no rewind.
double time_in_a_crowd(const Game& game, const Recording& recording, std::span<const tw_audience> audiences) {
  const std::size_t crowd = std::clamp<std::size_t>(kCrowdBytesMax / game.table().state_bytes, 1, kCrowdMax);
  const std::size_t ticks = std::min(recording.turns.size(), kCrowdTicksMax);
  Bytes first;
  require(!game.init(recording.setup, first));
  Bytes view(game.table().view_bytes);
  std::vector<tw_game_event> events;
  Timings timings(ticks);
  const auto play = [&](auto matches) {
    for (std::size_t tick = 0; tick < ticks; ++tick) {
      const std::size_t head = std::min(tick + 1, kStatesHeld);
      timings.time(tick, [&] {
        for (auto& states : matches) {
          require(states.step(head, recording.turns[tick].plain(), events).has_value());
          for (const tw_audience audience : audiences) require(game.view(states.state(head), audience, view));
          states.forget(head == kStatesHeld ? 1 : 0);
        }
      });
    }
  };
  for (int pass = 0; pass < kPasses; ++pass) {
    game.marks_writes() ? play(std::vector(crowd, StateChanges(game, first)))
                        : play(std::vector(crowd, StateCopies(game, first)));
  }
  return timings.mean_us() / static_cast<double>(crowd);
}

}  // namespace

std::string report_cost(const Game& game, const Recording& recording) {
  const tw_game& table = game.table();
  const std::vector<tw_audience> audiences = Audiences(table, recording.setup).all;
  const std::size_t ticks = recording.turns.size();
  Timings steps(ticks);
  Timings views(ticks);
  std::size_t delta_bytes = 0;

  StateBytes state;
  Bytes scratch;
  std::vector<tw_game_event> events;
  std::deque<std::vector<Bytes>> seen(
      kBaselineAgeTicks + 1, std::vector(audiences.size(), Bytes(padded_view_bytes(table.view_bytes))));
  for (int pass = 0; pass < kPasses; ++pass) {
    require(!game.init(recording.setup, state));
    delta_bytes = 0;
    for (std::size_t index = 0; index < ticks; ++index) {
      steps.time(index, [&] { require(game.step(state, recording.turns[index].plain(), events)); });
      std::rotate(seen.begin(), seen.begin() + 1, seen.end());
      views.time(index, [&] {
        for (std::size_t each = 0; each < audiences.size(); ++each) {
          require(game.view(state, audiences[each], seen.back()[each]));
          delta_bytes += write_delta(seen.front()[each], seen.back()[each], scratch).size();
        }
      });
    }
  }

  const double game_us = time_in_a_crowd(game, recording, audiences);
  const auto matches_per_core = [&](double us_per_player) {
    const auto players = static_cast<double>(recording.setup.players.size());
    return kUsableShare * 1e6 / table.tick_rate /
           (kGameUsPerUs * game_us + kRelayUsPerMatch + players * us_per_player);
  };
  return fmt::format(
      "step     {:.2f} us on average, {:.2f} us at most\n"
      "views    {:.2f} us a tick, and {} bytes each as a delta over {} ticks\n"
      "tick     {:.1f} us among other matches, with its copy, hash and views\n"
      "plan     for about {:.0f} matches per core on sockets, {:.0f} on AF_XDP, so as to outlast the loss of "
      "one site in four\n",
      steps.mean_us(), steps.max_us(), views.mean_us(), delta_bytes / ticks / audiences.size(),
      kBaselineAgeTicks, game_us, matches_per_core(kSocketUsPerPlayer), matches_per_core(kXdpUsPerPlayer));
}

}  // namespace tw::rehearsal
