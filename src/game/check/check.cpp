// The game only ever runs in child processes. The first rehearses and records; the others replay.
#include "game/check/check.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <future>
#include <thread>

#include "base/time.h"
#include "crypto/keys.h"
#include "game/check/apart.h"
#include "game/check/cost.h"
#include "game/fence.h"
#include "game/hang_watch.h"
#include "game/module.h"
#include "game/surroundings.h"
#include "game_host/build.h"

// This header is written for C alone.
#ifndef _Bool
#define _Bool bool  // NOLINT(bugprone-reserved-identifier, readability-identifier-naming)
#endif
#include <sys/platform/x86.h>

namespace tw {
namespace {

using namespace rehearsal;

constexpr std::string_view kElsewhere =
    "in another process: look for the address of an asset or a function in the state, the time, the id of "
    "a process or a thread, or a table that is seeded when the module loads";

constexpr std::string_view kOlderProcessor =
    "as on an older processor: the C library's sin, exp, pow and the like round differently without FMA. Use "
    "your own, or build the game with tidewater-heap-game, which brings its own";

enum class Conclusion : std::uint8_t { kPassed, kFailed, kNotChecked };

/// What a child hands back.
struct Report {
  Conclusion verdict = Conclusion::kPassed;
  std::string text;
  std::vector<Recording> recordings;

