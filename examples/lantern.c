/* The rules of Lantern, as a game module. */
#include "lantern.h"

#include <stdio.h>
#include <string.h>
#include <tidewater/game.h>

enum { kDefaultGemsWanted = 10, kGemsWantedMax = 99, kTimeLimitTicks = 180 * kTickRate };

typedef struct Explorer {
  uint32_t out_tick; /* 0 while it is in the cave. */
  Cell at;
  uint16_t gems;
} Explorer;

/* All that changes, the dice too: relays copy it, rewind it and replay it elsewhere. */
typedef struct State {
  uint64_t dice;
  uint32_t tick;
  uint16_t explorer_count;
  uint16_t gems_wanted;
  Explorer explorers[kExplorersMax];
  Cell gems[kGems];
} State;

static const Cell nowhere = {kNowhere, kNowhere};

static Cell random_cell(uint64_t* dice) {
  *dice = *dice * 6364136223846793005u + 1442695040888963407u; /* Knuth's; only the high bits are good. */
  return (Cell){(uint8_t)((*dice >> 48) % kWidth), (uint8_t)((*dice >> 32) % kHeight)};
}

static uint8_t toward(uint8_t from, uint8_t to) {
  return (uint8_t)(from + (to > from) - (to < from));
}

/* Serves both `step` and `predict`, so that they cannot disagree. An input may hold anything. */
static Cell walk(Cell from, const tw_input* input) {
  if (input->size != sizeof(Cell)) return from;
  const Cell goal = {input->bytes[0], input->bytes[1]};
  if (!in_cave(from) || !in_cave(goal)) return from;
  return (Cell){toward(from.x, goal.x), toward(from.y, goal.y)};
}

/* The setup is how many gems get an explorer out, in decimal. Returns 0 if it is anything else. */
static uint16_t read_gems_wanted(tw_bytes setup) {
  if (setup.size == 0) return kDefaultGemsWanted;
  int wanted = 0;
  for (uint32_t i = 0; i < setup.size; ++i) {
    if (setup.data[i] < '0' || setup.data[i] > '9') return 0;
    wanted = wanted * 10 + (setup.data[i] - '0');
    if (wanted > kGemsWantedMax) return 0;
  }
  return (uint16_t)wanted;
}

static const char* init(void* memory, const tw_setup* setup) {
  State* state = memory;
  if (setup->player_count < 2) return "it takes at least two explorers";
  state->gems_wanted = read_gems_wanted(setup->blob);
  if (state->gems_wanted == 0) return "the setup must be a number of gems, from 1 to 99";

  state->dice = setup->seed;
  state->explorer_count = (uint16_t)setup->player_count;
  for (int i = 0; i < kExplorersMax; ++i) {
    state->explorers[i].at = i < state->explorer_count ? random_cell(&state->dice) : nowhere;
  }
  for (int i = 0; i < kGems; ++i) state->gems[i] = random_cell(&state->dice);
  return NULL;
}

static int is_over(const State* state) {
  int inside = 0;
  for (int i = 0; i < state->explorer_count; ++i) inside += in_cave(state->explorers[i].at);
  return inside == 0 || state->tick >= kTimeLimitTicks;
}

/* Gives an explorer a gem that it stands on, and hides another. Returns how many events it wrote. */
static uint32_t pick_up(State* state, uint8_t player, tw_game_event* events) {
  Explorer* explorer = &state->explorers[player];
  for (int i = 0; i < kGems; ++i) {
    if (!same_cell(state->gems[i], explorer->at)) continue;
    state->gems[i] = random_cell(&state->dice);
    events[0] = (tw_game_event){{TW_SCOPE_PLAYER, player}, 2, {kFoundGem, player}};
    if (++explorer->gems < state->gems_wanted) return 1;

    explorer->at = nowhere;
    explorer->out_tick = state->tick;
    events[1] = (tw_game_event){{TW_SCOPE_EVERYONE, 0}, 2, {kGotOut, player}};
    return 2;
  }
  return 0;
}

