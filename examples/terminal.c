#include "terminal.h"

#include <stdio.h>
#include <termios.h>
#include <unistd.h>

static struct termios original;

static void restore(void) {
  printf("\0337\033[r\0338"); /* Lets the whole screen scroll again, and keeps the cursor. */
  tcsetattr(STDIN_FILENO, TCSAFLUSH, &original);
}

int terminal_open(void) {
  if (tcgetattr(STDIN_FILENO, &original) != 0) return 0;
  struct termios raw = original;
  raw.c_lflag &= ~(tcflag_t)(ICANON | ECHO | ISIG);
  raw.c_cc[VMIN] = 0;
  raw.c_cc[VTIME] = 0;
  if (tcsetattr(STDIN_FILENO, TCSANOW, &raw) != 0) return 0;
  atexit(restore);
  printf("\033[2J\033[%dr\033[%dH", kHeight + 2, kHeight + 2); /* Scrolls only what is below the cave. */
  return 1;
}

int terminal_key(void) {
  unsigned char key;
  if (read(STDIN_FILENO, &key, 1) != 1) return 0;
  return key == original.c_cc[VINTR] ? 'q' : key;
}

static int glyph(const View* view, int player, Cell cell) {
  for (int i = 0; i < kExplorersMax; ++i) {
    if (same_cell(view->explorers[i], cell)) return i == player ? '@' : '0' + i;
  }
  for (int i = 0; i < kGems; ++i) {
    if (same_cell(view->gems[i], cell)) return '*';
  }
  return lights(view->explorers[player], cell) ? ' ' : ':';
}

void terminal_draw(const View* view, int player, uint32_t tick) {
  printf("\0337\033[H");
  for (int y = 0; y < kHeight; ++y) {
    for (int x = 0; x < kWidth; ++x) putchar(glyph(view, player, (Cell){(uint8_t)x, (uint8_t)y}));
    putchar('\n');
  }
  const uint32_t left_s = tick < view->last_tick ? (view->last_tick - tick) / kTickRate : 0;
  printf("%d of %d gems, %u s left. wasd walks, q leaves\033[K\0338", view->gems_found, view->gems_wanted,
         left_s);
  fflush(stdout);
}
