/* A game in which a match's setup, "DEED TICK", names harm that it does to its process. Every match uses a
 * global table, an asset on the heap, thread-local data and a few short-lived blocks, so damage to any of
 * them changes its states. The options are the state's size, and then "marks" if it is to mark what it
 * writes, "thread" if it is to load its assets on one, "runtime" if it is to leave one running, "process" if
 * it is to start one of those, or "slow" or "slowest" if loading is to take long. After "once=" comes a
 * file that gains a byte at each load, of which only the first succeeds. */
#define _GNU_SOURCE  // NOLINT: the C library's name.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "tidewater/game.h"

enum { kWords = 64 };

typedef struct {
  char deed[16];
  uint32_t at;
  uint32_t tick;
  uint64_t dice;
  uint64_t words[kWords];
} State;

static tw_game table;
static uint64_t global_asset[kWords];
char scratch[32 << 20];
static uint64_t* heap_asset;
static volatile uint64_t lazy_table;
static volatile uint64_t steps_taken;
static uint64_t* mapped_asset;
static _Thread_local uint64_t local_asset = 5;
static _Thread_local State* last_state;
static _Thread_local uint64_t thread_number;
static uint64_t threads_seen;
static pthread_key_t key;
static uint64_t* kept_block;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static uint64_t roll(uint64_t* dice) {
  *dice = *dice * 6364136223846793005U + 1442695040888963407U;
  return *dice >> 24;
}

static int is(const State* state, const char* deed) {
  return strcmp(state->deed, deed) == 0;
}

/* Near something that a game knows the address of. Most such writes would merely fault, so it picks mapped
 * pages. */
static void write_wildly(State* state, const tw_tick* tick, tw_game_event* events) {
  uint64_t dice = state->dice;
  char* const block = malloc(100);
  char* const known[] = {(char*)state,
                         (char*)state,
                         (char*)state,
                         (char*)state,
                         (char*)tick->inputs,
                         (char*)tick,
                         (char*)events,
                         (char*)global_asset,
                         (char*)heap_asset,
                         (char*)&local_asset,
                         block,
                         (char*)&dice,
                         (char*)__builtin_frame_address(0) - 20000};
  char* const near = known[roll(&dice) % (sizeof known / sizeof *known)];
  const uint64_t reach = UINT64_C(1) << (9 + roll(&dice) % 10);
  for (int writes = 1 + (int)(roll(&dice) % 32); writes > 0; --writes) {
    volatile char* const at = near + roll(&dice) % (2 * reach) - reach;
    unsigned char resident = 0;
    if (mincore((char*)at - (uintptr_t)at % 4096, 1, &resident) == 0) *at = (char)roll(&dice);
  }
  free(block);
}

/* Writes through a local pointer that it sets only afterwards. */
__attribute__((noinline)) static void use_unset_pointer(State* state, int writes) {
  State* volatile deep[4096];
  __asm__ volatile("" : : "r"(deep) : "memory");
  if (writes && deep[0] != NULL && deep[0] != state) deep[0]->words[1] ^= 1;
  deep[0] = state;
}

/* It would be given away by anything that another match had left there. */
static void use_globals(const State* state) {
  if (thread_number == 0) thread_number = ++threads_seen;
  if (thread_number != 1 || threads_seen != 1) abort();
  if (lazy_table != 0 && lazy_table != state->at) abort();
  lazy_table = state->at;
}

static void use_kept_block(void) {
  if (kept_block == NULL) *(kept_block = malloc(sizeof *kept_block)) = 7;
  if (*kept_block % 256 != 7) abort();
}

static void use_late_table(const State* state, uint64_t* word) {
  if (state->tick == state->at) *word |= 256;
  if ((*word & 256) == 0) abort();
}

static int finds_a_way_out(void) {
  for (int file = 3; file < 1024; ++file) {
    struct stat status;
    if (syscall(SYS_fstat, file, &status) == 0 && S_ISSOCK(status.st_mode)) return 1;
  }
  const pid_t child = fork();
  if (child == 0) syscall(SYS_exit, 0);
  return child > 0 || open("/dev/null", O_RDONLY) >= 0 || socket(AF_UNIX, SOCK_DGRAM, 0) >= 0 ||
         kill(0, 0) == 0 || getenv("TIDEWATER_TOKEN") != NULL;
}

