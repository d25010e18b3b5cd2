/* A game that aborts in the call that its options name: "bot", or "result" when it is asked for an outcome.
 */
#include <stdlib.h>
#include <string.h>

#include "tidewater/game.h"

static const char* init(void* state, const tw_setup* setup) {
  *(uint64_t*)state = setup->seed;
  return NULL;
}

static uint32_t step(void* state, const tw_tick* tick, tw_game_event* events) {
  (void)events;
  *(uint64_t*)state += tick->input_count;
  return 0;
}

static void view(const void* state, tw_audience audience, void* out) {
  (void)audience;
  *(uint64_t*)out = *(const uint64_t*)state;
}

static int result(const void* state, char* outcome, uint32_t* outcome_size) {
  (void)state;
  (void)outcome_size;
  if (outcome != NULL) abort();
  return 0;
}

static uint32_t bot(const tw_bot_turn* turn, uint8_t* input) {
  (void)turn;
  (void)input;
  abort();
}

const tw_game* tw_game_entry(const char* options) {
  static tw_game game = {.abi = TW_GAME_ABI,
                         .struct_bytes = sizeof(tw_game),
                         .name = "brittle",
                         .players_max = 2,
                         .tick_rate = 20,
                         .state_bytes = sizeof(uint64_t),
                         .view_bytes = sizeof(uint64_t),
                         .init = init,
                         .step = step,
                         .view = view,
                         .result = result};
  if (strcmp(options, "bot") == 0) game.bot = bot;
  return &game;
}
