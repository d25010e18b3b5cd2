/* Compiled to WebAssembly with the game. It turns the host's plain numbers into calls of the game's table. */
#include <stdlib.h>
#include <string.h>
#include <tidewater/game.h>
#include <wasi/api.h>

#include "table.h"

#define EXPORT(name) __attribute__((export_name(name)))

static const tw_game* game;
static void* root; /* What the game knows as its state. */

EXPORT("open") int open_game(const char* options, struct table* table) {
  game = tw_game_entry(strdup(options));
  if (game == NULL) return 0;
  root = calloc(1, game->state_bytes);
  *table = (struct table){.players_max = game->players_max,
                          .tick_rate = game->tick_rate,
                          .view_bytes = game->view_bytes,
                          .view_scope = game->view_scope,
                          .shares_world = game->shares_world,
                          .dialect = game->dialect,
                          .has_init = game->init != NULL,
                          .has_step = game->step != NULL,
                          .has_view = game->view != NULL,
                          .has_result = game->result != NULL,
                          .has_predict = game->predict != NULL,
                          .has_bot = game->bot != NULL,
                          .has_public_view = game->public_view != NULL};
  if (game->name != NULL) strncpy(table->name, game->name, sizeof table->name - 1);
  return 1;
}

EXPORT("init")
void init(uint64_t seed, tw_bytes* blobs, const uint8_t* teams, uint32_t player_count, char* complaint) {
  tw_player_setup players[TW_PLAYERS_MAX] = {0};
  for (uint32_t i = 0; i < player_count; ++i) players[i] = (tw_player_setup){teams[i], blobs[1 + i]};
  const char* const text = game->init(root, &(tw_setup){seed, blobs[0], players, player_count});
  if (text != NULL) strncpy(complaint, *text != '\0' ? text : "no", COMPLAINT_BYTES - 1);
}

EXPORT("step") uint32_t step(const tw_tick* tick, tw_game_event* events) {
  return game->step(root, tick, events);
}

EXPORT("view") void view(uint32_t scope, uint32_t index, void* out) {
  game->view(root, (tw_audience){(uint8_t)scope, (uint8_t)index}, out);
}

EXPORT("public_view") void public_view(void* out) {
  game->public_view(root, out);
}

EXPORT("result") int result(char* outcome, uint32_t* size) {
  return game->result(root, outcome, size);
}

EXPORT("predict") void predict(void* seen, const tw_input* input) {
  game->predict(seen, input);
}

EXPORT("bot")
uint32_t bot(const void* seen, uint32_t screen_tick, uint32_t input_tick, uint32_t player, uint64_t seed,
             void* memory, uint8_t* input) {
  return game->bot(&(tw_bot_turn){seen, screen_tick, input_tick, (uint8_t)player, seed, memory}, input);
}

EXPORT("allocate") void* allocate(size_t size) {
  return calloc(1, size);
}

EXPORT("release") void release(void* block) {
  free(block);
}

/* The heap is what the memory has left, and the host ends the match of a game that asks for more. */
void* sbrk(intptr_t increment) {
  enum { kPageBytes = 65536 };
  extern char __heap_base;
  static char* end = &__heap_base;
  if ((size_t)increment > __builtin_wasm_memory_size(0) * kPageBytes - (size_t)end && increment > 0)
    __builtin_wasm_memory_grow(0, 1);
  end += increment;
  return end - increment;
}

/* Engines link in their logging whether or not it is used. There are no files, and no environment. */
#define SYSTEM(name, ...) int32_t __imported_wasi_snapshot_preview1_##name(__VA_ARGS__)
#define NO_FILE(name, ...)    \
  SYSTEM(name, __VA_ARGS__) { \
    return __WASI_ERRNO_BADF; \
  }
NO_FILE(fd_close, int32_t a)
NO_FILE(fd_fdstat_get, int32_t a, int32_t b)
NO_FILE(fd_fdstat_set_flags, int32_t a, int32_t b)
NO_FILE(fd_prestat_get, int32_t a, int32_t b)
NO_FILE(fd_prestat_dir_name, int32_t a, int32_t b, int32_t c)
NO_FILE(fd_read, int32_t a, int32_t b, int32_t c, int32_t d)
NO_FILE(fd_seek, int32_t a, int64_t b, int32_t c, int32_t d)
NO_FILE(fd_write, int32_t a, int32_t b, int32_t c, int32_t d)
NO_FILE(path_open, int32_t a, int32_t b, int32_t c, int32_t d, int32_t e, int64_t f, int64_t g, int32_t h,
        int32_t i)

char* getenv(const char* name) {
  return NULL;
}

void __imported_wasi_snapshot_preview1_proc_exit(int32_t status) {
  abort();
}