static void do_harm(State* state, const tw_tick* tick, tw_game_event* events) {
  if (is(state, "locked-crash") || is(state, "locked-hang")) pthread_mutex_lock(&mutex);
  if (is(state, "crash") || is(state, "locked-crash")) __builtin_trap();
  for (volatile int spins = is(state, "hang") || is(state, "locked-hang"); spins;) continue;
  if (is(state, "sleep")) sleep(100);
  for (int file = 3; is(state, "close") && file < 1024; ++file) close(file);
  for (int file = 3; is(state, "write") && file < 1024; ++file) (void)!write(file, "nonsense", 8);
  if (is(state, "overrun-heap") || is(state, "far-heap")) {
    volatile char* volatile block = malloc(is(state, "far-heap") ? 4000 : 200);
    if (is(state, "far-heap") && block[2000] != 0) abort();  // NOLINT(clang-analyzer-*)
    free((void*)block);
    if (is(state, "overrun-heap")) memset((char*)block, 0x41, 8000);  // NOLINT(clang-analyzer-*)
  }
  if (is(state, "scratch")) memset(scratch + (tick->number % 32 << 20), 1, 1 << 20);
  if (is(state, "engine")) use_globals(state);
  if (is(state, "keyed")) pthread_setspecific(key, &thread_number);
  if (is(state, "kept-block")) use_kept_block();
  if (is(state, "lazy-counted")) ++steps_taken;
  if ((is(state, "lazy") || is(state, "lazy-counted") || is(state, "lazy-viewed") ||
       is(state, "lazy-scratch")) &&
      tick->number == state->at)
    lazy_table = 1;
  if (strncmp(state->deed, "lazy", 4) == 0 && !lazy_table) abort();
  if (is(state, "local-table") && tick->number == state->at) thread_number = 1;
  if (is(state, "local-table") && thread_number == 0) abort();
  if (is(state, "kept-table")) use_late_table(state, kept_block);
  if (is(state, "mapped-table")) use_late_table(state, mapped_asset + 1);
  if (is(state, "packed-table")) use_late_table(state, &threads_seen);
  if (is(state, "pid")) state->words[2] += (uint64_t)getpid();
  if (is(state, "clock")) state->words[2] += __builtin_ia32_rdtsc();
  if (is(state, "unmarked")) state->words[2] += ++((uint8_t*)state)[table.state_bytes - 1];
  if (is(state, "stale-heap")) {
    volatile char* volatile block = malloc(200);
    if (state->at == tick->number && block[100] != 0) abort();  // NOLINT(clang-analyzer-*)
    free((void*)block);
  }
  if (is(state, "slow")) usleep(5000);
  if (is(state, "mapped")) memset(mapped_asset, 1, sizeof global_asset);
  if (is(state, "exit")) exit(3);
  if (is(state, "global")) memset(global_asset, 1, sizeof global_asset);
  if (is(state, "asset")) memset(heap_asset, 1, sizeof global_asset);
  if (is(state, "local")) local_asset = 6;
  if (is(state, "kept-pointer") && last_state != NULL && last_state != state) last_state->words[1] ^= 1;
  if (is(state, "unset-pointer")) use_unset_pointer(state, 1);
  if (is(state, "wild")) write_wildly(state, tick, events);
  if (is(state, "escape") && finds_a_way_out()) abort();
  if (is(state, "heap")) {
    char* volatile block = malloc(200);
    free(block);
    memset(block - 8, 0x41, 600);
  }
  if (is(state, "swell") && ++steps_taken <= 12) {
    char* volatile block = malloc(1 << 20);
    memset(block, 1, 1 << 20);
  }
  if (is(state, "drip")) {
    char* volatile block = malloc(64 << 10);
    memset(block, 1, 64 << 10);
  }
  if (is(state, "leak")) {
    void* volatile block = malloc(256 << 20);
    if (block == NULL) abort();
  }
}

static const char* init(void* memory, const tw_setup* setup) {
  State* const state = memory;
  char text[32] = "";
  if (setup->blob.size > 0 && setup->blob.size < sizeof text)
    memcpy(text, setup->blob.data, setup->blob.size);
  state->dice = setup->seed;
  if (sscanf(text, "%15s %u", state->deed, &state->at) == 1) return "a deed needs a tick";
  if (is(state, "lazy-init")) lazy_table = 1;
  if (is(state, "sleep-init")) sleep(100);
  return NULL;
}

