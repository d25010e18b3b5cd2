/* A transport that holds back all that it receives, to try the game on a long round trip. */
#ifndef KICKABOUT_SLOW_LINE_H
#define KICKABOUT_SLOW_LINE_H

#include <string.h>
#include <tidewater/client.h>

enum { kHeldMax = 256 };

typedef struct Held {
  int64_t due_ns;
  uint32_t size;
  uint8_t bytes[TW_DATAGRAM_BYTES_MAX];
} Held;

typedef struct SlowLine {
  tw_transport udp;
  int64_t delay_ns;
  int64_t now_ns; /* Set it before each update. */
  uint32_t first, end;
  Held held[kHeldMax];
} SlowLine;

static inline void slow_send(void* context, uint32_t via, const tw_address* to, const uint8_t* data,
                             uint32_t size) {
  const SlowLine* line = (const SlowLine*)context;
  line->udp.send(line->udp.context, via, to, data, size);
}

static inline uint32_t slow_receive(void* context, uint8_t* buffer, int64_t* waited_ns) {
  SlowLine* line = (SlowLine*)context;
  for (; line->end - line->first < kHeldMax; ++line->end) {
    Held* last = &line->held[line->end % kHeldMax];
    int64_t waited = 0;
    last->size = line->udp.receive(line->udp.context, last->bytes, &waited);
    if (last->size == 0) break;
    last->due_ns = line->now_ns - waited + line->delay_ns;
  }
  const Held* next = &line->held[line->first % kHeldMax];
  if (line->first == line->end || next->due_ns > line->now_ns) return 0;
  ++line->first;
  memcpy(buffer, next->bytes, next->size);
  *waited_ns = line->now_ns - next->due_ns;
  return next->size;
}

#endif
