#include "game_host/build.h"

#include <fmt/format.h>

#include <map>

#include "base/check.h"
#include "crypto/keys.h"
#include "game/loading.h"
#include "game_host/spawner.h"

namespace tw {
namespace {

using namespace loading;

template <class Result, class... Arguments>
Result elsewhere(Arguments... /*arguments*/) {
  check_failed("a relay's game is called only through its host", __FILE__, __LINE__);
}

tw_game table_of(const spawning::Greeting& greeting) {
  tw_game table{.abi = greeting.abi,
                .struct_bytes = sizeof table,
                .name = greeting.name.c_str(),
                .players_max = greeting.players_max,
                .tick_rate = greeting.tick_rate,
                .state_bytes = greeting.state_bytes,
                .view_bytes = greeting.view_bytes,
                .view_scope = greeting.view_scope,
                .init = elsewhere,
                .step = elsewhere,
                .view = elsewhere,
                .result = elsewhere,
                .shares_world = greeting.shares_world ? 1U : 0U,
                .dialect = greeting.dialect};
  if (greeting.has_public_view) table.public_view = elsewhere;
  if (greeting.marks_writes) table.marking_step = elsewhere;
  return validated(table);
}

/// A refusal is not remembered, since its cause may lie outside the file.
std::shared_ptr<const Game> load(Bytes image, const std::string& options, const std::string& label) {
  struct Loaded {
    std::unique_ptr<Spawner> spawner;
    std::shared_ptr<const Game> game;
  };
  static std::mutex mutex;
  static auto& builds = *new std::map<GameVersion, Loaded>;  // Threads may use them while the process exits.

  const GameVersion version = version_of(image, options);
  const std::scoped_lock lock(mutex);
  if (const auto known = builds.find(version); known != builds.end()) return known->second.game;
  net::Descriptor module(
      prepare_copy(image, fmt::format("{:.100}-{}.so", label, to_hex(version)), builds.size()));
  auto spawner = std::make_unique<Spawner>(std::move(image), options, std::move(module));
  auto game = std::make_shared<const Game>(table_of(spawner->greeting()), version, spawner.get());
  builds[version] = {std::move(spawner), game};
  return game;
}

}  // namespace

LoadedGame load_build(const std::filesystem::path& path, const std::string& options) {
  return attempt(path, [&] { return load(read_module(path), options, path.stem()); });
}

LoadedGame load_build(Bytes image, const std::string& options) {
  return attempt("in memory", [&] { return load(std::move(image), options, "game"); });
}

std::string revive_spawner(const Game& game) {
  return game.build() != nullptr ? static_cast<Spawner*>(game.build())->revive() : "";
}

}  // namespace tw