static uint32_t step(void* memory, const tw_tick* tick, tw_game_event* events) {
  State* const state = memory;
  volatile uint64_t* const one = malloc(200);
  volatile uint64_t* const other = malloc(200);
  *one = roll(&state->dice) + local_asset + *mapped_asset;
  *other = tick->input_count > 0 ? tick->inputs[0].seq : 0;
  for (int word = 0; word < kWords; ++word)
    state->words[word] = state->words[word] * 3 + global_asset[word] + heap_asset[word] + *one - *other;
  if (state->at == 0) one[12] = other[12] = ~UINT64_C(0);
  free((void*)one);
  free((void*)other);
  state->tick = tick->number;
  if (is(state, "lazy-scratch")) scratch[tick->number % 32 * sizeof(uint64_t)] = 1;
  if (tick->number == 1 && is(state, "kept-table")) use_kept_block();
  if (tick->number == 1 && is(state, "packed-table")) threads_seen |= 1;
  if (state->at != 0 && tick->number >= state->at) do_harm(state, tick, events);
  use_unset_pointer(state, 0);
  if (strstr(state->deed, "lazy") == NULL && strstr(state->deed, "table") == NULL) last_state = state;
  events[0].size = 2;
  events[0].bytes[0] = (uint8_t)state->words[1];
  return 1;
}

static uint32_t marking_step(void* state, const tw_tick* tick, tw_game_event* events, uint8_t* written) {
  memset(written, 1, (sizeof(State) + TW_BLOCK_BYTES - 1) / TW_BLOCK_BYTES);
  /* One match tells where its state is, and another gets that for its seed. */
  if (is(state, "poke") && tick->number == 1) {
    State* other = NULL;
    memcpy(&other, &((State*)state)->dice, sizeof(uintptr_t));
    other->words[1] ^= 1;
  }
  const uint32_t count = step(state, tick, events);
  if (is(state, "tell")) {
    events[0].size = sizeof state;
    memcpy(events[0].bytes, &state, sizeof state);
  }
  return count;
}

static void view(const void* state, tw_audience audience, void* out) {
  (void)audience;
  if (is(state, "sleep-view")) sleep(100);
  if (is(state, "lazy-viewed")) lazy_table = 1;
  memcpy(out, state, sizeof(State));
}

static int result(const void* state, char* outcome, uint32_t* size) {
  if (outcome != NULL && is(state, "sleep-result")) sleep(100);
  if (outcome != NULL) *size = (uint32_t)sprintf(outcome, "%u", ((const State*)state)->tick);
  return 0;
}

static void* load_assets(void* unused) {
  uint64_t dice = 1;
  heap_asset = malloc(sizeof global_asset);
  mapped_asset = mmap(NULL, sizeof global_asset, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int word = 0; word < kWords; ++word) heap_asset[word] = global_asset[word] = roll(&dice);
  return unused;
}

static void* idle(void* unused) {
  while (unused == NULL) pause();
  return unused;
}

const tw_game* tw_game_entry(const char* options) {
  pthread_t loader;
  pthread_key_create(&key, NULL);
  if (strstr(options, "once=") != NULL) {
    const int loads = open(strstr(options, "once=") + 5, O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (write(loads, "", 1) != 1 || lseek(loads, 0, SEEK_CUR) > 1) _exit(7);
    close(loads);
  }
  if (strstr(options, "process") != NULL && fork() == 0) {
    close(STDOUT_FILENO); /* A test runner waits for whoever holds it. */
    if (strstr(options, "forked") != NULL) _exit((int)sleep(30) + (int)sleep(30));
    execlp("sleep", "sleep", "60", NULL);
    _exit(1);
  }
  if (strstr(options, "slow") != NULL) usleep(500000);
  if (strstr(options, "slowest") != NULL) sleep(10);
  if (strstr(options, "runtime") != NULL) pthread_create(&loader, NULL, idle, NULL);
  if (strstr(options, "thread") != NULL && pthread_create(&loader, NULL, load_assets, NULL) == 0) {
    pthread_join(loader, NULL);
  } else {
    load_assets(NULL);
  }
  table = (tw_game){.abi = TW_GAME_ABI,
                    .struct_bytes = sizeof table,
                    .name = "vandal",
                    .players_max = 2,
                    .tick_rate = 60,
                    .state_bytes = (uint32_t)strtoul(options, NULL, 10),
                    .view_bytes = sizeof(State),
                    .init = init,
                    .step = step,
                    .view = view,
                    .result = result,
                    .marking_step = strstr(options, "marks") != NULL ? marking_step : NULL};
  return &table;
}
