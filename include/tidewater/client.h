/* The Tidewater client: one player's side of a match.
 *
 * It runs on no thread of its own, and has no clock. The game drives it from its own loop, at any frame rate:
 *
 *   tw_client_options options = {.ticket = ticket_from_your_backend};
 *   tw_error error;
 *   tw_client* client = tw_client_open(&options, &error);
 *   if (!client) die(error.message);
 *   tw_client_understand(client, game->name, game->dialect, game->dialect);
 *
 *   for (int playing = 1; playing;) {
 *     int64_t now = monotonic_ns();
 *     tw_client_update(client, now);
 *     for (tw_event event; tw_client_poll(client, &event);) {
 *       if (event.kind == TW_EVENT_MATCH) announce(&event.match);
 *       if (event.kind == TW_EVENT_CLOSED) playing = 0;
 *     }
 *     for (uint32_t tick; (tick = tw_client_tick_to_stamp(client, now)) != 0;) {
 *       int status = tw_client_submit(client, now, tick, &pad, sizeof pad, TW_IF_LATE_REFUSE, NULL);
 *       if (status != TW_SUBMITTED) break;
 *     }
 *     tw_screen screen;
 *     if (tw_client_screen(client, now, &screen)) draw(&screen, tw_client_predict(client, game->predict));
 *   }
 *   tw_client_close(client);
 *
 * The library finds the match, follows it from relay to relay, repeats what is lost, picks paths and
 * steers its clock. None of that needs the game's attention.
 *
 * Time:     nanoseconds on any one clock that never goes back.
 * Threads:  one at a time for each object. Different objects share nothing.
 * Pointers: the library copies what it is given, unless a comment says otherwise. What it returns is
 *           good until the next tw_client_update or tw_client_receive. Views are 16-byte aligned. */
#ifndef TIDEWATER_CLIENT_H
#define TIDEWATER_CLIENT_H

#include <stddef.h>
#include <stdint.h>

#include "tidewater/game.h"

