#include "game/module.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <map>
#include <mutex>

#include "crypto/keys.h"
#include "game/loading.h"
#include "game/surroundings.h"

namespace tw {
namespace {

using namespace loading;

/// The versions that are loaded. A refusal is not remembered, since its cause may lie outside the file.
class Modules {
 public:
  std::shared_ptr<const Game> load(Bytes content, const std::string& options, const std::string& label) {
    const GameVersion version = version_of(content, options);
    const std::scoped_lock lock(mutex_);
    if (const auto known = games_.find(version); known != games_.end()) return known->second;
    const std::string name = fmt::format("{:.100}-{}-{}.so", label, to_hex(version),
                                         std::ranges::count(opened_, version, &Opened::version));
    const KeptSurroundings surroundings;
    void* const library = open_or_close(prepare_copy(std::move(content), name, opened_.size()));
    const tw_game table = enter(library, opened_.emplace_back(Opened{version, options}).options);
    return games_[version] = std::make_shared<const Game>(table, version);
  }

 private:
  /// The loader would answer a second opening of one file with the first, so each attempt has its own.
  struct Opened {
    GameVersion version;
    std::string options;
  };

  static void* open_or_close(int copy) {
    try {
      // A debugger opens the module by that name, and would take "self" for itself.
      std::error_code no_proc;
      return open_library(copy, std::filesystem::weakly_canonical("/proc/self", no_proc));
    } catch (const BadModule&) {
      close(copy);
      throw;
    }
  }

  std::mutex mutex_;
  std::list<Opened> opened_;
  std::map<GameVersion, std::shared_ptr<const Game>> games_;
};

Modules& modules() {
  static Modules loaded;
  return loaded;
}

}  // namespace

GameVersion version_of(ByteView content, std::string_view options) {
  const Secret hash = keyed_hash(keyed_hash({}, content), bytes_of(options));
  GameVersion version;
  std::copy_n(hash.begin(), version.size(), version.begin());
  return version;
}

LoadedGame load_game(const std::filesystem::path& path, const std::string& options) {
  return attempt(path, [&] { return modules().load(read_module(path), options, path.stem()); });
}

LoadedGame load_game(Bytes image, const std::string& options) {
  return attempt("in memory", [&] { return modules().load(std::move(image), options, "game"); });
}

LoadedGame adopt_game(const tw_game& given) {
  tw_game table{};
  try {
    table = validated(given);
  } catch (const BadModule& refusal) {
    return {.error = refusal.what()};
  }
  const Bytes numbers =
      encode(table.players_max, table.tick_rate, table.state_bytes, table.view_bytes, table.view_scope);
  return {.game = std::make_shared<const Game>(table, version_of(numbers, table.name))};
}

}  // namespace tw
