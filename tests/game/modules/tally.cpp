// A sound game that never ends. Each step adds the first byte of the asset that its options name.
#include <cstdint>
#include <cstdio>

#include "tidewater/game.h"

namespace {

int stride = 0;

const tw_game kTable{
    .abi = TW_GAME_ABI,
    .struct_bytes = sizeof(tw_game),
    .name = "tally",
    .players_max = 2,
    .tick_rate = 30,
    .state_bytes = sizeof(int),
    .view_bytes = 1,
    .view_scope = TW_SCOPE_EVERYONE,
    .init = [](void* /*state*/, const tw_setup* /*setup*/) -> const char* { return nullptr; },
    .step =
        [](void* state, const tw_tick* /*tick*/, tw_game_event* /*events*/) {
          *static_cast<int*>(state) += stride;
          return 0U;
        },
    .view = [](const void* /*state*/, tw_audience /*audience*/, void* /*out*/) {},
    .result =
        [](const void* /*state*/, char* outcome, std::uint32_t* size) {
          if (outcome != nullptr) *size = std::sprintf(outcome, "{}");
          return 0;
        }};

}  // namespace

const tw_game* tw_game_entry(const char* options) {
  std::FILE* const asset = std::fopen(options, "r");
  if (asset == nullptr) return nullptr;
  stride = std::fgetc(asset);
  std::fclose(asset);
  return &kTable;
}
