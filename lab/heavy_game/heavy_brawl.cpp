// Makes a game costlier. Options: "step_cost_us=N state_bytes=N module=PATH", each optional.
// The path comes last and may hold spaces. Without one, the game is Skyline Brawl.
#include <dlfcn.h>

#include <charconv>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <span>
#include <sstream>
#include <string>

#include "games/skyline_brawl/brawl.h"

namespace {

using Clock = std::chrono::steady_clock;
using Microseconds = std::chrono::duration<double, std::micro>;

constexpr double kStepCostMaxUs = 20000;  // Much more would count as a hang.
constexpr Microseconds kPreemptionMin{20};
constexpr std::string_view kModuleKey = "module=";
constexpr int kBallastWritesPerStep = 16;

// Set once by tw_game_entry. Each set of options is loaded as a copy with its own globals.
const tw_game* inner;
decltype(tw_game::marking_step) inner_marking_step;
tw_game heavy_table;
Microseconds step_cost;

/// What follows the inner game's own state.
std::span<std::uint8_t> ballast_of(void* state) {
  return std::span(static_cast<std::uint8_t*>(state), heavy_table.state_bytes).subspan(inner->state_bytes);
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
  return inner->init(state, setup);
}

std::uint32_t step(void* state, const tw_tick* tick, tw_game_event* events, std::uint8_t* written) {
  burn(step_cost);
  const std::span<std::uint8_t> ballast = ballast_of(state);
  std::uint64_t dice = tick->number;
  for (int write = 0; write < kBallastWritesPerStep && !ballast.empty(); ++write) {
    const std::size_t at = brawl::draw(dice) % ballast.size();
    ++ballast[at];
    written[(inner->state_bytes + at) / TW_BLOCK_BYTES] = 1;
  }
  if (inner_marking_step != nullptr) return inner_marking_step(state, tick, events, written);
  std::memset(written, 1, (inner->state_bytes + TW_BLOCK_BYTES - 1) / TW_BLOCK_BYTES);
  return inner->step(state, tick, events);
}

bool read_option(std::string_view option, std::string_view key, auto& number, auto most) {
  if (!option.starts_with(key)) return false;
  const char* const last = option.data() + option.size();
  const auto [end, error] = std::from_chars(option.data() + key.size(), last, number);
  return error == std::errc{} && end == last && number >= 0 && number <= most;
}

const tw_game* open_module(const std::filesystem::path& path) {
  void* const library = dlopen((std::filesystem::path(".") / path).c_str(), RTLD_NOW | RTLD_LOCAL);
  void* const entry = library != nullptr ? dlsym(library, "tw_game_entry") : nullptr;
  if (entry != nullptr) return reinterpret_cast<decltype(&tw_game_entry)>(entry)("");
  std::fprintf(stderr, "heavy-brawl: %s\n", dlerror());
  return nullptr;
}

}  // namespace

const tw_game* tw_game_entry(const char* options) {
  const std::string text = options;
  const std::size_t module_at = text.find(kModuleKey);
  inner = module_at == std::string::npos ? &brawl::table()
                                         : open_module(text.substr(module_at + kModuleKey.size()));
  // The host can best say what is wrong with a table.
  if (inner == nullptr || inner->abi < 2 || inner->abi > TW_GAME_ABI) return inner;
  std::memcpy(&heavy_table, inner, std::min<std::size_t>(inner->struct_bytes, sizeof heavy_table));
  inner_marking_step = heavy_table.marking_step;
  if (inner->init == nullptr || (inner->step == nullptr && inner_marking_step == nullptr)) return inner;

  double step_cost_us = 0;
  int state_bytes = 0;
  std::istringstream words(text.substr(0, module_at));
  for (std::string option; words >> option;) {
    if (!read_option(option, "step_cost_us=", step_cost_us, kStepCostMaxUs) &&
        !read_option(option, "state_bytes=", state_bytes, int{TW_STATE_BYTES_MAX})) {
      return nullptr;
    }
  }
  step_cost = Microseconds(step_cost_us);
  if (module_at == std::string::npos) heavy_table.name = "heavy-brawl";
  heavy_table.state_bytes = std::max<std::uint32_t>(inner->state_bytes, state_bytes);
  heavy_table.init = init;
  if (inner->abi < 5) heavy_table.dialect = 0;  // It was padding.
  heavy_table.abi = TW_GAME_ABI;
  heavy_table.struct_bytes = sizeof heavy_table;
  heavy_table.marking_step = step;
  return &heavy_table;
}