/* What the backend did to the match. A reissued ticket changes nothing in the cave. */
static void obey(State* state, const tw_order* order) {
  Explorer* explorer = &state->explorers[order->player];
  if (order->kind == TW_ORDER_KICK) {
    explorer->at = nowhere; /* So that the others need not wait for it. */
  } else if (order->kind == TW_ORDER_REPLACE) {
    *explorer = (Explorer){.at = random_cell(&state->dice)};
  } else if (order->kind == TW_ORDER_COMMAND) {
    /* Like the setup, it is how many gems get an explorer out. */
    const uint16_t wanted = read_gems_wanted((tw_bytes){order->bytes, order->size});
    if (wanted != 0) state->gems_wanted = wanted;
  }
}

static uint32_t step(void* memory, const tw_tick* tick, tw_game_event* events) {
  State* state = memory;
  if (is_over(state)) return 0; /* A few ticks follow the end, and must not change the outcome. */
  state->tick = tick->number;

  for (uint32_t i = 0; i < tick->order_count; ++i) obey(state, &tick->orders[i]);
  for (uint32_t i = 0; i < tick->input_count; ++i) {
    Explorer* explorer = &state->explorers[tick->inputs[i].player];
    explorer->at = walk(explorer->at, &tick->inputs[i]);
  }
  uint32_t event_count = 0;
  for (uint32_t i = 0; i < state->explorer_count; ++i) {
    /* They take turns to win a tie. */
    event_count +=
        pick_up(state, (uint8_t)((tick->number + i) % state->explorer_count), events + event_count);
  }
  return event_count;
}

static Cell if_lit(Cell lantern, Cell cell) {
  return lights(lantern, cell) ? cell : nowhere;
}

/* What is left out here never leaves the relays, so no changed client can show it. */
static void view(const void* memory, tw_audience audience, void* out) {
  const State* state = memory;
  const Explorer* viewer = &state->explorers[audience.index];
  View* seen = out;
  for (int i = 0; i < kExplorersMax; ++i) seen->explorers[i] = if_lit(viewer->at, state->explorers[i].at);
  for (int i = 0; i < kGems; ++i) seen->gems[i] = if_lit(viewer->at, state->gems[i]);
  seen->last_tick = kTimeLimitTicks;
  seen->gems_found = (uint8_t)viewer->gems;
  seen->gems_wanted = (uint8_t)state->gems_wanted;
}

/* For example [{"gems":10,"out_tick":312},{"gems":7,"out_tick":0}]. */
static int result(const void* memory, char* outcome, uint32_t* outcome_size) {
  const State* state = memory;
  if (outcome) {
    char* end = outcome;
    for (int i = 0; i < state->explorer_count; ++i) {
      const Explorer* explorer = &state->explorers[i];
      end +=
          sprintf(end, "%c{\"gems\":%d,\"out_tick\":%u}", i ? ',' : '[', explorer->gems, explorer->out_tick);
    }
    *end++ = ']';
    *outcome_size = (uint32_t)(end - outcome);
  }
  return is_over(state);
}

static void predict(void* memory, const tw_input* input) {
  Cell* at = &((View*)memory)->explorers[input->player];
  *at = walk(*at, input);
}

typedef struct BotMemory {
  uint64_t dice;
  Cell goal;
} BotMemory;

/* Heads for a gem if it sees one, and otherwise wanders. */
static uint32_t bot(const tw_bot_turn* turn, uint8_t* input) {
  if (turn->input_tick % 2 != 0) return 0; /* At half speed, so that a person can keep up. */
  const View* seen = turn->view;
  BotMemory* memory = turn->memory;
  const int first_turn = memory->dice == 0;
  if (first_turn) memory->dice = turn->seed;
  if (first_turn || lights(seen->explorers[turn->player], memory->goal)) {
    memory->goal = random_cell(&memory->dice);
  }

  Cell goal = memory->goal;
  for (int i = 0; i < kGems; ++i) {
    if (in_cave(seen->gems[i])) goal = seen->gems[i];
  }
  memcpy(input, &goal, sizeof goal);
  return sizeof goal;
}

const tw_game* tw_game_entry(const char* options) {
  static const tw_game game = {
      .abi = TW_GAME_ABI,
      .struct_bytes = sizeof(tw_game),
      .name = "lantern",
      .players_max = kExplorersMax,
      .tick_rate = kTickRate,
      .state_bytes = sizeof(State),
      .view_bytes = sizeof(View),
      .view_scope = TW_SCOPE_PLAYER,
      .init = init,
      .step = step,
      .view = view,
      .result = result,
      .predict = predict,
      .bot = bot,
  };
  return options[0] == '\0' ? &game : NULL;
}
