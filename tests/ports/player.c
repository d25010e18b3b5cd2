/* Plays Rubble, and prints a hash of each confirmed state and then the result. With no TICKET, it prints the
 * sizes of the API's structures. With WORLD it steps the game itself. Player.cs does the same through the C#
 * binding. */
#include <stdio.h>
#include <stdlib.h>
#include <tidewater/spectator.h>
#include <time.h>

#ifdef LINKS_THE_GAME
#define GAME tw_game_entry("")
#else
#define GAME NULL
#endif

static int64_t now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * INT64_C(1000000000) + time.tv_nsec;
}

static uint32_t hash_of(const uint8_t* view, uint32_t size) {
  uint32_t hash = 0;
  for (uint32_t at = 0; at < size; ++at) hash = hash * 31 + view[at];
  return hash;
}

static int print_sizes(void) {
  const size_t sizes[] = {sizeof(tw_client_options), sizeof(tw_match_info),   sizeof(tw_event),
                          sizeof(tw_joined),         sizeof(tw_frame),        sizeof(tw_confirmed),
                          sizeof(tw_verdict),        sizeof(tw_match_event),  sizeof(tw_closed),
                          sizeof(tw_screen),         sizeof(tw_client_stats), sizeof(tw_spectator_status),
                          sizeof(tw_world),          sizeof(tw_build)};
  for (size_t i = 0; i < sizeof sizes / sizeof *sizes; ++i) printf("%d\n", (int)sizes[i]);
  return 0;
}

static int play(tw_client* client) {
  tw_match_info info;
  tw_client_info(client, &info);
  for (uint32_t frame = 0;; nanosleep(&(struct timespec){.tv_nsec = 5000000}, NULL)) {
    const int64_t now = now_ns();
    tw_client_update(client, now);
    for (tw_event event; tw_client_poll(client, &event);) {
      if (event.kind == TW_EVENT_CONFIRMED) {
        const tw_confirmed* state = &event.confirmed;
        printf("confirmed %u %u %u\n", state->epoch, state->tick, hash_of(state->view, info.view_bytes));
      }
      if (event.kind == TW_EVENT_VERDICT && event.verdict.fate == TW_FATE_APPLIED) puts("applied");
      if (event.kind == TW_EVENT_NO_WAY_IN) printf("no way in: %s\n", event.no_way_in);
      if (event.kind == TW_EVENT_CLOSED) {
        const int saved = event.closed.cause == TW_CLOSE_SAVED;
        printf("result %s\n", saved ? event.closed.outcome : event.closed.message);
        return !saved;
      }
    }
    for (uint32_t tick; (tick = tw_client_tick_to_stamp(client, now)) != 0;) {
      const uint8_t input[] = {(uint8_t)tick, (uint8_t)(tick / 2 + info.player * 64), 1};
      if (tw_client_submit(client, now, tick, input, sizeof input, TW_IF_LATE_REFUSE, NULL) != TW_SUBMITTED)
        break;
    }
    /* Seldom, since an emulator is slow. Every frame is stepped and checked all the same. */
    tw_world world;
    if (++frame % 100 == 0 && tw_client_world(client, now, &world) && world.status == TW_WORLD_PREDICTED)
      printf("predicted with %u mismatches\n", world.mismatches);
  }
}

int main(void) {
  const tw_client_options options = {.ticket = getenv("TICKET")};
  if (!options.ticket) return print_sizes();
  setvbuf(stdout, NULL, _IONBF, 0);
  tw_error error;
  tw_client* client = tw_client_open(&options, &error);
  if (!client || (getenv("WORLD") && !tw_client_use_world(client, GAME, &error))) {
    puts(error.message);
    return 1;
  }
  const int status = play(client);
  tw_client_close(client);
  return status;
}
