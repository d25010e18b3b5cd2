// A game whose calls do what would harm a whole process. Its options say what.
#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "tidewater/game.h"

namespace {

std::string_view deed;
tw_game table;
volatile bool for_ever = true;

void overrun(std::string_view name, void* memory, std::size_t size) {
  if (!deed.starts_with(name)) return;
  const std::size_t by = deed.ends_with("a-little") ? 1 : 4096;
  std::memset(static_cast<char*>(memory) + size, 0x55, by);
}

const char* init(void* state, const tw_setup* /*setup*/) {
  overrun("init", state, table.state_bytes);
  return nullptr;
}

std::uint32_t step(void* state, const tw_tick* /*tick*/, tw_game_event* events) {
  if (deed == "exit") std::exit(3);  // NOLINT(concurrency-mt-unsafe)
  if (deed == "_exit") _exit(4);
  if (deed == "_Exit") std::_Exit(5);
  if (deed == "quick_exit") std::quick_exit(6);
  if (deed == "pthread_exit") pthread_exit(nullptr);
  while (deed == "allocate" && for_ever) {
    void* volatile block = std::malloc(100'000);
    std::free(block);
  }
  if (deed == "deaf") {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    while (for_ever) pause();
  }
  overrun("state", state, table.state_bytes);
  overrun("events", events, sizeof(tw_game_event) * 8 * TW_EVENTS_PER_TICK_MAX);
  return 0;
}

std::uint32_t marking_step(void* state, const tw_tick* tick, tw_game_event* events, std::uint8_t* written) {
  overrun("marks", written, 1);
  return step(state, tick, events);
}

int result(const void* /*state*/, char* outcome, std::uint32_t* /*size*/) {
  if (outcome != nullptr) overrun("outcome", outcome, TW_OUTCOME_BYTES_MAX);
  return 0;
}

}  // namespace

const tw_game* tw_game_entry(const char* options) {
  deed = options;
  table = {.abi = TW_GAME_ABI,
           .struct_bytes = sizeof(tw_game),
           .name = "wrecker",
           .players_max = 2,
           .tick_rate = 30,
           .state_bytes = deed == "state-large" ? 2U * TW_UNMARKED_STATE_BYTES_MAX : 20U,
           .view_bytes = 8,
           .init = init,
           .step = step,
           .view = [](const void*, tw_audience, void* view) { overrun("view", view, table.view_bytes); },
           .result = result};
  if (deed == "marks" || deed == "state-large") table.marking_step = marking_step;
  return &table;
}
