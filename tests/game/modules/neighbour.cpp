// A game that reaches for what a process shares. Its options say for what. It is built with every symbol
// visible, as a compiler does unless it is told otherwise.
#include <unistd.h>
#include <xmmintrin.h>

#include <cfenv>
#include <clocale>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <stdexcept>
#include <string_view>

#include "tidewater/game.h"

/// g++ asks the loader for one of these in the whole process.
inline std::string_view habit;

/// The C library has one too.
extern "C" [[gnu::noinline]] long lrand48() noexcept {
  return -1;
}

namespace {

constexpr unsigned kFlushToZero = 0x8040;

void upset_floats() {
  _mm_setcsr(_mm_getcsr() | kFlushToZero);
  std::fesetround(FE_UPWARD);
}

[[gnu::constructor]] void start_up() {
  const char* const wish = std::getenv("NEIGHBOUR_START_UP");  // NOLINT(concurrency-mt-unsafe)
  const std::string_view deed = wish != nullptr ? wish : "";
  if (deed == "floats") upset_floats();
  if (deed == "throw") throw std::runtime_error("the map is missing");
  if (deed == "segfault") std::raise(SIGSEGV);
  if (deed == "exit") _exit(0);
}

std::uint32_t step(void* /*state*/, const tw_tick* /*tick*/, tw_game_event* /*events*/) {
  if (habit == "step-floats") upset_floats();
  return 0;
}

int result(const void* /*state*/, char* outcome, std::uint32_t* size) {
  if (outcome == nullptr) return 1;
  const volatile float tiny = 1e-38F;
  long (*const volatile own)() = lrand48;
  *size = std::sprintf(outcome, "%s %s %s %s", habit.data(), own() == -1 ? "own" : "foreign",
                       tiny / 4 > 0 ? "gradual" : "flushed",
                       std::fegetround() == FE_TONEAREST ? "nearest" : "directed");
  return 1;
}

}  // namespace

const tw_game* tw_game_entry(const char* options) {
  habit = options;
  if (habit == "entry-floats") upset_floats();
  if (habit == "entry-exit") _exit(0);
  if (habit == "settles-in") {
    std::signal(SIGSEGV, [](int /*signal*/) { _exit(9); });
    std::setlocale(LC_ALL, "C.UTF-8");  // NOLINT(concurrency-mt-unsafe)
    if (chdir("/proc") != 0) return nullptr;
  }
  static const tw_game table{.abi = TW_GAME_ABI,
                             .struct_bytes = sizeof(tw_game),
                             .name = "neighbour",
                             .players_max = 2,
                             .tick_rate = 30,
                             .state_bytes = 8,
                             .view_bytes = 8,
                             .init = [](void*, const tw_setup*) -> const char* { return nullptr; },
                             .step = step,
                             .view = [](const void*, tw_audience, void*) {},
                             .result = result};
  return &table;
}
