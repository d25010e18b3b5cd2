#include "games/skyline_brawl/brawl.h"

const tw_game* tw_game_entry(const char* options) {
  return *options == '\0' ? &brawl::table() : nullptr;
}
