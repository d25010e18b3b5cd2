/* Rubble: two teams of bulldozers push a yard full of crates toward each other's end. This is all that a
 * client needs to know of it. */
#ifndef RUBBLE_H
#define RUBBLE_H

#include <stdint.h>

enum { kRubblePlayers = 10, kRubbleUnitsPerMetre = 64 };

typedef struct RubbleInput {
  int8_t x, y;   /* Where to drive. */
  uint8_t blast; /* If not 0, throws back whatever is near. It takes two seconds to charge. */
} RubbleInput;

typedef struct RubblePose {
  int16_t x, y;
  uint16_t turn; /* In 256ths of a circle. */
} RubblePose;

/* The poses of all bodies follow it, the bulldozers first. */
typedef struct RubbleView {
  uint16_t body_count;
  uint16_t scores[2]; /* By team: the crates in the other team's half. */
} RubbleView;

#endif
