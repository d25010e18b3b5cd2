#include "game/check/cost.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <limits>
#include <thread>

#include "game/check/plan.h"
#include "game/check/stage.h"
#include "game_host/process_host.h"
#include "match/first_state.h"
#include "match/rollback.h"
#include "protocol/delta.h"

namespace tw::rehearsal {
namespace {

constexpr int kPasses = 3;
constexpr std::size_t kBaselineAgeTicks = 4;

/// A core serves many matches in turn, so each finds its state gone from the nearest caches.
constexpr std::size_t kCrowdMax = 48;
constexpr std::size_t kCrowdBytesMax = 16 << 20;
constexpr std::size_t kCrowdTicksMax = 300;
constexpr int kCrowdPasses = 2;
constexpr std::size_t kMatchesPerBeat = 6;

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

/// What an authority spends on the game in a tick that needs no rewind, in child processes as in a relay.
std::optional<double> time_in_a_crowd(const Game& build, const Recording& recording,
                                      std::span<const tw_audience> audiences) {
  const std::size_t bytes =
      build.table().state_bytes + (build.build()->starts_slowly ? kCrowdBytesMax / 4 : 0);
  const std::size_t crowd = std::clamp<std::size_t>(kCrowdBytesMax / bytes, 1, kCrowdMax);
  const std::size_t ticks = std::min(recording.turns.size(), kCrowdTicksMax);
  HostedStates::Questions questions;
  for (const tw_audience audience : audiences) questions.viewers |= 1U << audience.index;
  ProcessHost host;
  FirstState first({build, host}, recording.setup);
  while (!first.poll()) std::this_thread::yield();
  if (first.refusal && first.refusal->by_game)
    throw Flaw("in a relay's child process: " + first.refusal->why);
  if (first.refusal) return std::nullopt;

  Timings timings(ticks);
  for (int pass = 0; pass < kCrowdPasses; ++pass) {
    std::vector matches(crowd, HostedStates(first.state, first.primer));
    for (std::size_t at = 0; at < crowd; ++at)
      matches[at].run_in({build, host, static_cast<GameHost::Group>(at / kMatchesPerBeat)});
    const auto play = [&](std::size_t tick) -> std::optional<HostedStates::Failure> {
      for (std::size_t queued = 0; HostedStates & states : matches) {
        states.plan(recording.turns[tick].plain());
        states.queue_steps(questions, Rollback::may_overwrite(build));
        if (++queued % kMatchesPerBeat == 0) host.run();
      }
      for (HostedStates& states : matches) {
        states.await();
        if (states.newest() == 0) states.plan(recording.turns[tick].plain());
        if (!states.step_in_place()) return states.take_failure();
        states.forget(1);
      }
      return std::nullopt;
    };
    for (std::size_t tick = 0; tick < ticks; ++tick) {
      std::optional<HostedStates::Failure> failure;
      timings.time(tick, [&] { failure = play(tick); });
      if (failure && failure->kind == HostedStates::Failure::Kind::kFault)
        throw Flaw(fmt::format("tick {}, in a relay's child process: {}", tick + 1, failure->cause));
      if (failure) return std::nullopt;  // If it diverges, a later check says how.
    }
  }
  return timings.mean_us() / static_cast<double>(crowd);
}

}  // namespace

std::string report_cost(const Game& game, const Game& build, const Recording& recording) {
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

  const TickCost cost{
      .tick_rate = static_cast<double>(table.tick_rate),
      .players = recording.setup.players.size(),
      .views = audiences.size(),
      .state_bytes = table.state_bytes,
      .step_us = steps.mean_us(),
      .tick_us = time_in_a_crowd(build, recording, audiences).value_or(steps.mean_us() + views.mean_us())};
  return fmt::format(
      "step     {:.2f} us on average, {:.2f} us at most\n"
      "views    {:.2f} us a tick, and {} bytes each as a delta over {} ticks\n"
      "tick     {:.1f} us among other matches, with its hash and views, in {}\n"
      "plan     for at most {:.0f} matches per core on sockets, {:.0f} on AF_XDP, so as to outlast the loss "
      "of "
      "one site in four\n",
      steps.mean_us(), steps.max_us(), views.mean_us(), delta_bytes / ticks / audiences.size(),
      kBaselineAgeTicks, cost.tick_us,
      build.process_bytes() > 0 ? "a process of its own" : "a shared process",
      matches_per_core(cost, PacketIo::kSockets), matches_per_core(cost, PacketIo::kXdp));
}

}  // namespace tw::rehearsal
