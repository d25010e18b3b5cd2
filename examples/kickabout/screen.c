#include "screen.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <termios.h>
#include <unistd.h>

enum { kColumns = 73, kRows = 21 };

static struct termios original;

static void restore(void) {
  tcsetattr(STDIN_FILENO, TCSAFLUSH, &original);
}

int screen_open(void) {
  if (tcgetattr(STDIN_FILENO, &original) != 0) return 0;
  struct termios raw = original;
  raw.c_lflag &= ~(tcflag_t)(ICANON | ECHO | ISIG);
  raw.c_cc[VMIN] = raw.c_cc[VTIME] = 0;
  printf("\033[2J");
  return tcsetattr(STDIN_FILENO, TCSANOW, &raw) == 0 && atexit(restore) == 0;
}

int screen_read_keys(Pad* pad) {
  pad->kick = 0;
  for (unsigned char key; read(STDIN_FILENO, &key, 1) == 1;) {
    if (key == 'q' || key == original.c_cc[VINTR]) return 0;
    pad->kick |= key == ' ';
    if (key == ' ') continue;
    pad->x = (int8_t)(INT8_MAX * ((key == 'd') - (key == 'a')));
    pad->y = (int8_t)(INT8_MAX * ((key == 's') - (key == 'w')));
  }
  return 1;
}

static void put(char grass[kRows][kColumns], Point at, char glyph) {
  const int column = (at.x + kHalfLength) * (kColumns - 1) / (2 * kHalfLength);
  const int row = (at.y + kHalfWidth) * (kRows - 1) / (2 * kHalfWidth);
  if (column >= 0 && column < kColumns && row >= 0 && row < kRows) grass[row][column] = glyph;
}

void screen_draw(const Pitch* pitch, int player) {
  char grass[kRows][kColumns];
  memset(grass, '.', sizeof grass);
  for (int i = 0; i < kPlayersMax; ++i) {
    const Footballer* each = &pitch->players[i];
    if (each->is_present) put(grass, each->at, "><@"[i == player ? 2 : each->team]);
  }
  put(grass, pitch->ball, 'O');
  printf("\033[H");
  for (int row = 0; row < kRows; ++row) printf("%.*s\n", kColumns, grass[row]);
  printf("%u:%u, %u s left. wasd runs, space kicks, q leaves\033[K\n", pitch->goals[0], pitch->goals[1],
         pitch->ticks_left / kTickRate);
}
