#include "game/check/cost.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <limits>

#include "game/check/stage.h"
#include "protocol/delta.h"

namespace tw::rehearsal {
namespace {

constexpr int kPasses = 3;
constexpr std::size_t kBaselineAgeTicks = 4;

// What a mesh does for one tick of a match with a jittery player: the authority's first run and its
// replays, and one step on each standby; a state saved or hashed with each; a head and a confirmed view.
constexpr double kStepsPerTick = 6;
constexpr double kViewsPerTick = 2;

// A relay's own work for one tick, whatever the game. Fitted to the Zen 3 in docs/performance.md.
constexpr double kRelayUsPerMatch = 13;
constexpr double kSocketUsPerPlayer = 6.3;
constexpr double kXdpUsPerPlayer = 2.5;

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

}  // namespace

std::string report_cost(const Game& game, const Recording& recording) {
  const tw_game& table = game.table();
  const std::vector<tw_audience> audiences = Audiences(table, recording.setup).all;
  const std::size_t ticks = recording.turns.size();
  Timings steps(ticks);
  Timings copies(ticks);
  Timings views(ticks);
  std::size_t delta_bytes = 0;

  Bytes state;
  Bytes saved;
  Bytes scratch;
  std::vector<tw_game_event> events;
  std::deque<std::vector<Bytes>> seen(
      kBaselineAgeTicks + 1, std::vector(audiences.size(), Bytes(padded_view_bytes(table.view_bytes))));
  for (int pass = 0; pass < kPasses; ++pass) {
    require(!game.init(recording.setup, state));
    delta_bytes = 0;
    for (std::size_t index = 0; index < ticks; ++index) {
      copies.time(index, [&] { saved = state; });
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

  const double game_us =
      kStepsPerTick * (steps.mean_us() + copies.mean_us()) + kViewsPerTick * views.mean_us();
  const auto matches_per_core = [&](double us_per_player) {
    const auto players = static_cast<double>(recording.setup.players.size());
    return 1e6 / table.tick_rate / (game_us + kRelayUsPerMatch + players * us_per_player);
  };
  return fmt::format(
      "step     {:.2f} us on average, {:.2f} us at most\n"
      "copy     {:.2f} us for a state\n"
      "views    {:.2f} us a tick, and {} bytes each as a delta over {} ticks\n"
      "density  an estimated {:.0f} matches per core on sockets, {:.0f} on AF_XDP; the game is {:.1f} us of "
      "a tick\n",
      steps.mean_us(), steps.max_us(), copies.mean_us(), views.mean_us(),
      delta_bytes / ticks / audiences.size(), kBaselineAgeTicks, matches_per_core(kSocketUsPerPlayer),
      matches_per_core(kXdpUsPerPlayer), game_us);
}

}  // namespace tw::rehearsal
