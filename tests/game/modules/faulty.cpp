// A tiny game with one fault, named by its options, that shows on tick 20.
#include <fcntl.h>
#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>

#include <bit>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <stdexcept>
#include <string>
#include <string_view>

#include "tidewater/game.h"

namespace {

constexpr std::uint32_t kFaultyTick = 20;
constexpr std::uint32_t kLastTick = 100;

struct State {
  std::uint32_t tick;
  std::uint32_t sum;
  std::uint64_t tainted;
};

std::string_view fault;
tw_game table;
std::uint64_t calls = 0;
volatile int zero = 0;
int births_file = -1;

void write_nowhere() {
  *reinterpret_cast<volatile int*>(static_cast<std::uintptr_t>(zero)) = 1;
}

int recurse(const volatile int* outer) {
  const volatile int depth = *outer + 1;
  return zero != 0 ? 0 : recurse(&depth) + depth;
}

void spin_for_cpu_ms(long milliseconds) {
  const auto used_us = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1'000'000 + time.tv_nsec / 1000;
  };
  for (const long end = used_us() + milliseconds * 1000; used_us() < end;) continue;
}

void break_down(State& state) {
  if (fault == "segfault") write_nowhere();
  if (fault == "abort") std::abort();
  if (fault == "trap") __builtin_trap();
  if (fault == "stack") state.sum = recurse(&zero);
  if (fault == "divide") state.sum /= zero;
  if (fault == "throw") throw std::runtime_error("no such weapon");
  if (fault == "throw-int") throw 7;
  if (fault == "exit") std::exit(3);
  if (fault == "slow") spin_for_cpu_ms(25);
  while (fault == "spin" && zero == 0) continue;
  while (fault == "sleep") pause();
}

void stray(State& state) {
  thread_local const auto thread = static_cast<std::uint64_t>(gettid() - getpid());
  if (fault == "global") state.tainted = ++calls;
  if (fault == "self-pointer") state.tainted = reinterpret_cast<std::uintptr_t>(&state);
  if (fault == "asset-pointer") state.tainted = reinterpret_cast<std::uintptr_t>(&table);
  if (fault == "libc-pointer") state.tainted = reinterpret_cast<std::uintptr_t>(stdout);
  if (fault == "process") state.tainted = getpid();
  if (fault == "thread") state.tainted = thread;
  for (int turn = 0; fault == "libm" && turn < 20'000; ++turn)
    state.tainted = state.tainted * 3 + std::bit_cast<std::uint64_t>(std::exp(std::sin(turn + zero)));
  if (fault == "overrun") (&state)[1 + zero].tick = 1;
  if (fault == "uninitialised") {
    volatile std::uint64_t scratch[64];
    state.tainted = scratch[zero];  // NOLINT: that is the fault.
  }
}

const char* init(void* /*state*/, const tw_setup* setup) {
  if (fault == "init-segfault") write_nowhere();
  if (fault == "wild-complaint") return reinterpret_cast<const char*>(8);
  if (births_file >= 0 && write(births_file, "+", 1) == 1 && usleep(10'000) == 0) return "no match is needed";
  return setup->blob.size != 0 ? "this game takes no setup" : nullptr;
}

std::uint32_t step(void* memory, const tw_tick* tick, tw_game_event* events) {
  State& state = *static_cast<State*>(memory);
  state.tick = tick->number;
  for (const tw_input* input = tick->inputs; input != tick->inputs + tick->input_count; ++input) {
    if (fault == "trusts-input") state.tainted += 100U / input->size;
    if (input->size > 0 && (state.tick <= kLastTick || fault == "plays-on")) state.sum += input->bytes[0];
  }
  if (state.tick != kFaultyTick) return 0;
  break_down(state);
  stray(state);
  events[0] = {.size = static_cast<std::uint8_t>(fault == "big-event" ? 65 : 1)};
  if (fault == "event-global") events[0].bytes[0] = static_cast<std::uint8_t>(++calls);
  if (fault == "event-scope") events[0].audience.scope = 3;
  return fault == "many-events" ? 33 : 1;
}

void view(const void* memory, tw_audience /*audience*/, void* out) {
  const State& state = *static_cast<const State*>(memory);
  std::memcpy(out, &state, table.view_bytes);
  if (state.tick != kFaultyTick) return;
  if (fault == "view-segfault") write_nowhere();
  if (fault == "view-global") *static_cast<std::uint64_t*>(out) = ++calls;
  if (fault == "view-writes") const_cast<State&>(state).tainted = 1;
}

int result(const void* memory, char* outcome, std::uint32_t* size) {
  const State& state = *static_cast<const State*>(memory);
  if (fault == "result-segfault" && state.tick == kFaultyTick) write_nowhere();
  if (outcome != nullptr) {
    *size = std::sprintf(outcome, fault == "bad-json" ? "{sum: %u}" : "{\"sum\": %u}", state.sum);
    if (fault == "big-outcome") *size = TW_OUTCOME_BYTES_MAX + 1;
  }
  return state.tick >= kLastTick ? 1 : 0;
}

void predict(void* /*view*/, const tw_input* /*input*/) {
  if (fault == "predict-segfault") write_nowhere();
}

std::uint32_t bot(const tw_bot_turn* turn, std::uint8_t* input) {
  input[0] = static_cast<std::uint8_t>(turn->input_tick);
  return fault == "big-input" ? TW_INPUT_BYTES_MAX + 1 : 1;
}

}  // namespace

const tw_game* tw_game_entry(const char* options) {
  fault = options;
  if (fault == "entry-segfault") write_nowhere();
  if (fault.starts_with("slow-births ")) births_file = creat(options + fault.find(' ') + 1, 0600);
  table = {TW_GAME_ABI, sizeof(tw_game),
           "faulty",    2,
           30,          sizeof(State),
           8,           TW_SCOPE_PLAYER,
           init,        step,
           view,        result,
           predict,     fault == "no-bot" ? nullptr : bot};
  if (fault == "public-global" || fault == "short-table") {
    table.public_view = [](const void* state, void* out) {
      if (static_cast<const State*>(state)->tick == kFaultyTick) *static_cast<std::uint64_t*>(out) = ++calls;
    };
  }
  if (fault == "short-table") table.struct_bytes = offsetof(tw_game, public_view);
  if (fault == "old-abi") table.abi = 1;
  if (fault == "abi-2") table.abi = 2, table.struct_bytes = offsetof(tw_game, marking_step);
  if (fault == "large") table.state_bytes = TW_UNMARKED_STATE_BYTES_MAX + 1;
  if (fault == "unmarked" || fault == "abi-2") {
    table.marking_step = [](void* state, const tw_tick* tick, tw_game_event* events, std::uint8_t* written) {
      if (tick->number != kFaultyTick) written[0] = 1;
      return step(state, tick, events);
    };
  }
  if (fault == "spies" && open(("/proc/" + std::to_string(getppid()) + "/mem").c_str(), O_RDONLY) < 0)
    return nullptr;
  if (fault == "sniffs" && socket(AF_PACKET, SOCK_RAW, 0) < 0) return nullptr;
  if (fault.starts_with('/') && access(options, R_OK) != 0) return nullptr;  // It lacks that asset.
  return fault == "refuse" ? nullptr : &table;
}
