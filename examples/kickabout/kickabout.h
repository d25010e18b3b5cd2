/* Kickabout: football for up to three a side. It hides nothing, so its view is its state. */
#ifndef KICKABOUT_H
#define KICKABOUT_H

#include <stdint.h>

/* Lengths are in millimetres, from the centre spot. Team 0 plays toward positive x. */
enum { kTickRate = 60, kPlayersMax = 6, kHalfLength = 18000, kHalfWidth = 10000 };

typedef struct Pad {
  int8_t x, y;
  uint8_t kick; /* It kicks as it is pressed. */
} Pad;

typedef struct Point {
  int32_t x, y;
} Point;

typedef struct Footballer {
  Point at;
  Pad pad;
  uint8_t team;
  uint32_t is_present;
} Footballer;

typedef struct Pitch {
  Footballer players[kPlayersMax];
  Point ball;
  Point ball_speed; /* For each tick. */
  int32_t roll;     /* The ball loses one part in so many of its speed in a tick. */
  uint32_t kicked_at;
  uint32_t kicker;
  uint32_t goals[2];
  uint32_t ticks_left;
} Pitch;

#endif
