// What is compiled twice: natively, and to WebAssembly.
#include "games/skyline_brawl/state.h"

namespace {

struct Exchange {
  brawl::State state;
  tw_input inputs[10];
  tw_game_event events[TW_EVENTS_PER_TICK_MAX];
  float bodies[4][1024];
} exchange;

}  // namespace

extern "C" {

void* exchange_area() {
  return &exchange;
}

std::uint32_t brawl_step(std::uint32_t number) {
  return brawl::step(exchange.state, {number, 0, 10, nullptr, exchange.inputs}, exchange.events);
}

/// Stands for a game whose step is mostly arithmetic that a compiler can vectorise.
void particles_step() {
  auto& [x, y, dx, dy] = exchange.bodies;
  for (int round = 0; round < 16; ++round) {
    for (int at = 0; at < 1024; ++at) {
      dx[at] += (1 - x[at]) * 0.01F;
      dy[at] += (2 - y[at]) * 0.01F;
      x[at] += dx[at] * 0.01F;
      y[at] += dy[at] * 0.01F;
    }
  }
}
}
