/* A game whose view shows every command that it has been given, with its tick, in its player's order. */
#include <stddef.h>

#include "tidewater/game.h"

enum { kPlayers = 4 };

typedef struct Chat {
  uint64_t said[kPlayers];
} Chat;

static uint64_t mix(uint64_t hash, uint64_t word) {
  return (hash ^ word) * 0x100000001b3 + 1;
}

static const char* init(void* state, const tw_setup* setup) {
  ((Chat*)state)->said[0] = setup->seed;
  return NULL;
}

static uint32_t step(void* state, const tw_tick* tick, tw_game_event* events) {
  (void)events;
  for (uint32_t index = 0; index < tick->command_count; ++index) {
    const tw_command* next = &tick->commands[index];
    uint64_t* said = &((Chat*)state)->said[next->player];
    *said = mix(mix(*said, tick->number), next->number);
    for (uint16_t i = 0; i < next->size; ++i) *said = mix(*said, next->bytes[i]);
  }
  return 0;
}

static void view(const void* state, tw_audience audience, void* out) {
  (void)audience;
  *(Chat*)out = *(const Chat*)state;
}

static int result(const void* state, char* outcome, uint32_t* outcome_size) {
  (void)state;
  if (outcome == NULL) return 0;
  outcome[0] = '0';
  *outcome_size = 1;
  return 0;
}

const tw_game* tw_game_entry(const char* options) {
  static const tw_game game = {.abi = TW_GAME_ABI,
                               .struct_bytes = sizeof(tw_game),
                               .name = "chat",
                               .players_max = kPlayers,
                               .tick_rate = 20,
                               .state_bytes = sizeof(Chat),
                               .view_bytes = sizeof(Chat),
                               .init = init,
                               .step = step,
                               .view = view,
                               .result = result};
  (void)options;
  return &game;
}
