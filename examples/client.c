/* Lantern's client. Failover, loss and the clock are the library's business: nothing here mentions them. */
#include <stdio.h>
#include <string.h>
#include <tidewater/client.h>
#include <time.h>

#include "lantern.h"
#include "terminal.h"

static const char usage[] =
    "Usage: TICKET=... lantern-client ping|play|bot\n"
    "  ping  prints the round trip to each site as JSON, given a ping ticket\n"
    "  play  plays in this terminal\n"
    "  bot   lets the game's bot play, and prints what happens\n";

enum { kFrameNs = 10 * 1000 * 1000 };

typedef struct Player {
  tw_client* client;
  const tw_game* game;
  uint8_t index;
  int is_bot;
  uint32_t head; /* The tick of the newest view. */
  uint64_t bot_memory[TW_BOT_MEMORY_BYTES / sizeof(uint64_t)];
} Player;

static int64_t now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * INT64_C(1000000000) + time.tv_nsec;
}

static void wait_a_frame(void) {
  nanosleep(&(struct timespec){.tv_nsec = kFrameNs}, NULL);
}

static int fail(const char* message) {
  fprintf(stderr, "lantern-client: %s\n", message);
  return 1;
}

static int ping(const tw_client_options* options) {
  tw_error error;
  tw_ping* pinger = tw_ping_open(options, &error);
  if (!pinger) return fail(error.message);
  while (tw_ping_update(pinger, now_ns())) wait_a_frame();

  uint32_t count;
  const tw_site_rtt* sites = tw_ping_sites(pinger, &count);
  int answers = 0;
  for (uint32_t i = 0; i < count; ++i) {
    if (sites[i].rtt_us < 0) continue;
    printf("%s\"%s\": %.1f", answers++ ? ", " : "{", sites[i].site, sites[i].rtt_us / 1000.0);
  }
  tw_ping_close(pinger);
  if (answers == 0) return fail("no site answered");
  puts("}");
  return 0;
}

/* These come from confirmed ticks, once each, so nothing that is printed has to be taken back. */
static void announce(const tw_match_event* event) {
  if (event->kind == TW_MATCH_GAME_EVENT) {
    const char* deed = event->bytes.data[0] == kFoundGem ? "found a gem" : "got out";
    printf("tick %u: explorer %d %s\n", event->tick, event->bytes.data[1], deed);
  } else {
    const char* deed = event->kind == TW_MATCH_PLAYER_JOINED ? "joined" : "is gone";
    printf("tick %u: explorer %d %s\n", event->tick, event->player, deed);
  }
}

static int say_farewell(const tw_closed* closed) {
  if (closed->cause == TW_CLOSE_LEFT) return 0;
  if (closed->cause != TW_CLOSE_SAVED) return fail(closed->message);
  if (closed->reason != TW_END_FINISHED) return fail("the match was cut short");
  printf("result: %s\n", closed->outcome);
  return 0;
}

static uint32_t read_keyboard(Player* player, const View* view, uint8_t* input) {
  int key = 0;
  for (int next; key != 'q' && (next = terminal_key()) != 0;) key = next; /* Repeats must not pile up. */
  if (key == 'q') tw_client_leave(player->client);

  const Cell at = view->explorers[player->index];
  input[0] = key == 'a' ? 0 : key == 'd' ? kWidth - 1 : at.x;
  input[1] = key == 'w' ? 0 : key == 's' ? kHeight - 1 : at.y;
  return key ? sizeof(Cell) : 0;
}

/* Every tick gets an input, if only an empty one: a tick is confirmed as soon as all have passed it. */
static void send_inputs(Player* player, int64_t now) {
  for (uint32_t tick; (tick = tw_client_tick_to_stamp(player->client, now)) != 0;) {
    const View* view = tw_client_predict(player->client, player->game->predict);
    uint8_t input[TW_INPUT_BYTES_MAX];
    uint32_t size = 0;
    if (view && player->is_bot) {
      const tw_bot_turn turn = {view, player->head, tick, player->index, player->index, player->bot_memory};
      size = player->game->bot(&turn, input);
    } else if (view) {
      size = read_keyboard(player, view, input);
    }
    if (tw_client_submit(player->client, now, tick, input, size, TW_IF_LATE_REFUSE, NULL) != TW_SUBMITTED)
      break;
  }
}

static int run_frames(Player* player) {
  for (;; wait_a_frame()) {
    const int64_t now = now_ns();
    tw_client_update(player->client, now);
    for (tw_event event; tw_client_poll(player->client, &event);) {
      if (event.kind == TW_EVENT_FRAME) player->head = event.frame.head;
      if (event.kind == TW_EVENT_MATCH) announce(&event.match);
      if (event.kind == TW_EVENT_CLOSED) return say_farewell(&event.closed);
    }
    send_inputs(player, now);

    /* On a grid there is nothing to interpolate. A smoother game draws the others from tw_client_screen. */
    const View* view = tw_client_predict(player->client, player->game->predict);
    if (view && !player->is_bot) terminal_draw(view, player->index, player->head);
  }
}

static int play(const tw_client_options* options, int is_bot) {
  tw_error error;
  Player player = {.client = tw_client_open(options, &error), .game = tw_game_entry(""), .is_bot = is_bot};
  if (!player.client) return fail(error.message);
  tw_match_info info;
  tw_client_info(player.client, &info);
  player.index = info.player;

  /* With a match of any other build, the first event is a TW_EVENT_CLOSED that says so. */
  const tw_game* const game = player.game;
  const int is_understood = tw_client_understand(player.client, game->name, game->dialect, game->dialect);

  int status;
  if (is_understood && (info.view_bytes != sizeof(View) || info.player_count > kExplorersMax)) {
    status = fail("the ticket is for another game");
  } else if (!is_bot && !terminal_open()) {
    status = fail("play needs a terminal");
  } else {
    status = run_frames(&player);
  }
  tw_client_close(player.client);
  return status;
}

int main(int argc, char** argv) {
  /* A ticket holds its player's key, and other users can read a command line. */
  const tw_client_options options = {.ticket = getenv("TICKET")};
  const char* mode = argc == 2 && options.ticket ? argv[1] : "";
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (strcmp(mode, "ping") == 0) return ping(&options);
  if (strcmp(mode, "play") == 0) return play(&options, 0);
  if (strcmp(mode, "bot") == 0) return play(&options, 1);
  fputs(usage, stderr);
  return 2;
}
