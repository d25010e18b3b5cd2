/* The boundary between Tidewater and a game.
 *
 * A game is a shared library that exports tw_game_entry. Only plain data crosses this header.
 *
 * Every call must be a pure function of its arguments and of read-only assets: no clock, no global
 * that changes, no pointer kept in the state. Relays copy the state with memcpy, step one tick many
 * times, and make calls for different matches from several threads at once.
 *
 * A game that needs a heap, pointers or globals, as physics engines do, is written against this same
 * header and built with tidewater-heap-game, which keeps all three inside the state. */
#ifndef TIDEWATER_GAME_H
#define TIDEWATER_GAME_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Each ABI only adds to the one before, and a relay loads modules built for any from 2 up to its own. */
#define TW_GAME_ABI 5
#if !defined(_WIN32)
#define TW_EXPORT __attribute__((visibility("default")))
#elif defined(TW_BUILDING_CLIENT)
#define TW_EXPORT __declspec(dllexport)
#else
#define TW_EXPORT
#endif

enum {
  TW_PLAYERS_MAX = 32,
  TW_TICK_RATE_MIN = 20,
  TW_TICK_RATE_MAX = 128,
  TW_STATE_BYTES_MAX = 4 * 1024 * 1024,
  TW_UNMARKED_STATE_BYTES_MAX = 256 * 1024, /* For a game without marking_step. */
  TW_BLOCK_BYTES = 512,
  TW_VIEW_BYTES_MAX = 16 * 1024,
  TW_INPUT_BYTES_MAX = 32,
  TW_COMMAND_BYTES_MAX = 1024,
  TW_EVENT_BYTES_MAX = 64,
  TW_EVENTS_PER_TICK_MAX = 32,
  TW_OUTCOME_BYTES_MAX = 4096,
  TW_MATCH_SETUP_BYTES_MAX = 4096,
  TW_PLAYER_SETUP_BYTES_MAX = 256,
  TW_BOT_MEMORY_BYTES = 256
};

typedef struct tw_bytes {
  const uint8_t* data;
  uint32_t size;
} tw_bytes;

typedef enum tw_scope { TW_SCOPE_EVERYONE, TW_SCOPE_TEAM, TW_SCOPE_PLAYER } tw_scope;

/* Who may see a view or an event. `index` is the team or the player, and 0 for everyone. */
typedef struct tw_audience {
  uint8_t scope; /* tw_scope */
  uint8_t index;
} tw_audience;

typedef struct tw_player_setup {
  uint8_t team;
  tw_bytes blob;
} tw_player_setup;

/* What the backend said when it created the match. A player is its position in `players`. */
typedef struct tw_setup {
  uint64_t seed;
  tw_bytes blob;
  const tw_player_setup* players;
  uint32_t player_count;
} tw_setup;

typedef enum tw_presence_kind {
  TW_JOINED, /* Also when a player who is present joins again from a new connection. */
  TW_LEFT,
  TW_TIMED_OUT
} tw_presence_kind;

typedef struct tw_presence {
  uint8_t player;
  uint8_t kind; /* tw_presence_kind */
} tw_presence;

typedef struct tw_input {
  uint32_t seq;
  /* 0 if it arrived before its tick was due, otherwise the ticks that it was late, rounded up. For an
   * input that was moved, the distance from its stamp to this tick. Saturates. */
  uint16_t late_ticks;
  uint8_t player;
  uint8_t size; /* An empty input is not a missing one: a missing one is not in the list. */
  uint8_t bytes[TW_INPUT_BYTES_MAX];
} tw_input;

/* Something larger and rarer than an input, such as a loadout or a chat line. It is never late: it gets
 * a tick that has not been stepped yet. */
typedef struct tw_command {
  uint32_t number; /* Per player, from 0. */
  uint16_t size;
  uint16_t player;
  uint8_t bytes[TW_COMMAND_BYTES_MAX];
} tw_command;

typedef enum tw_order_kind {
  TW_ORDER_KICK, /* The player is out. The same tick has its TW_LEFT, unless it had left or never joined. */
  TW_ORDER_REPLACE, /* Likewise, and somebody else may join in its place. `bytes` is the newcomer's setup. */
  TW_ORDER_REISSUE, /* The player has a new ticket. If it was present, the same tick has its TW_TIMED_OUT. */
  TW_ORDER_COMMAND  /* `bytes` is the backend's message, and `player` is 0. */
} tw_order_kind;

/* Something that the backend did to the match. No player can cause one. Skip kinds that you don't know. */
typedef struct tw_order {
  uint8_t kind; /* tw_order_kind */
  uint8_t player;
  uint16_t size;
  uint8_t bytes[TW_COMMAND_BYTES_MAX];
} tw_order;

