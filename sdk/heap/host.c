/* The native side of a game with a heap: a module of game.h whose state is the guest's whole memory. */
#include <pthread.h>
#include <stddef.h>

#include "runtime.h"
#include "table.h"
/* After the runtime, which they use. */
#ifdef HAS_VECTORS
#include "vectors.h"
#endif
#include "game.c"

enum { kStackArgumentBytesMax = 16 * 1024 };

/* One for each thread that calls the game. A relay's calls keep nothing else, so its matches can share a
 * process. */
struct caller {
  Z_game_instance_t instance;
  uint8_t* spare; /* A memory for calls that have no state. */
  bool spare_is_fresh;
  uint8_t* outer_registers[2];
  uint8_t marks[kBlocks + 1];
};

static pthread_key_t spare_key; /* To free it. */
static Z_game_instance_t first_instance;
static uint8_t* fresh; /* The memory as tw_game_entry left it. */
static struct table table;
static tw_game game;

_Noreturn void throw_failure(const char* cause);

static struct caller* this_caller(void) {
  static _Thread_local struct caller own;
  return &own;
}

static struct caller* enter(const void* block) {
  struct caller* const caller = this_caller();
  caller->outer_registers[0] = memory;
  caller->outer_registers[1] = marks;
  caller->instance = first_instance;
  memory = caller->instance.w2c_memory.data = (uint8_t*)block;
  marks = caller->marks;
  caller->instance.w2c___stack_pointer = STACK_BYTES;
  __builtin_memset(marks, 0, sizeof caller->marks);
  return caller;
}

/* What a call left on the stack could otherwise reach the heap, as the padding of some later struct. */
static void leave(struct caller* caller) {
  for (size_t block = 1; block < kStackBlocks; ++block) {
    if (marks[block - 1] | marks[block]) __builtin_memset(memory + block * TW_BLOCK_BYTES, 0, TW_BLOCK_BYTES);
  }
  memory = caller->outer_registers[0];
  marks = caller->outer_registers[1];
  /* A relay would keep the history of any thread-local data that stayed changed. */
  __builtin_memset(&caller->instance, 0, sizeof caller->instance);
  __builtin_memset(caller->outer_registers, 0, sizeof caller->outer_registers);
  __builtin_memset(caller->marks, 0, sizeof caller->marks);
}

_Noreturn static void fail(const char* cause) {
  leave(this_caller());
  throw_failure(cause);
}

static void leave_unchanged(struct caller* caller) {
  if (memchr(marks + kStackBlocks, 1, kBlocks - kStackBlocks) != NULL)
    fail("it wrote to the heap or to a global, which only init and step may do");
  leave(caller);
}

static struct caller* enter_fresh_spare(void) {
  struct caller* const caller = this_caller();
  if (caller->spare == NULL) pthread_setspecific(spare_key, caller->spare = zeros(1, MEMORY_BYTES));
  if (!caller->spare_is_fresh) memcpy(caller->spare, fresh, MEMORY_BYTES);
  caller->spare_is_fresh = false; /* Until the call has come back. */
  return enter(caller->spare);
}

static void leave_spare(struct caller* caller) {
  for (size_t block = kStackBlocks; block < kBlocks; ++block) {
    const size_t at = block * TW_BLOCK_BYTES;
    if (marks[block - 1] | marks[block]) memcpy(memory + at, fresh + at, TW_BLOCK_BYTES);
  }
  caller->spare_is_fresh = true;
  leave(caller);
}

/* Returns the guest's address of so many zeros on its stack. */
static uint32_t reserve(struct caller* caller, size_t size) {
  const uint32_t at = caller->instance.w2c___stack_pointer -= (uint32_t)(size + 15) / 16 * 16;
  marked(memory + at, size);
  return at;
}

static uint32_t push(struct caller* caller, const void* bytes, size_t size) {
  const uint32_t at = reserve(caller, size);
  if (size > 0) memcpy(memory + at, bytes, size);
  return at;
}