  void fields(auto& io) { io(verdict, text, recordings); }
};

Report report_on(const std::function<void(Report&)>& work) {
  Report report;
  try {
    work(report);
  } catch (const Flaw& flaw) {
    return {Conclusion::kFailed, fmt::format("{}FAILED   {}\n", report.text, flaw.what())};
  } catch (const std::exception& error) {
    return {Conclusion::kNotChecked, fmt::format("{}cannot check: {}\n", report.text, error.what())};
  }
  return report;
}

Report report_of_child(const std::function<Bytes()>& run) {
  return report_on([&](Report& report) { report = decode<Report>(run()).value(); });
}

Report report_apart(const std::function<void(Report&)>& work) {
  return report_of_child([&] { return run_apart([&] { return encode(report_on(work)); }); });
}

const Game& load(const GameCheckRequest& request) {
  const LoadedGame loaded = load_game(request.module, request.options);
  if (!loaded.game) throw std::runtime_error(loaded.error);
  return *loaded.game;  // Never unloaded.
}

void require_range(std::string_view name, std::uint32_t value, std::size_t most) {
  if (value < 1 || value > most) throw std::runtime_error(fmt::format("{} must be from 1 to {}", name, most));
}

Bytes blob_of(std::string_view name, std::string_view text, std::size_t most) {
  if (text.size() > most) throw std::runtime_error(fmt::format("{} is over {} bytes", name, most));
  return {text.begin(), text.end()};
}

GameSetup setup_for(const GameCheckRequest& request, const tw_game& table) {
  const std::uint32_t players = request.players != 0 ? request.players : table.players_max;
  require_range("players", players, table.players_max);
  require_range("teams", request.teams, TW_PLAYERS_MAX);
  require_range("ticks", request.ticks, GameCheckRequest::kTicksMax);
  GameSetup setup{.seed = request.seed,
                  .blob = blob_of("the setup", request.setup, TW_MATCH_SETUP_BYTES_MAX)};
  for (std::uint32_t player = 0; player < players; ++player) {
    setup.players.push_back({static_cast<std::uint8_t>(player % request.teams),
                             blob_of("the players' setup", request.player_setup, TW_PLAYER_SETUP_BYTES_MAX)});
  }
  return setup;
}

std::string introduce(const Game& game) {
  constexpr std::array kScopes{"the same for everyone", "one for each team", "one for each player"};
  const tw_game& table = game.table();
  return fmt::format(
      "game     {}, version {}, dialect {}\n"
      "sizes    up to {} players at {} Hz; state {} bytes; view {} bytes, {}\n",
      table.name, to_hex(game.version()), table.dialect, table.players_max, table.tick_rate,
      table.state_bytes, table.view_bytes, kScopes[table.view_scope]);
}

/// Plays one match after another, each with the next seed, until the ticks are used up.
void rehearse_series(const Game& game, GameSetup setup, Manners manners, std::size_t ticks, Report& report) {
  std::size_t played = 0;
  std::size_t matches = 0;
  std::size_t ended = 0;
  for (std::size_t bytes = 0; played < ticks && bytes < kRecordingBytesMax; ++setup.seed) {
    const Recording& match = report.recordings.emplace_back(rehearse(game, setup, manners, ticks - played));
    played += match.turns.size();
    bytes += match.scene_bytes;
    ended += match.ended ? 1 : 0;
    ++matches;
  }
  const char* const orderly = game.table().bot != nullptr ? "its bots" : "random inputs (it has no bot)";
  report.text +=
      fmt::format("ok       {} ticks of {}, each rewound and moved; {} of {} matches ended\n", played,
                  manners == Manners::kOrderly ? orderly : "unruly players", ended, matches);
}

void rehearse_matches(const GameCheckRequest& request, Report& report) {
  // As a relay would, which also says why a module that ends its process did so.
  const LoadedGame build = load_build(request.module, request.options);
  if (build.error.find(kDiedLoading) != std::string::npos) throw Flaw(build.error);
  const Game& game = load(request);
  const HangWatch watch;
  report.text = introduce(game);
  const GameSetup setup = setup_for(request, game.table());
  rehearse_series(game, setup, Manners::kOrderly, request.ticks, report);
  rehearse_series(game, setup, Manners::kUnruly, request.ticks, report);
  if (!build.game) throw Flaw(build.error);
  report.text += report_cost(game, *build.game, report.recordings.front());
}

/// Where addresses are not randomised, the module would be loaded just where it was before.
void take_the_usual_addresses() {
  const auto take = [](std::size_t size) {
    std::ignore = mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  };
  take(kModuleBytesMax);
  for (int page = 0; page < 4096; ++page) take(4096);
}

/// The C library chooses among its versions of a function when a module that calls it is loaded. This is
/// what the tunable glibc.cpu.hwcaps does, which is read only when a program starts.
void mask_optional_instructions() {
  constexpr unsigned kBits = 32;
  constexpr unsigned kBitsPerLeaf = 4 * kBits;
  for (const unsigned feature :
       {x86_cpu_FMA, x86_cpu_FMA4, x86_cpu_AVX, x86_cpu_AVX2, x86_cpu_AVX512F, x86_cpu_SSE4_1}) {
    auto& word = const_cast<unsigned&>(
        __x86_get_cpuid_feature_leaf(feature / kBitsPerLeaf)->active_array[feature % kBitsPerLeaf / kBits]);
    void* const page = reinterpret_cast<char*>(&word) - reinterpret_cast<std::uintptr_t>(&word) % kPageBytes;
    if (mprotect(page, kPageBytes, PROT_READ | PROT_WRITE) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot mask the processor's instructions");
    word &= ~(1U << feature % kBits);
  }
}

void replay_as_older_processor(const GameCheckRequest& request, const std::vector<Recording>& recordings,
                               Report& report) {
  mask_optional_instructions();
  const Game& game = load(request);
  const HangWatch watch;
  for (const Recording& recording : recordings) replay(game, recording, kOlderProcessor);
  report.text = "ok       and again with the C library held to the oldest x86-64 instructions\npassed\n";
}

void replay_matches(const GameCheckRequest& request, const std::vector<Recording>& recordings,
                    Report& report) {
  take_the_usual_addresses();
  std::this_thread::sleep_for(1s);  // So that time() has moved on.
  const Game& game = load(request);
  std::async(std::launch::async, [&] {
    const HangWatch watch;
    for (const Recording& recording : recordings) replay(game, recording, kElsewhere);
  }).get();
  report.text = "ok       all of it again in another process, on another thread\n";
}

Bytes replay_task(ByteView task) {
  Reader reader(task);
  const GameCheckRequest request{.module = reader.read<std::string>(), .options = reader.read<std::string>()};
  const auto recordings = reader.read<std::vector<Recording>>();
  return encode(report_on([&](Report& report) { replay_matches(request, recordings, report); }));
}

[[gnu::constructor]] void before_main(int argc, char** argv) {
  fix_stack_sizes();
  serve_afresh(argc, argv, replay_task);
}

}  // namespace

int run_game_check(const GameCheckRequest& request, std::ostream& out) {
  const Report first = report_apart([&](Report& report) { rehearse_matches(request, report); });
  out << first.text << std::flush;
  if (first.verdict != Conclusion::kPassed) return static_cast<int>(first.verdict);
  const Report second = report_of_child(
      [&] { return run_afresh(encode(request.module.string(), request.options, first.recordings)); });
  out << second.text << std::flush;
  if (second.verdict != Conclusion::kPassed) return static_cast<int>(second.verdict);
  const Report third =
      report_apart([&](Report& report) { replay_as_older_processor(request, first.recordings, report); });
  out << third.text << std::flush;
  return static_cast<int>(third.verdict);
}

}  // namespace tw
