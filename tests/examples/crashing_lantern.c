/* Lantern with a bug: in a match for 13 gems, the first find writes through a null pointer. */
#include <tidewater/game.h>

const tw_game* sound_entry(const char* options);
#define tw_game_entry sound_entry /* NOLINT(readability-identifier-naming) */
#include "lantern.c"              /* NOLINT(bugprone-suspicious-include) */
#undef tw_game_entry

static uint32_t* volatile missing;

static uint32_t crashing_step(void* memory, const tw_tick* tick, tw_game_event* events) {
  const uint32_t event_count = step(memory, tick, events);
  if (event_count > 0 && ((const State*)memory)->gems_wanted == 13) *missing = event_count;
  return event_count;
}

const tw_game* tw_game_entry(const char* options) {
  static tw_game game;
  game = *sound_entry(options);
  game.step = crashing_step;
  return &game;
}