/* All that happens in one tick. The first tick is 1. */
typedef struct tw_tick {
  uint32_t number;
  uint32_t presence_count;
  uint32_t input_count;
  const tw_presence* presence; /* In the order logged. They come before the inputs. */
  const tw_input* inputs;      /* By player, then by seq. */
  uint32_t command_count;
  const tw_command* commands; /* In the order logged. Like inputs, they may hold anything. */
  uint32_t order_count;
  /* In the order logged. Take them first: the inputs and commands of a player that one names are from
   * its old ticket in earlier ticks, and from its new one in this tick and later. */
  const tw_order* orders;
} tw_tick;

/* Something to announce once, such as a kill. Players get it when its tick is confirmed. */
typedef struct tw_game_event {
  tw_audience audience;
  uint8_t size;
  uint8_t bytes[TW_EVENT_BYTES_MAX];
} tw_game_event;

/* What a bot knows when it chooses an input. */
typedef struct tw_bot_turn {
  const void* view;     /* The newest that it has. */
  uint32_t screen_tick; /* The tick of that view. */
  uint32_t input_tick;  /* The tick that the input will be stamped with. */
  uint8_t player;
  uint64_t seed; /* Fixed for one bot. */
  void* memory;  /* TW_BOT_MEMORY_BYTES, 8-byte aligned, zero at first and kept between turns. */
} tw_bot_turn;

typedef struct tw_game {
  uint32_t abi;          /* TW_GAME_ABI */
  uint32_t struct_bytes; /* sizeof(tw_game) */
  const char* name;      /* Lower-case letters, digits and '-', at most 32. */

  uint32_t players_max;
  uint32_t tick_rate;
  uint32_t state_bytes; /* States are 16-byte aligned. */
  uint32_t view_bytes;  /* Views are 16-byte aligned, and sent as the bytes that changed. */
  uint32_t view_scope;  /* tw_scope: whether views are the same for all, or differ by team or player. */

  /* Builds the state of tick 0 in zeroed memory. Returns NULL, or a static message that says what is
   * wrong with the setup. */
  const char* (*init)(void* state, const tw_setup* setup);

  /* Advances the state by one tick. Writes up to TW_EVENTS_PER_TICK_MAX events and returns how many.
   * Inputs come from players and may hold anything. They travel as the prefix that differs from the
   * player's previous input, so put the bytes that change most often first. */
  uint32_t (*step)(void* state, const tw_tick* tick, tw_game_event* events);

  /* Writes what the audience may see into zeroed memory of view_bytes. */
  void (*view)(const void* state, tw_audience audience, void* view);

  /* Returns whether the match is over. If `outcome` is not NULL, also writes the standing so far, over
   * or not, as a JSON value of up to TW_OUTCOME_BYTES_MAX bytes. A few more ticks are stepped after a
   * match is over, and they must not change its outcome. */
  int (*result)(const void* state, char* outcome, uint32_t* outcome_size);

  /* Optional, on the client: moves `input->player` in a view by one input. */
  void (*predict)(void* view, const tw_input* input);

  /* Optional, in the lab and to warm a process up: writes a bot's next input and returns its size. */
  uint32_t (*bot)(const tw_bot_turn* turn, uint8_t* input);

  /* Optional, for a game whose views differ: writes what anyone may see into zeroed memory of view_bytes.
   * Without it, such a game's spectators need a ticket for the view of a team or a player. */
  void (*public_view)(const void* state, void* view);

  /* Optional, from ABI 3: a step that also says where it wrote, so that copies and hashes of a large state
   * cost by what changes. It is called in place of `step`, which may then be NULL. `written` has a byte for
   * each TW_BLOCK_BYTES of the state. Set to 1 the byte of every block that may have changed, and neither
   * read nor clear any. */
  uint32_t (*marking_step)(void* state, const tw_tick* tick, tw_game_event* events, uint8_t* written);

  /* Optional, from ABI 4: if not 0, a player's client may have the setup, the whole state, and every input,
   * command and order, so as to predict the whole world (see tw_client_use_world). Nothing in them is then
   * secret, so `view_scope` must be TW_SCOPE_EVERYONE. */
  uint32_t shares_world;

  /* From ABI 5: numbers the layout and meaning of views, events, inputs and commands. Start at 0, and raise
   * it in any build that the clients in your players' hands would misread. They are then refused (see
   * tw_client_understand). A fix that they need not know of keeps the number. */
  uint32_t dialect;
} tw_game;

/* Called once, before any other call. `options` is the text given with the module's path in the mesh
 * file, or "". Returns a table that outlives the process's use of it, or NULL to refuse the options. */
TW_EXPORT const tw_game* tw_game_entry(const char* options);

#ifdef __cplusplus
}
#endif

#endif /* TIDEWATER_GAME_H */
