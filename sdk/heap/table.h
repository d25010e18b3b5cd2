/* What the guest tells the host of its game. It holds no pointer, so both lay it out alike. */
#include <stdint.h>

enum { COMPLAINT_BYTES = 256 };

struct table {
  uint32_t players_max, tick_rate, view_bytes, view_scope, shares_world, dialect;
  uint8_t has_init, has_step, has_view, has_result, has_predict, has_bot, has_public_view;
  char name[34]; /* One too long, so that the relay can refuse it. */
};
