// Skyline Brawl standing in for a costlier game. Options: "step_cost_us=N state_bytes=N".
#include <charconv>
#include <chrono>
#include <span>
#include <sstream>
#include <string>

#include "games/skyline_brawl/state.h"

namespace {

using Clock = std::chrono::steady_clock;
using Microseconds = std::chrono::duration<double, std::micro>;

constexpr double kStepCostMaxUs = 20000;  // Much more would count as a hang.
constexpr Microseconds kPreemptionMin{20};
constexpr int kBallastWritesPerStep = 16;

// Set once by tw_game_entry. Each set of options is loaded as a copy with its own globals.
tw_game heavy_table;
Microseconds step_cost;

/// What follows Brawl's own state.
std::span<std::uint8_t> ballast_of(void* state) {
  return std::span(static_cast<std::uint8_t*>(state), heavy_table.state_bytes).subspan(sizeof(brawl::State));
}

/// Time in which the thread did not run does not count. The clock never reaches the state.
void burn(Microseconds left) {
  for (Clock::time_point last = Clock::now(); left.count() > 0;) {
    const Clock::time_point now = Clock::now();
    left -= std::min<Microseconds>(now - last, kPreemptionMin);
    last = now;
  }
}

/// Random ballast gives nothing away to compression.
const char* init(void* state, const tw_setup* setup) {
  std::uint64_t dice = setup->seed;
  for (std::uint8_t& byte : ballast_of(state)) byte = static_cast<std::uint8_t>(brawl::draw(dice));
  return brawl::table().init(state, setup);
}

std::uint32_t step(void* state, const tw_tick* tick, tw_game_event* events) {
  burn(step_cost);
  const std::span<std::uint8_t> ballast = ballast_of(state);
  std::uint64_t dice = tick->number ^ static_cast<const brawl::State*>(state)->view.flying;
  for (int write = 0; write < kBallastWritesPerStep && !ballast.empty(); ++write) {
    ++ballast[brawl::draw(dice) % ballast.size()];
  }
  return brawl::table().step(state, tick, events);
}

bool read_option(std::string_view option, std::string_view key, auto& number, auto most) {
  if (!option.starts_with(key)) return false;
  const char* const last = option.data() + option.size();
  const auto [end, error] = std::from_chars(option.data() + key.size(), last, number);
  return error == std::errc{} && end == last && number >= 0 && number <= most;
}

}  // namespace

const tw_game* tw_game_entry(const char* options) {
  double step_cost_us = 0;
  int state_bytes = 0;
  std::istringstream words(options);
  for (std::string option; words >> option;) {
    if (!read_option(option, "step_cost_us=", step_cost_us, kStepCostMaxUs) &&
        !read_option(option, "state_bytes=", state_bytes, int{TW_STATE_BYTES_MAX})) {
      return nullptr;
    }
  }
  step_cost = Microseconds(step_cost_us);
  heavy_table = brawl::table();
  heavy_table.name = "heavy-brawl";
  heavy_table.state_bytes = std::max<std::uint32_t>(heavy_table.state_bytes, state_bytes);
  heavy_table.init = init;
  heavy_table.step = step;
  return &heavy_table;
}