static const char* init(void* state, const tw_setup* setup) {
  static _Thread_local char complaint[COMPLAINT_BYTES];
  memcpy(state, fresh, MEMORY_BYTES);
  struct caller* const caller = enter(state);
  uint32_t blobs[1 + TW_PLAYERS_MAX][2] = {
      {push(caller, setup->blob.data, setup->blob.size), setup->blob.size}};
  uint8_t teams[TW_PLAYERS_MAX] = {0};
  for (uint32_t i = 0; i < setup->player_count; ++i) {
    const tw_player_setup* const player = &setup->players[i];
    blobs[1 + i][0] = push(caller, player->blob.data, player->blob.size);
    blobs[1 + i][1] = player->blob.size;
    teams[i] = player->team;
  }
  const uint32_t blobs_at = push(caller, blobs, sizeof blobs);
  const uint32_t teams_at = push(caller, teams, sizeof teams);
  const uint32_t complaint_at = reserve(caller, sizeof complaint);
  Z_gameZ_init(&caller->instance, setup->seed, blobs_at, teams_at, setup->player_count, complaint_at);
  memcpy(complaint, memory + complaint_at, sizeof complaint);
  leave(caller);
  return complaint[0] != '\0' ? complaint : NULL;
}

/* Room for a tick's list. A long one borrows from the heap. */
static uint32_t lend(struct caller* caller, size_t size) {
  if (size <= kStackArgumentBytesMax) return reserve(caller, size);
  const uint32_t at = Z_gameZ_allocate(&caller->instance, (uint32_t)size);
  require_within(at, size);
  marked(memory + at, size);
  return at;
}

/* What lies past an item's size may differ between relays, so it stays out of the state. */
#define COPY_ITEMS(at, items, count, type) \
  for (uint32_t i = 0; i < (count); ++i)   \
  memcpy(memory + (at) + i * sizeof(type), &(items)[i], offsetof(type, bytes) + (items)[i].size)

static uint32_t step(void* state, const tw_tick* tick, tw_game_event* events, uint8_t* written) {
  struct caller* const caller = enter(state);
  const uint32_t presence = lend(caller, tick->presence_count * sizeof(tw_presence));
  const uint32_t inputs = lend(caller, tick->input_count * sizeof(tw_input));
  const uint32_t commands = lend(caller, tick->command_count * sizeof(tw_command));
  const uint32_t orders = lend(caller, tick->order_count * sizeof(tw_order));
  if (tick->presence_count > 0)
    memcpy(memory + presence, tick->presence, tick->presence_count * sizeof(tw_presence));
  COPY_ITEMS(inputs, tick->inputs, tick->input_count, tw_input);
  COPY_ITEMS(commands, tick->commands, tick->command_count, tw_command);
  COPY_ITEMS(orders, tick->orders, tick->order_count, tw_order);
  /* A tw_tick, with the guest's pointers. */
  const uint32_t fields[] = {tick->number, tick->presence_count, tick->input_count, presence,
                             inputs,       tick->command_count,  commands,          tick->order_count,
                             orders};
  const uint32_t tick_at = push(caller, fields, sizeof fields);
  const uint32_t events_at = reserve(caller, TW_EVENTS_PER_TICK_MAX * sizeof *events);

  const uint32_t count = Z_gameZ_step(&caller->instance, tick_at, events_at);
  if (count <= TW_EVENTS_PER_TICK_MAX) memcpy(events, memory + events_at, count * sizeof *events);
  const uint32_t lent[] = {presence, inputs, commands, orders};
  for (size_t i = 0; i < sizeof lent / sizeof *lent; ++i) {
    if (lent[i] > STACK_BYTES) Z_gameZ_release(&caller->instance, lent[i]);
  }
  for (size_t block = kStackBlocks; block < kBlocks; ++block)
    written[block] |= marks[block - 1] | marks[block];
  leave(caller);
  return count;
}

static void view(const void* state, tw_audience audience, void* out) {
  struct caller* const caller = enter(state);
  const uint32_t at = reserve(caller, game.view_bytes);
  Z_gameZ_view(&caller->instance, audience.scope, audience.index, at);
  memcpy(out, memory + at, game.view_bytes);
  leave_unchanged(caller);
}

