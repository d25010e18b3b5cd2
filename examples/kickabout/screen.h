/* Kickabout's keyboard and screen. Nothing here knows of Tidewater. */
#ifndef KICKABOUT_SCREEN_H
#define KICKABOUT_SCREEN_H

#include "kickabout.h"

/* Reads keys as they are pressed, until the program exits. Returns 0 if there is no terminal. */
int screen_open(void);

/* Applies the keys that wait. Returns 0 if one of them was to leave. */
int screen_read_keys(Pad* pad);

void screen_draw(const Pitch* pitch, int player);

#endif
