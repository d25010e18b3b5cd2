// Times one recorded match of Skyline Brawl under each way of containing a game.
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <vector>

#include "base/check.h"
#include "game/guard.h"
#include "game/module.h"
#include "games/skyline_brawl/state.h"
#include "guest.h"

extern "C" void particles_step();

using brawl::State;
constexpr std::uint32_t kTicks = 6000;

void report(const char* name, std::uint32_t calls, const auto& run) {
  std::array<double, 15> times{};
  for (double& time : times) {
    const auto start = std::chrono::steady_clock::now();
    run();
    time = static_cast<double>((std::chrono::steady_clock::now() - start).count()) / calls;
  }
  std::ranges::sort(times);
  std::printf("%-36s median %8.1f ns (%.1f to %.1f)\n", name, times[7], times[0], times[14]);
}

int main() {
  std::array<tw_player_setup, 10> roster{};
  std::array<tw_presence, 10> joins{};
  for (std::uint8_t player = 0; player < 10; ++player) {
    roster[player].team = player % 2;
    joins[player].player = player;
  }
  tw_game_event events[TW_EVENTS_PER_TICK_MAX];
  State first{};
  brawl::init(first, {1, {}, roster.data(), 10});
  brawl::step(first, {1, 10, 0, joins.data(), nullptr}, events);

  std::vector<std::array<tw_input, 10>> inputs(kTicks + 2);
  const auto tick = [&](std::uint32_t number) {
    return tw_tick{number, 0, 10, nullptr, inputs[number].data()};
  };
  State last = first;
  alignas(8) static char minds[10][TW_BOT_MEMORY_BYTES];
  for (std::uint32_t number = 2; number < kTicks + 2; ++number) {
    for (std::uint8_t player = 0; player < 10; ++player) {
      inputs[number][player] = {.player = player, .size = 4};
      brawl::play_bot({&last.view, number - 1, number, player, player, minds[player]},
                      inputs[number][player].bytes);
    }
    brawl::step(last, tick(number), events);
  }

  State& state = *static_cast<State*>(
      mmap(nullptr, sizeof(State), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const auto match = [&](const char* name, const auto& step) {
    report(name, kTicks, [&] {
      state = first;
      for (std::uint32_t number = 2; number < kTicks + 2; ++number) step(number);
    });
    TW_CHECK(std::memcmp(&state, &last, sizeof last) == 0);
  };
  const auto native = [&](std::uint32_t number) { brawl::step(state, tick(number), events); };

  int requests[2];
  int replies[2];
  TW_CHECK(pipe(requests) == 0 && pipe(replies) == 0);
  if (fork() == 0) {
    close(requests[1]);
    for (std::uint32_t number = 0; read(requests[0], &number, 4) == 4;) {
      native(number);
      TW_CHECK(write(replies[1], &number, 4) == 4);
    }
    _exit(0);
  }

  match("unguarded", native);
  const auto game = tw::adopt_game(brawl::table()).game;
  std::vector<tw_game_event> kept;
  match("guard (Game::step)", [&](std::uint32_t number) {
    TW_CHECK(game->step({reinterpret_cast<std::uint8_t*>(&state), sizeof state}, tick(number), kept));
  });
  report("guard round an empty call", 100000, [] {
    for (int call = 0; call < 100000; ++call) TW_CHECK(tw::guarded("step", [] {}));
  });

  timer_t timer{};
  TW_CHECK(timer_create(CLOCK_THREAD_CPUTIME_ID, nullptr, &timer) == 0);
  match("saved mask and a CPU timer per call", [&](std::uint32_t number) {
    sigjmp_buf landing;
    TW_CHECK(sigsetjmp(landing, 1) == 0);
    const itimerspec armed{.it_value = {1, 0}};
    const itimerspec disarmed{};
    timer_settime(timer, 0, &armed, nullptr);
    native(number);
    timer_settime(timer, 0, &disarmed, nullptr);
  });
  match("another process on the same core", [&](std::uint32_t number) {
    TW_CHECK(write(requests[1], &number, 4) == 4 && read(replies[0], &number, 4) == 4);
  });

  wasm_rt_init();
  Z_guest_init_module();
  Z_guest_instance_t guest{};
  Z_guest_instantiate(&guest);
  std::uint8_t* const area = Z_guestZ_memory(&guest)->data + Z_guestZ_exchange_area(&guest);
  match("wasm2c, state copied in and out", [&](std::uint32_t number) {
    std::memcpy(area, &state, sizeof state);
    std::memcpy(area + sizeof state, &inputs[number], sizeof inputs[0]);
    Z_guestZ_brawl_step(&guest, number);
    std::memcpy(&state, area, sizeof state);
  });
  match("wasm2c, state left inside", [&](std::uint32_t number) {
    if (number == 2) std::memcpy(area, &state, sizeof state);
    std::memcpy(area + sizeof state, &inputs[number], sizeof inputs[0]);
    Z_guestZ_brawl_step(&guest, number);
    if (number == kTicks + 1) std::memcpy(&state, area, sizeof state);
  });
  report("particles, native", 100, [] {
    for (int call = 0; call < 100; ++call) particles_step();
  });
  report("particles, wasm2c", 100, [&] {
    for (int call = 0; call < 100; ++call) Z_guestZ_particles_step(&guest);
  });
}