static void public_view(const void* state, void* out) {
  struct caller* const caller = enter(state);
  const uint32_t at = reserve(caller, game.view_bytes);
  Z_gameZ_public_view(&caller->instance, at);
  memcpy(out, memory + at, game.view_bytes);
  leave_unchanged(caller);
}

/* An outcome is rare, and is written on a copy, so that it may use the heap. */
static int result(const void* state, char* outcome, uint32_t* size) {
  if (outcome == NULL) {
    struct caller* const caller = enter(state);
    const int over = (int)Z_gameZ_result(&caller->instance, 0, 0);
    leave_unchanged(caller);
    return over;
  }
  void* const copy = memcpy(zeros(1, MEMORY_BYTES), state, MEMORY_BYTES);
  struct caller* const caller = enter(copy);
  const uint32_t size_at = reserve(caller, sizeof *size);
  const uint32_t outcome_at = reserve(caller, TW_OUTCOME_BYTES_MAX);
  const int over = (int)Z_gameZ_result(&caller->instance, outcome_at, size_at);
  memcpy(size, memory + size_at, sizeof *size);
  if (*size <= TW_OUTCOME_BYTES_MAX) memcpy(outcome, memory + outcome_at, *size);
  leave(caller);
  free(copy);
  return over;
}

static void predict(void* seen, const tw_input* input) {
  struct caller* const caller = enter_fresh_spare();
  const uint32_t seen_at = push(caller, seen, game.view_bytes);
  Z_gameZ_predict(&caller->instance, seen_at, push(caller, input, sizeof *input));
  memcpy(seen, memory + seen_at, game.view_bytes);
  leave_spare(caller);
}

static uint32_t bot(const tw_bot_turn* turn, uint8_t* input) {
  struct caller* const caller = enter_fresh_spare();
  const uint32_t seen_at = push(caller, turn->view, game.view_bytes);
  const uint32_t memory_at = push(caller, turn->memory, TW_BOT_MEMORY_BYTES);
  const uint32_t input_at = reserve(caller, TW_INPUT_BYTES_MAX);
  const uint32_t size = Z_gameZ_bot(&caller->instance, seen_at, turn->screen_tick, turn->input_tick,
                                    turn->player, turn->seed, memory_at, input_at);
  memcpy(turn->memory, memory + memory_at, TW_BOT_MEMORY_BYTES);
  if (size <= TW_INPUT_BYTES_MAX) memcpy(input, memory + input_at, size);
  leave_spare(caller);
  return size;
}

const tw_game* tw_game_entry(const char* options) {
  if (strlen(options) >= kStackArgumentBytesMax || pthread_key_create(&spare_key, free) != 0) return NULL;
  Z_game_init_module();
  Z_game_instantiate(&first_instance);
  fresh = first_instance.w2c_memory.data;
  struct caller* const caller = enter(fresh);
  Z_gameZ__initialize(&caller->instance);
  const uint32_t table_at = reserve(caller, sizeof table);
  const bool opened =
      Z_gameZ_open(&caller->instance, push(caller, options, strlen(options) + 1), table_at) != 0;
  memcpy(&table, memory + table_at, sizeof table);
  leave(caller);
  game = (tw_game){.abi = TW_GAME_ABI,
                   .struct_bytes = sizeof game,
                   .name = table.name,
                   .players_max = table.players_max,
                   .tick_rate = table.tick_rate,
                   .state_bytes = MEMORY_BYTES,
                   .view_bytes = table.view_bytes,
                   .view_scope = table.view_scope,
                   .init = table.has_init ? init : NULL,
                   .view = table.has_view ? view : NULL,
                   .result = table.has_result ? result : NULL,
                   .predict = table.has_predict ? predict : NULL,
                   .bot = table.has_bot ? bot : NULL,
                   .public_view = table.has_public_view ? public_view : NULL,
                   .marking_step = table.has_step ? step : NULL,
                   .shares_world = table.shares_world,
                   .dialect = table.dialect};
  return opened ? &game : NULL;
}
