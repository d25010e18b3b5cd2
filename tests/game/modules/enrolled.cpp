// A game that enters its name in a shared library's registry as it loads. Its options name a file that it
// needs.
#include <unistd.h>

#include "tidewater/game.h"

void enrol(const char* name);

namespace {

[[gnu::constructor]] void start_up() {
  enrol("chess");
}

}  // namespace

const tw_game* tw_game_entry(const char* options) {
  static const tw_game table{.abi = TW_GAME_ABI,
                             .struct_bytes = sizeof(tw_game),
                             .name = "chess",
                             .players_max = 2,
                             .tick_rate = 30,
                             .state_bytes = 8,
                             .view_bytes = 8,
                             .init = [](void*, const tw_setup*) -> const char* { return nullptr; },
                             .step = [](void*, const tw_tick*, tw_game_event*) { return 0U; },
                             .view = [](const void*, tw_audience, void*) {},
                             .result = [](const void*, char*, uint32_t*) { return 0; }};
  return access(options, F_OK) == 0 ? &table : nullptr;
}
