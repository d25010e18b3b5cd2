/* Kickabout's client. It predicts the whole world, and says how soon its kicks showed. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidewater/client.h>
#include <time.h>

#include "kickabout.h"
#include "screen.h"
#include "slow_line.h"

static const char usage[] = "Usage: TICKET=... client play|bot [ADDED_ROUND_TRIP_MS [INPUT_DELAY_TICKS]]\n";

enum { kMsNs = 1000 * 1000, kFrameNs = 8 * kMsNs, kTicksTimed = 256, kBodies = kPlayersMax + 1 };

/* How long the player's kicks took to move the ball in one kind of picture. */
typedef struct Stopwatch {
  uint32_t last_kick, kicks, in_the_same_frame;
  int64_t total_ns;
} Stopwatch;

typedef struct Player {
  tw_client* client;
  const tw_game* game;
  uint8_t index;
  int is_bot;
  Pad pad;
  Pitch newest;
  Point offsets[kBodies]; /* From where each body is to where it is drawn. */
  int64_t submitted_ns[kTicksTimed];
  Stopwatch predicted, by_views;
  uint32_t corrections, mismatches;
} Player;

static int64_t now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * INT64_C(1000000000) + time.tv_nsec;
}

static int fail(const char* message) {
  fprintf(stderr, "kickabout: %s\n", message);
  return 1;
}

static Point place_in(const Pitch* pitch, int body) {
  return body < kPlayersMax ? pitch->players[body].at : pitch->ball;
}

static int32_t between(int32_t from, int32_t to, float fraction) {
  return from + (int32_t)((float)(to - from) * fraction);
}

/* A body that has been corrected is drawn where it was, and glides to where it is. */
static Pitch smoothed(Player* player, const tw_world* world) {
  Pitch drawn = player->newest;
  for (int body = 0; body < kBodies; ++body) {
    Point* offset = &player->offsets[body];
    if (world->corrected_view) {
      offset->x += place_in(world->mistaken_view, body).x - place_in(world->corrected_view, body).x;
      offset->y += place_in(world->mistaken_view, body).y - place_in(world->corrected_view, body).y;
    }
    const Point from = place_in(world->screen.from_view, body);
    Point* to = body < kPlayersMax ? &drawn.players[body].at : &drawn.ball;
    *to = (Point){between(from.x, to->x, world->screen.fraction) + offset->x,
                  between(from.y, to->y, world->screen.fraction) + offset->y};
    *offset = (Point){offset->x * 9 / 10, offset->y * 9 / 10};
  }
  return drawn;
}

static void time_kick(const Player* player, const Pitch* pitch, int64_t now, Stopwatch* watch) {
  if (pitch->kicker != player->index || pitch->kicked_at <= watch->last_kick) return;
  watch->last_kick = pitch->kicked_at;
  const int64_t submitted = player->submitted_ns[pitch->kicked_at % kTicksTimed];
  if (submitted == 0) return; /* By an earlier holder of the place. */
  ++watch->kicks;
  watch->in_the_same_frame += now == submitted;
  watch->total_ns += now - submitted;
  if (watch == &player->predicted && player->is_bot)
    printf("kicked, and saw it %d ms later\n", (int)((now - submitted) / kMsNs));
}

static void send_inputs(Player* player, int64_t now) {
  for (uint32_t tick; (tick = tw_client_tick_to_stamp(player->client, now)) != 0;) {
    if (player->is_bot) {
      const tw_bot_turn turn = {&player->newest, tick - 1, tick, player->index, player->index, NULL};
      player->game->bot(&turn, (uint8_t*)&player->pad);
    } else if (!screen_read_keys(&player->pad)) {
      tw_client_leave(player->client);
    }
    player->submitted_ns[tick % kTicksTimed] = now;
    if (tw_client_submit(player->client, now, tick, &player->pad, sizeof(Pad), TW_IF_LATE_REFUSE, NULL) !=
        TW_SUBMITTED)
      break;
  }
}

static void draw(Player* player, int64_t now) {
  tw_world world;
  if (!tw_client_world(player->client, now, &world)) return;
  player->newest = *(const Pitch*)world.screen.to_view;
  const Pitch drawn = smoothed(player, &world);
  if (!player->is_bot) screen_draw(&drawn, player->index);

  player->corrections += world.corrected_view != NULL;
  player->mismatches = world.mismatches;
  time_kick(player, &player->newest, now, &player->predicted);
  tw_screen views;
  if (tw_client_screen(player->client, now, &views)) time_kick(player, views.to_view, now, &player->by_views);
}

static void report(const char* picture, const Stopwatch* watch) {
  printf("%s: %u of %u kicks moved the ball in the same frame, after %.0f ms on average\n", picture,
         watch->in_the_same_frame, watch->kicks,
         watch->kicks ? (double)watch->total_ns / kMsNs / watch->kicks : 0);
}

static int say_farewell(const Player* player, const tw_closed* closed) {
  report("predicted", &player->predicted);
  report("by views", &player->by_views);
  printf("%u corrections, %u mismatches\n", player->corrections, player->mismatches);
  if (closed->cause == TW_CLOSE_SAVED) printf("result: %s\n", closed->outcome);
  return closed->cause == TW_CLOSE_SAVED || closed->cause == TW_CLOSE_LEFT ? 0 : fail(closed->message);
}

static int run_frames(Player* player, SlowLine* line) {
  for (;; nanosleep(&(struct timespec){.tv_nsec = kFrameNs}, NULL)) {
    const int64_t now = line->now_ns = now_ns();
    tw_client_update(player->client, now);
    for (tw_event event; tw_client_poll(player->client, &event);) {
      /* A predicted goal may be taken back. This one is confirmed. */
      if (event.kind == TW_EVENT_MATCH && event.match.kind == TW_MATCH_GAME_EVENT)
        printf("goal for team %d\n", event.match.bytes.data[0]);
      if (event.kind == TW_EVENT_CLOSED) return say_farewell(player, &event.closed);
    }
    send_inputs(player, now);
    draw(player, now);
  }
}

int main(int argc, char** argv) {
  static SlowLine line;
  const tw_transport transport = {&line, 1, slow_send, slow_receive};
  const tw_client_options options = {.ticket = getenv("TICKET"), .transport = &transport};
  Player player = {.game = tw_game_entry(""), .is_bot = argc > 1 && strcmp(argv[1], "bot") == 0};
  if (!options.ticket || argc < 2 || (!player.is_bot && strcmp(argv[1], "play") != 0)) {
    fputs(usage, stderr);
    return 2;
  }
  if (!player.is_bot && !screen_open()) return fail("play needs a terminal");
  setvbuf(stdout, NULL, _IOLBF, 0);
  line.delay_ns = argc > 2 ? strtol(argv[2], NULL, 10) * kMsNs : 0;

  tw_error error;
  if (!tw_udp_open(NULL, 0, &line.udp, &error)) return fail(error.message);
  player.client = tw_client_open(&options, &error);
  if (!player.client || !tw_client_use_world(player.client, player.game, &error)) return fail(error.message);
  tw_client_understand(player.client, player.game->name, player.game->dialect, player.game->dialect);
  tw_client_set_input_delay(player.client, argc > 3 ? (uint32_t)strtoul(argv[3], NULL, 10) : 0);
  tw_match_info info;
  tw_client_info(player.client, &info);
  player.index = info.player;

  const int status = run_frames(&player, &line);
  tw_client_close(player.client);
  tw_udp_close(&line.udp);
  return status;
}
