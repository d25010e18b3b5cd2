#include "tests/stories/prop_game.h"

#include <cstring>

#include "base/check.h"
#include "game/module.h"
#include "lab/sim/witness/witness.h"
#include "mesh/scatter.h"

namespace tw::sim {
namespace {

void draw_noise(Prop& prop, std::size_t bytes) {
  auto* const noise = reinterpret_cast<std::uint8_t*>(&prop + 1);
  for (std::size_t at = 0; at + sizeof(std::uint64_t) <= bytes; at += sizeof(std::uint64_t)) {
    const std::uint64_t word = scatter(at, prop.tick);
    std::memcpy(noise + at, &word, sizeof word);
  }
}

const char* init(void* state, const tw_setup* setup) {
  if (setup->blob.size != sizeof(Prop)) return "the setup is not a prop's";
  auto& prop = *static_cast<Prop*>(std::memcpy(state, setup->blob.data, sizeof(Prop)));
  draw_noise(prop, prop.shape.state_bytes - sizeof prop);
  return nullptr;
}

std::uint32_t step(void* state, const tw_tick* tick, tw_game_event* events) {
  auto& prop = *static_cast<Prop*>(state);
  const Prop::Script& script = prop.script;
  count_steps(tick->number >= script.slow_from && tick->number < script.slow_until ? script.slowness : 1);
  if (tick->number == script.fails_at) return TW_EVENTS_PER_TICK_MAX + 1;
  prop.tick = tick->number;
  for (const tw_input& input : std::span(tick->inputs, tick->input_count)) ++prop.inputs[input.player];
  draw_noise(prop, script.churn_bytes);
  std::fill_n(events, script.events_per_tick, tw_game_event{.size = 1});
  return script.events_per_tick;
}

std::uint32_t marking_step(void* state, const tw_tick* tick, tw_game_event* events, std::uint8_t* written) {
  const std::size_t changed = sizeof(Prop) + static_cast<const Prop*>(state)->script.churn_bytes;
  std::memset(written, 1, (changed + TW_BLOCK_BYTES - 1) / TW_BLOCK_BYTES);
  return step(state, tick, events);
}

void view(const void* state, tw_audience /*audience*/, void* out) {
  std::memcpy(out, state, static_cast<const Prop*>(state)->shape.view_bytes);
}

/// An empty object, with blanks inside.
int result(const void* state, char* outcome, std::uint32_t* outcome_size) {
  const auto& prop = *static_cast<const Prop*>(state);
  const int over = prop.script.over_at != 0 && prop.tick >= prop.script.over_at ? 1 : 0;
  if (outcome == nullptr) return over;
  *outcome_size = prop.script.outcome_bytes;
  std::memset(outcome, ' ', *outcome_size);
  outcome[0] = '{';
  outcome[*outcome_size - 1] = '}';
  return over;
}

}  // namespace

std::shared_ptr<const Game> make_prop_game(const Prop::Shape& shape) {
  TW_CHECK(shape.view_bytes >= sizeof(Prop));
  const LoadedGame loaded = adopt_game({.abi = TW_GAME_ABI,
                                        .struct_bytes = sizeof(tw_game),
                                        .name = "prop",
                                        .players_max = TW_PLAYERS_MAX,
                                        .tick_rate = shape.tick_rate,
                                        .state_bytes = std::max(shape.state_bytes, shape.view_bytes),
                                        .view_bytes = shape.view_bytes,
                                        .view_scope = TW_SCOPE_EVERYONE,
                                        .init = init,
                                        .step = step,
                                        .view = view,
                                        .result = result,
                                        .marking_step = marking_step});
  TW_CHECK(loaded.game != nullptr);
  return loaded.game;
}

Bytes prop_setup(const Game& game, const Prop::Script& script) {
  const tw_game& table = game.table();
  const Prop prop{script, {table.tick_rate, table.view_bytes, table.state_bytes}};
  const auto* const bytes = reinterpret_cast<const std::uint8_t*>(&prop);
  return {bytes, bytes + sizeof prop};
}

}  // namespace tw::sim
