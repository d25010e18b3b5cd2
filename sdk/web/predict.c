/* Compile this with a game's sources, and the package's loadPredict() can call the game's `predict`. */
#include <string.h>

#include "tidewater/game.h"

#define TW_WEB_EXPORT(name) __attribute__((export_name(#name)))

static const tw_game* game;
static tw_input input;
static uint8_t view[TW_VIEW_BYTES_MAX] __attribute__((aligned(16)));

TW_WEB_EXPORT(view) uint8_t* tw_web_view(void) {
  return view;
}
TW_WEB_EXPORT(input) uint8_t* tw_web_input(void) {
  return input.bytes;
}

/* The view holds the game's options. Returns the size of its views, or -1 if it refuses them, or -2 if it has
 * no `predict`. */
TW_WEB_EXPORT(start) int32_t tw_web_start(void) {
  game = tw_game_entry(strdup((const char*)view));
  if (!game) return -1;
  return game->predict ? (int32_t)game->view_bytes : -2;
}

TW_WEB_EXPORT(predict) void tw_web_predict(uint32_t seq, uint8_t player, uint8_t size) {
  input.seq = seq;
  input.player = player;
  input.size = size;
  memset(input.bytes + size, 0, sizeof input.bytes - size);
  game->predict(view, &input);
}
