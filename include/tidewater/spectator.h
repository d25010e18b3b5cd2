/* The Tidewater spectator: a match seen from outside, through the nearest relay. It is in the same library
 * as the client, and client.h's rules for time, threads and pointers hold here too.
 *
 *   tw_client_options options = {.ticket = spectator_ticket_from_your_backend};
 *   tw_error error;
 *   tw_spectator* spectator = tw_spectator_open(&options, &error);
 *   if (!spectator) die(error.message);
 *   tw_spectator_understand(spectator, game->name, game->dialect, game->dialect);
 *
 *   for (int watching = 1; watching;) {
 *     int64_t now = monotonic_ns();
 *     tw_spectator_update(spectator, now);
 *     for (tw_event event; tw_spectator_poll(spectator, &event);) {
 *       if (event.kind == TW_EVENT_MATCH) announce(&event.match);
 *       if (event.kind == TW_EVENT_CLOSED) watching = 0;
 *     }
 *     tw_screen screen;
 *     if (tw_spectator_screen(spectator, now, &screen)) draw(&screen);
 *   }
 *   tw_spectator_close(spectator);
 *
 * The library picks the relay, and moves to another if that one fails or is loaded. */
#ifndef TIDEWATER_SPECTATOR_H
#define TIDEWATER_SPECTATOR_H

#include "tidewater/client.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct tw_spectator tw_spectator;

/* Of the options it uses the ticket, the seed and the transport's first interface. Returns NULL on failure,
 * and says why if `error` is not NULL. */
TW_EXPORT tw_spectator* tw_spectator_open(const tw_client_options* options, tw_error* error);
/* Sends nothing: the relay stops within two seconds. */
TW_EXPORT void tw_spectator_close(tw_spectator* spectator);

/* These five are as their namesakes in client.h. */
TW_EXPORT void tw_spectator_get_build(const tw_spectator* spectator, tw_build* build);
TW_EXPORT int tw_spectator_understand(tw_spectator* spectator, const char* game, uint32_t oldest,
                                      uint32_t newest);
TW_EXPORT void tw_spectator_update(tw_spectator* spectator, int64_t now_ns);
TW_EXPORT void tw_spectator_receive(tw_spectator* spectator, int64_t arrived_ns, const uint8_t* data,
                                    uint32_t size);
TW_EXPORT int64_t tw_spectator_next_call_ns(const tw_spectator* spectator);

/* Takes the next event, or returns 0. There are five kinds:
 *
 *   TW_EVENT_CONFIRMED  Up to 30 a second, with rising ticks. Its epoch is 0.
 *   TW_EVENT_MATCH      Once each and in order, after a state that reflects it.
 *   TW_EVENT_GAP        In place of events that are forgotten. One who comes late starts with one.
 *   TW_EVENT_NO_WAY_IN  As for a player.
 *   TW_EVENT_CLOSED     Once, last. The end of the match is delayed like the rest. */
TW_EXPORT int tw_spectator_poll(tw_spectator* spectator, tw_event* event);

/* What to draw. Returns 0 before the first state. */
TW_EXPORT int tw_spectator_screen(tw_spectator* spectator, int64_t now_ns, tw_screen* screen);

typedef enum tw_spectator_phase {
  TW_SPECTATOR_SEEKING, /* No relay is in touch with both the spectator and the match. */
  TW_SPECTATOR_WAITING, /* Nobody was watching a delay ago, so there is nothing to show for `wait_ms`. */
  TW_SPECTATOR_WATCHING,
  TW_SPECTATOR_CLOSED
} tw_spectator_phase;

typedef struct tw_spectator_status {
  char match[33];
  tw_audience audience; /* This and the delay are the ticket's. */
  uint32_t delay_s;
  uint32_t phase; /* tw_spectator_phase */
  uint32_t wait_ms;
  uint32_t player_count; /* These three are 0 until just before the first state. */
  uint32_t tick_rate;
  uint32_t view_bytes;
  uint32_t relay; /* Its number in the mesh file, or 0. */
  uint32_t relay_changes;
  uint64_t bytes_sent; /* UDP payload. */
  uint64_t bytes_received;
} tw_spectator_status;

TW_EXPORT void tw_spectator_get_status(const tw_spectator* spectator, tw_spectator_status* status);

#ifdef __cplusplus
}
#endif

#endif /* TIDEWATER_SPECTATOR_H */