#ifdef __cplusplus
extern "C" {
#endif

enum {
  TW_OPEN_INPUTS_MAX = 64, /* Inputs that may be without a verdict. */
  TW_OPEN_COMMANDS_MAX = 8,
  TW_INTERFACES_MAX = 2,
  TW_DATAGRAM_BYTES_MAX = 1200,
  TW_SEED_BYTES = 32,
  TW_PREFETCH_STAGES = 8,
  TW_INPUT_DELAY_MAX = 16
};

/* Why something could not be opened, in words for a developer. */
typedef struct tw_error {
  char message[200];
} tw_error;

/* ---- Transport ------------------------------------------------------------------------------- */

/* An IPv4 address is in its IPv6-mapped form, ::ffff:a.b.c.d. The port is in host order. */
typedef struct tw_address {
  uint8_t ip[16];
  uint16_t port;
} tw_address;

/* All that the library needs of a network. Neither function may block, or call the library. */
typedef struct tw_transport {
  void* context;
  /* The device's ways out, such as Wi-Fi and cellular, the preferred one first. 1 to TW_INTERFACES_MAX. */
  uint32_t interface_count;
  /* Sends one datagram from interface `via`. A failure is the same as a loss. */
  void (*send)(void* context, uint32_t via, const tw_address* to, const uint8_t* data, uint32_t size);
  /* Takes one waiting datagram from any interface, and returns its size, or 0 if none waits. `buffer` has
   * TW_DATAGRAM_BYTES_MAX bytes. Sets `waited_ns`, if it can, to how long ago the datagram arrived.
   * NULL if the game hands datagrams in with tw_client_receive. */
  uint32_t (*receive)(void* context, uint8_t* buffer, int64_t* waited_ns);
} tw_transport;

/* Makes a transport of UDP alone: a dual-stack UDP socket for each named device ("wlan0"), or with a count
 * of 0, one that goes wherever the system routes it. Returns 0 on failure. */
TW_EXPORT int tw_udp_open(const char* const* devices, uint32_t device_count, tw_transport* transport,
                          tw_error* error);
TW_EXPORT void tw_udp_close(tw_transport* transport);

/* ---- Opening --------------------------------------------------------------------------------- */

typedef enum tw_multipath {
  TW_MULTIPATH_AUTO,   /* Take the best path, and add a second only while the first is in trouble. */
  TW_MULTIPATH_ALWAYS, /* Send every input on two paths, for twice the bytes. */
  TW_MULTIPATH_NEVER   /* Use another path only when the first is dead. */
} tw_multipath;

/* Zero is the right value for all but the ticket. */
typedef struct tw_client_options {
  const char* ticket; /* The text that the backend got for this player. */
  /* NULL for the standard one: UDP, or WebSocket while that is blocked. Only to look up a gateway's name
   * does it start a thread. The context of any other must outlive the client, and serve no other. */
  const tw_transport* transport;
  /* For simulations only: TW_SEED_BYTES that replace the system's randomness. Never use one twice. */
  const uint8_t* seed;
  uint8_t multipath; /* tw_multipath */
  /* For experiments: if not 0, the median input arrives this long before its tick (after it, if
   * negative), in place of the lead that the library would choose from the path's jitter. */
  int32_t fixed_lead_us;
} tw_client_options;

typedef struct tw_client tw_client;

/* Returns NULL on failure, and says why if `error` is not NULL. Joining starts at the first update.
 * To rejoin after a restart, open a client with the same ticket: it replaces the earlier one. */
TW_EXPORT tw_client* tw_client_open(const tw_client_options* options, tw_error* error);

/* Frees the client and sends nothing, so the match sees a time-out unless the player has left. */
TW_EXPORT void tw_client_close(tw_client* client);

/* What the ticket says. */
typedef struct tw_match_info {
  char match[33]; /* The match's id, as the backend knows it. */
  uint8_t player;
  uint8_t team;
  uint32_t player_count;
  uint32_t tick_rate;
  uint32_t view_bytes;
} tw_match_info;

TW_EXPORT void tw_client_info(const tw_client* client, tw_match_info* info);

/* The build of the game that a match runs, from start to end. The ticket says it. */
typedef struct tw_build {
  char game[33];    /* The game's name. This and the next are empty with relays of 0.7 and earlier. */
  char version[33]; /* The hash of the module and its options, as the backend knows it. */
  uint32_t dialect; /* See tw_game. */
} tw_build;

TW_EXPORT void tw_client_get_build(const tw_client* client, tw_build* build);

/* Says which builds this program can read: those of the game with this name (NULL for any) whose dialect is
 * from `oldest` to `newest`. A program that does not say understands dialect 0 of any game. Call it before
 * the first update, which closes the client with TW_CLOSE_WRONG_BUILD, and sends nothing, if the match runs
 * another build. Returns 0 in that case. */
TW_EXPORT int tw_client_understand(tw_client* client, const char* game, uint32_t oldest, uint32_t newest);

/* ---- The loop -------------------------------------------------------------------------------- */

/* Reads the transport and sends what is due. Call it at least once a frame. */
TW_EXPORT void tw_client_update(tw_client* client, int64_t now_ns);

/* Hands in one datagram, for a transport with no `receive`. It sends nothing: any answer leaves with the
 * next update. A datagram that is not authentic is counted and dropped. */
TW_EXPORT void tw_client_receive(tw_client* client, int64_t arrived_ns, const uint8_t* data, uint32_t size);

/* For a loop that sleeps: when the next tick is to be stamped or an update has work, whichever is sooner.
 * Every call can change it, tw_client_receive too. If it has passed, update at once. INT64_MAX if the
 * client is closed. A game that wakes at this time gets by with the least lead. */
TW_EXPORT int64_t tw_client_next_call_ns(const tw_client* client);

/* For a program that drives thousands of clients, each of which is out of the processor's cache when its turn
 * comes: starts to fetch what a tick will touch, and changes nothing. Call it with each `stage` from 0 up to
 * TW_PREFETCH_STAGES, with a part of another client's tick after each. */
TW_EXPORT void tw_client_prefetch(const tw_client* client, uint32_t stage);

/* Asks for at most this many frames a second, to save a player's data or battery; 0 for one every tick. The
 * rate is the tick rate divided by a whole number from 1 to 7. Inputs still go every tick, and every verdict
 * and match event still comes. */
TW_EXPORT void tw_client_set_frame_rate(tw_client* client, uint32_t frames_per_s);

/* Tells the match that the player is going. Keep updating until TW_EVENT_CLOSED, a round trip later. */
TW_EXPORT void tw_client_leave(tw_client* client);

/* ---- Inputs ---------------------------------------------------------------------------------- */

/* The tick whose input should be submitted now, or 0 if none should. It gives each tick once, so a game
 * that sits a tick out just ignores it. After a slow frame it gives the ticks that were missed, oldest
 * first, as long as they can still be applied. */
TW_EXPORT uint32_t tw_client_tick_to_stamp(tw_client* client, int64_t now_ns);

/* What to do with an input that arrives after the 150 ms rewind window. */
typedef enum tw_if_late {
  TW_IF_LATE_REFUSE, /* For held controls: the next input says the same, and is fresher. */
  TW_IF_LATE_MOVE    /* For one-shot actions: apply it at the next tick. */
} tw_if_late;

typedef enum tw_submit_status {
  TW_SUBMITTED,
  TW_SUBMIT_FULL,        /* As many are open as may be. Verdicts make room. */
  TW_SUBMIT_NOT_PLAYING, /* Before TW_EVENT_JOINED, after leaving, or once the match is over. */
  TW_SUBMIT_TOO_LARGE    /* More than TW_INPUT_BYTES_MAX, or TW_COMMAND_BYTES_MAX for a command. */
} tw_submit_status;

/* Sends an input for `tick`, and repeats it until it has a verdict. Sets `seq` unless that is NULL. */
TW_EXPORT tw_submit_status tw_client_submit(tw_client* client, int64_t now_ns, uint32_t tick,
                                            const void* bytes, uint32_t size, tw_if_late if_late,
                                            uint32_t* seq);

/* Sends the game something larger and rarer than an input, such as a loadout. Commands are applied once each,
 * in order, and never refused for lateness. The match takes 8 at once and then 4 a second, and the rest wait.
 * Each is answered by a TW_EVENT_COMMAND. Sets `number` unless that is NULL. */
TW_EXPORT tw_submit_status tw_client_command(tw_client* client, const void* bytes, uint32_t size,
                                             uint32_t* number);

/* ---- Events ---------------------------------------------------------------------------------- */

typedef enum tw_fate {
  TW_FATE_APPLIED,       /* At its own tick, in every state from now on. */
  TW_FATE_MOVED,         /* Past the window, and applied `late_ticks` after its stamp. */
  TW_FATE_TOO_LATE,      /* Past the window. This and the rest are refusals. */
  TW_FATE_TOO_FAR_AHEAD, /* Stamped more than two windows ahead. */
  TW_FATE_OUT_OF_ORDER,  /* Stamped no later than an accepted input, or before the player's first tick. */
  TW_FATE_MATCH_OVER
} tw_fate;

/* What became of one input. It is committed: no failure will change it. */
typedef struct tw_verdict {
  uint32_t seq;
  uint32_t fate;       /* tw_fate */
  uint32_t stamp;      /* The tick that it was submitted for; 0 if an earlier connection submitted it. */
  uint32_t late_ticks; /* 0 if it came before its tick was due. */
} tw_verdict;

/* What became of one command. It is committed. */
typedef struct tw_command_verdict {
  uint32_t number;
  uint32_t tick; /* The tick that applies it, which may be a few ahead; 0 if the match was ending. */
} tw_command_verdict;

typedef struct tw_joined {
  uint32_t next_seq;
  uint32_t first_tick; /* The earliest stamp that will be accepted. */
  /* The verdicts just before `next_seq`, oldest first, which an earlier connection may have missed. */
  const tw_verdict* earlier_verdicts;
  uint32_t earlier_verdict_count;
  uint32_t next_command; /* Any that an earlier connection sent from this number on was never applied. */
} tw_joined;

/* The newest state. It is provisional: a late input can still change it. */
typedef struct tw_frame {
  uint32_t epoch;  /* Rises when another relay takes the match over. */
  uint32_t number; /* Rises within an epoch. */
  uint32_t head;   /* The tick that `view` shows. */
  /* The earliest tick that may differ from what earlier frames showed, or 0 if none does. */
  uint32_t corrected_from;
  /* What this very frame says of corrections: how many ticks were simulated again, counted back from the
   * head of frame `number - 1`. Unlike `corrected_from` it does not allow for lost frames or takeovers. */
  uint32_t replayed_ticks;
  const void* view;
} tw_frame;

/* A state that will never change. Ticks rise, but may skip. */
typedef struct tw_confirmed {
  uint32_t epoch;
  uint32_t tick;
  int final; /* This is the match's last tick. */
  const void* view;
} tw_confirmed;

typedef enum tw_match_event_kind {
  TW_MATCH_PLAYER_JOINED,
  TW_MATCH_PLAYER_LEFT,
  TW_MATCH_PLAYER_TIMED_OUT,
  TW_MATCH_GAME_EVENT
} tw_match_event_kind;

/* Something that happened in a confirmed tick. A client gets each once, in order. */
typedef struct tw_match_event {
  uint32_t number; /* Rises, and skips events meant for others. A rejoining game can drop those it had. */
  uint32_t tick;
  uint8_t kind;   /* tw_match_event_kind */
  uint8_t player; /* Unless it is the game's. */
  tw_bytes bytes; /* If it is the game's. */
} tw_match_event;

/* The events `from` up to, but not including, `to` will never come: the player was away so long that the
 * match has forgotten them, or has ended and gone. In a last gap, `to` is UINT32_MAX if that is not known. */
typedef struct tw_gap {
  uint32_t from;
  uint32_t to;
} tw_gap;

/* How early one input reached the authority; negative if it was late. About one a frame is reported. */
typedef struct tw_lead {
  uint32_t seq;
  int32_t lead_us;
} tw_lead;

typedef enum tw_end_reason {
  TW_END_FINISHED, /* The game said so. */
  TW_END_BY_BACKEND,
  TW_END_EXPIRED,   /* Nobody joined. */
  TW_END_ABANDONED, /* Everybody left. */
  TW_END_TOO_LONG,
  TW_END_NONDETERMINISTIC,
  TW_END_GAME_FAULT
} tw_end_reason;

typedef enum tw_close_cause {
  /* The match is over, and its result is durable on two sites. Every input and command has had its verdict,
   * and every match event has come or is in a gap. */
  TW_CLOSE_SAVED,
  TW_CLOSE_LEFT,          /* tw_client_leave was called. */
  TW_CLOSE_REPLACED,      /* The same player joined from another client. */
  TW_CLOSE_PRESUMED_LOST, /* It has no result, and its seats are not playing it. It may yet come back. */
  TW_CLOSE_NO_SUCH_MATCH,
  TW_CLOSE_UNREACHABLE,         /* For two minutes of trying, no relay led to the match. */
  TW_CLOSE_REVOKED,             /* The backend kicked or replaced the player, or issued it a newer ticket. */
  TW_CLOSE_NO_VIEW,             /* To a spectator: the game has no view for its ticket's audience. */
  TW_CLOSE_DATAGRAMS_TOO_LARGE, /* The path drops all but the smallest datagrams, so no frame gets through. */
  TW_CLOSE_WRONG_BUILD          /* The program does not understand the match's build, and never joined. */
} tw_close_cause;

typedef struct tw_closed {
  uint32_t cause;      /* tw_close_cause */
  const char* message; /* The cause in words. */
  /* The result, if the cause is TW_CLOSE_SAVED. */
  uint32_t reason; /* tw_end_reason */
  uint32_t final_tick;
  const char* outcome; /* The game's JSON. */
} tw_closed;

typedef enum tw_event_kind {
  TW_EVENT_JOINED, /* Once, before all of the match, unless the client never joins. */
  TW_EVENT_FRAME,
  TW_EVENT_CONFIRMED,
  TW_EVENT_VERDICT, /* One for each input, in seq order, after a frame, or the result, that reflects it. */
  TW_EVENT_MATCH,
  TW_EVENT_GAP,
  TW_EVENT_LEAD,
  TW_EVENT_CLOSED, /* Once, last. What became of inputs and commands that are still open is unknown. */
  TW_EVENT_COMMAND,
  /* For some seconds the standard transport has reached neither a relay nor a gateway. It goes on trying. */
  TW_EVENT_NO_WAY_IN
} tw_event_kind;

typedef struct tw_event {
  uint32_t kind;      /* tw_event_kind. It names the member that is set. Skip kinds that you don't know. */
  int64_t arrived_ns; /* When the datagram that brought it arrived. */
  union {
    tw_joined joined;
    tw_frame frame;
    tw_confirmed confirmed;
    tw_verdict verdict;
    tw_match_event match;
    tw_gap gap;
    tw_lead lead;
    tw_closed closed;
    tw_command_verdict command;
    const char* no_way_in; /* Why, in words. */
  };
} tw_event;

/* Takes the next event, or returns 0. Its pointers are good until the next poll, update or receive.
 * A game that polls rarely misses frames and confirmed states that newer ones have replaced, but never a
 * verdict or a match event. */
TW_EXPORT int tw_client_poll(tw_client* client, tw_event* event);

/* ---- Smooth play ----------------------------------------------------------------------------- */

/* What to draw: the world `fraction` of the way from one view to the other. It runs behind the newest
 * frame by just enough to hide the path's jitter. */
typedef struct tw_screen {
  uint32_t tick; /* The nearest to what is drawn. Put it in inputs, for lag compensation. */
  uint32_t from_tick;
  uint32_t to_tick;
  float fraction; /* From 0 to 1. */
  const void* from_view;
  const void* to_view; /* The same as `from_view` when there is no newer one. */
} tw_screen;

/* Returns 0 before the first frame. */
TW_EXPORT int tw_client_screen(tw_client* client, int64_t now_ns, tw_screen* screen);

/* The newest view, with the local player moved by each input that it does not yet reflect. It starts
 * afresh from every frame, so corrections need no other handling. `predict` is the game's (see game.h).
 * NULL before the first frame. Good until the next call of this function. */
TW_EXPORT const void* tw_client_predict(tw_client* client,
                                        void (*predict)(void* view, const tw_input* input));

/* ---- The whole world ------------------------------------------------------------------------- */

/* For a game with `shares_world`: has the client fetch the state and then step it itself, from everybody's
 * inputs. Events stay as they are, and their views are checked against the authority's hashes.
 *
 * `game` is what tw_game_entry returns, for the relays' version and options. From now on tw_client_update,
 * tw_client_receive and tw_client_world call its `init`, `step` and `view`. Returns 0 if it cannot be the
 * match's game. */
TW_EXPORT int tw_client_use_world(tw_client* client, const tw_game* game, tw_error* error);

/* Has tw_client_world show each input so many ticks after its own, up to TW_INPUT_DELAY_MAX. As many fewer
 * are then guessed, so corrections are smaller. Inputs leave no later for it. It starts at 0. */
TW_EXPORT void tw_client_set_input_delay(tw_client* client, uint32_t ticks);

typedef enum tw_world_status {
  TW_WORLD_PREDICTED,
  TW_WORLD_FETCHING,  /* The client has no recent state that is right, or its play is over. */
  TW_WORLD_NOT_SHARED /* The relays' game has no `shares_world`, or tw_client_use_world was not called. */
} tw_world_status;

typedef struct tw_world {
  /* It leads to the newest tick that has been given to stamp, less the input delay, with the player's own
   * inputs in it. Where another's are not yet known, its last is repeated. Unless the world is predicted,
   * this is what tw_client_screen gives. */
  tw_screen screen;
  const void* state; /* At `screen.to_tick`. NULL unless the world is predicted. */
  /* Both NULL, unless the last call's `to_view` has proved wrong: that view, and what it should have been.
   * Add the difference to an offset for each body, draw with the offsets, and let them fade. Where
   * prediction starts or stops, the second is the new `to_view`, of another tick, so that jump fades too. */
  const void* mistaken_view;
  const void* corrected_view;
  uint32_t status;          /* tw_world_status */
  uint32_t predicted_ticks; /* How far `screen.to_tick` is past the newest frame. */
  uint32_t steps;           /* How often the game has been stepped so far. */
  uint32_t mismatches;      /* How often the state has differed from the authority's, and was thrown away. */
} tw_world;

/* What to draw. Call it once a frame, after submitting. Returns 0 before the first frame. The pointers are
 * good until the next call of this function, update or receive. */
TW_EXPORT int tw_client_world(tw_client* client, int64_t now_ns, tw_world* world);

/* ---- Figures --------------------------------------------------------------------------------- */

typedef struct tw_client_stats {
  uint64_t bytes_sent; /* UDP payload, over all paths. */
  uint64_t bytes_received;
  uint64_t datagrams_sent;
  uint64_t datagrams_received;
  uint64_t datagrams_dropped;    /* Malformed, forged or repeated. */
  uint64_t datagrams_duplicated; /* Inputs sent on a further path. */
  uint64_t frames;
  uint64_t frames_missed; /* Lost, overtaken or undecodable. */
  uint32_t open_inputs;
  uint32_t epoch;
  uint32_t authority; /* The number of the relay that leads the match, or 0. */
  uint32_t via_relay; /* The first hop of the primary path. Unless it is the authority, a detour. */
  uint32_t via_interface;
  uint32_t path_changes;
  uint32_t rtt_us;        /* To the authority, on the primary path. */
  int32_t target_lead_us; /* How early the median input is meant to arrive. */

  /* How the player's line is doing. */
  uint32_t frame_stride; /* A frame comes about every so many ticks. It stops counting at 7. */
  /* 1 while fewer frames come than were asked for: the line or the relay is full, or the round trip is long.
   */
  uint32_t downlink_limited;
  uint32_t downlink_loss_permille; /* Of datagrams, in the last few seconds. */
  uint32_t uplink_limited;         /* 1 while inputs wait to share datagrams: the line is full or stalled. */
  uint32_t uplink_queue_us;        /* How long they wait in the network's queues. */
  uint32_t datagram_bytes_max;     /* Below TW_DATAGRAM_BYTES_MAX if the path was found to drop large ones. */
} tw_client_stats;

/* Fills the first `size` bytes, so that the structure can grow. In C and C++, call tw_client_get_stats. */
TW_EXPORT void tw_client_get_stats_sized(const tw_client* client, tw_client_stats* stats, size_t size);

/* Called past the macro, as through a binding, it fills only the fields before `frame_stride`. */
TW_EXPORT void tw_client_get_stats(const tw_client* client, tw_client_stats* stats);
/* NOLINTNEXTLINE(readability-identifier-naming) */
#define tw_client_get_stats(client, stats) tw_client_get_stats_sized(client, stats, sizeof(tw_client_stats))

/* ---- Before a match: round trips to the sites -------------------------------------------------- */

typedef struct tw_ping tw_ping;

typedef struct tw_site_rtt {
  const char* site;
  int32_t rtt_us; /* The least of a few tries, or -1 if the site has not answered. */
} tw_site_rtt;

/* Takes a ping ticket from the backend, which wants the round trips to place the match. Of the options it
 * uses the ticket, the transport and the seed. */
TW_EXPORT tw_ping* tw_ping_open(const tw_client_options* options, tw_error* error);
TW_EXPORT void tw_ping_close(tw_ping* ping);

/* Call it once a frame until it returns 0, which takes at most two seconds. If no site has answered by then
 * and the mesh has gateways, it takes a few more to try those. */
TW_EXPORT int tw_ping_update(tw_ping* ping, int64_t now_ns);
TW_EXPORT void tw_ping_receive(tw_ping* ping, int64_t arrived_ns, const uint8_t* data, uint32_t size);

/* The figures so far, one for each site. Good until the ping is closed. */
TW_EXPORT const tw_site_rtt* tw_ping_sites(const tw_ping* ping, uint32_t* count);

#ifdef __cplusplus
}
#endif

#endif /* TIDEWATER_CLIENT_H */
