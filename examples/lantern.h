/* Lantern: two to four explorers race to find gems in a dark cave. Each sees only what its own lantern
 * lights, and gets out once it has enough. The match is over when all are out, or the time is up.
 *
 * This is what the rules and the client share. The state is not here, because no client ever has it. */
#ifndef LANTERN_H
#define LANTERN_H

#include <stdint.h>
#include <stdlib.h>

enum { kExplorersMax = 4, kTickRate = 20, kWidth = 48, kHeight = 16, kGems = 6, kLightReach = 4 };

/* An input is the Cell to take one step toward. Unlike a direction, a goal cannot be overshot by a player
 * whose view is a round trip old. */
typedef struct Cell {
  uint8_t x;
  uint8_t y;
} Cell;

/* Both coordinates of something that is in the dark, or out of the cave. */
enum { kNowhere = 255 };

/* Everything keeps its slot, so that little changes from one view to the next. */
typedef struct View {
  Cell explorers[kExplorersMax];
  Cell gems[kGems];
  uint32_t last_tick;
  uint8_t gems_found; /* By the viewer. */
  uint8_t gems_wanted;
} View;

/* An event is two bytes: one of these, and the explorer. Only the finder hears of a gem. */
enum { kFoundGem, kGotOut };

static inline int in_cave(Cell cell) {
  return cell.x < kWidth && cell.y < kHeight;
}

static inline int same_cell(Cell a, Cell b) {
  return a.x == b.x && a.y == b.y;
}

static inline int lights(Cell lantern, Cell cell) {
  return in_cave(lantern) && abs(lantern.x - cell.x) <= kLightReach && abs(lantern.y - cell.y) <= kLightReach;
}

#endif /* LANTERN_H */
