/* Lantern's keyboard and screen. Nothing here knows of Tidewater. */
#ifndef LANTERN_TERMINAL_H
#define LANTERN_TERMINAL_H

#include "lantern.h"

/* Reads keys as they are pressed, until the program exits. Returns 0 if there is no terminal. */
int terminal_open(void);

/* The next key, or 0 if none waits. Ctrl-C is 'q'. */
int terminal_key(void);

/* Draws the cave at the top of the screen. Lines that are printed scroll below it. */
void terminal_draw(const View* view, int player, uint32_t tick);

#endif /* LANTERN_TERMINAL_H */
