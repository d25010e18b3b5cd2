/* Lag compensation for hit-scan weapons, which bounds how old a screen a client may claim.
 * All of it belongs in the game's state. See docs/fairness.md. */
#pragma once

#include <stdint.h>

enum {
  kHitscanPlayers = 10,
  kHitscanAgeMax = 12,     /* 200 ms at 60 Hz. A player who is further away must lead its target. */
  kHitscanAgeSlack = 2,    /* How far one shot's claim may be from its player's usual age. */
  kHitscanTicksPerStep = 8 /* The usual age follows the claims by one tick in so many. */
};

typedef struct HitscanPlace {
  int32_t x, y;
} HitscanPlace;

typedef struct Hitscan {
  HitscanPlace past[kHitscanAgeMax][kHitscanPlayers];
  int32_t usual_age[kHitscanPlayers];
} Hitscan;

static inline int32_t hitscan_clamp(int32_t value, int32_t least, int32_t most) {
  return value < least ? least : value > most ? most : value;
}

/* At the end of each step, for each player. */
static inline void hitscan_remember(Hitscan* scan, uint32_t tick, uint8_t player, HitscanPlace place) {
  scan->past[tick % kHitscanAgeMax][player] = place;
}

/* For every input, whether it fires or not. `claimed` is the input's stamp less the tw_screen.tick that its
 * client drew, and `late_ticks` is the tw_input's. Returns the age to judge a shot by. */
static inline int32_t hitscan_age(Hitscan* scan, uint32_t tick, uint8_t player, uint8_t claimed,
                                  uint16_t late_ticks) {
  int32_t* usual = &scan->usual_age[player];
  if (tick % kHitscanTicksPerStep == 0) {
    *usual = hitscan_clamp(hitscan_clamp(claimed, *usual - 1, *usual + 1), 1, kHitscanAgeMax);
  }
  /* Or a client could pick, shot by shot, whichever past has its target under the sights. */
  const int32_t age = hitscan_clamp(claimed, *usual - kHitscanAgeSlack, *usual + kHitscanAgeSlack);
  /* A late input has rewound the match already, and its victim has had that much longer to reach cover. */
  return hitscan_clamp(age, 1, hitscan_clamp(kHitscanAgeMax - late_ticks, 1, kHitscanAgeMax));
}

/* Where the shooter saw its target. Call it before this tick's hitscan_remember. */
static inline HitscanPlace hitscan_place(const Hitscan* scan, uint32_t tick, uint8_t target, int32_t age) {
  return scan->past[(tick + kHitscanAgeMax - (uint32_t)age) % kHitscanAgeMax][target];
}
