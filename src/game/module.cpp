#include "game/module.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <list>
#include <map>
#include <mutex>
#include <stdexcept>
#include <vector>

#include "crypto/keys.h"
#include "game/elf_file.h"
#include "game/exception_state.h"
#include "game/frees.h"
#include "game/guard.h"
#include "game/locks.h"
#include "game/module_copy.h"
#include "game/module_trial.h"
#include "game/sleeps.h"
#include "game/surroundings.h"

namespace tw {
namespace {

constexpr std::size_t kNameBytesMax = 32;

/// Never leaves this file.
struct Refusal : std::runtime_error {
  using runtime_error::runtime_error;
};

template <class... Args>
void require(bool condition, fmt::format_string<Args...> complaint, Args&&... args) {
  if (!condition) throw Refusal(fmt::format(complaint, std::forward<Args>(args)...));
}

void require_range(std::string_view field, std::uint32_t value, std::uint32_t least, std::uint32_t most) {
  require(least <= value && value <= most, "{} is {}, and must be from {} to {}", field, value, least, most);
}

void require_os(bool succeeded, std::string_view what) {
  if (!succeeded) throw Refusal(fmt::format("{}: {}", what, std::generic_category().message(errno)));
}

bool is_name(const char* text) {
  if (text == nullptr) return false;
  const std::string_view name(text, strnlen(text, kNameBytesMax + 1));
  return !name.empty() && name.size() <= kNameBytesMax &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string_view::npos;
}

/// A module for ABI 2 has a shorter table, and the earliest of them one without public_view.
tw_game whole_table(const tw_game& table) {
  require(table.abi >= 2 && table.abi <= TW_GAME_ABI,
          "it was built for game ABI {}, and this is ABI {}: build it again with this release's game.h",
          table.abi, TW_GAME_ABI);
  constexpr std::array kSizes{offsetof(tw_game, public_view), offsetof(tw_game, marking_step),
                              sizeof(tw_game)};
  require(std::ranges::count(kSizes, table.struct_bytes) != 0,
          "struct_bytes is {}, and must be sizeof(tw_game), {}", table.struct_bytes, sizeof(tw_game));
  tw_game whole{};
  std::memcpy(&whole, &table, table.struct_bytes);
  return whole;
}

tw_game validated(const tw_game& given) {
  const tw_game table = whole_table(given);
  require(is_name(table.name), "name must be 1 to {} lower-case letters, digits and '-'", kNameBytesMax);
  require_range("players_max", table.players_max, 1, TW_PLAYERS_MAX);
  require_range("tick_rate", table.tick_rate, TW_TICK_RATE_MIN, TW_TICK_RATE_MAX);
  require_range("state_bytes", table.state_bytes, 1, TW_STATE_BYTES_MAX);
  require(table.state_bytes <= TW_UNMARKED_STATE_BYTES_MAX || table.marking_step != nullptr,
          "state_bytes is {}, and a state of over {} bytes needs a marking_step", table.state_bytes,
          int{TW_UNMARKED_STATE_BYTES_MAX});
  require_range("view_bytes", table.view_bytes, 1, TW_VIEW_BYTES_MAX);
  require_range("view_scope", table.view_scope, TW_SCOPE_EVERYONE, TW_SCOPE_PLAYER);
  require(table.init != nullptr, "init is NULL");
  require(table.step != nullptr || table.marking_step != nullptr, "step is NULL");
  require(table.view != nullptr, "view is NULL");
  require(table.result != nullptr, "result is NULL");
  return table;
}

GameVersion version_of(ByteView content, std::string_view options) {
  const Secret hash = keyed_hash(keyed_hash({}, content), bytes_of(options));
  GameVersion version;
  std::copy_n(hash.begin(), version.size(), version.begin());
  return version;
}

Bytes read_module(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  require(!error, "cannot read it: {}", error.message());
  require(size <= kModuleBytesMax, "it is larger than {} MiB", kModuleBytesMax >> 20);
  Bytes content(size);
  std::ifstream file(path, std::ios::binary);
  require_os(file.is_open(), "cannot read it");
  file.read(reinterpret_cast<char*>(content.data()), static_cast<std::streamsize>(size));
  require(file.good(), "it shrank while it was being read");
  return content;
}

void* open_library(const std::string& path) {
  reclaim_signals();  // So that no handler of the module's is taken for the program's.
  void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  reclaim_signals();
  if (library != nullptr) return library;
  std::string_view cause = dlerror();  // NOLINT(concurrency-mt-unsafe): glibc's is per thread.
  if (cause.starts_with(path + ": ")) cause.remove_prefix(path.size() + 2);
  throw Refusal(std::string(cause));
}

tw_game enter(void* library, const std::string& options) {
  const auto entry = reinterpret_cast<decltype(&tw_game_entry)>(dlsym(library, "tw_game_entry"));
  require(entry != nullptr, "it does not export tw_game_entry (define it after including tidewater/game.h)");
  const tw_game* table = nullptr;
  // It may take as long as it likes over its assets: no match waits for it.
  const bool returned = guarded(
      "tw_game_entry", [&] { table = entry(options.c_str()); }, Deadline::kNone);
  reclaim_signals();
  if (!returned) throw Refusal(Game::last_failure());
  require(table != nullptr, "it refused the options \"{}\"", options);
  return validated(*table);
}

/// An earlier version's assets may be gone by now, and that must not keep its successors out.
std::string load_on_trial(const std::string& path, const std::string& options, bool earlier) {
  const KeptSurroundings surroundings;
  void* library = nullptr;
  try {
    library = open_library(path);
    enter(library, options);
  } catch (const Refusal& refusal) {
    if (!earlier || library == nullptr) return refusal.what();
  }
  return "";
}

/// Any program that loads games can thus be started to try one.
[[gnu::constructor]] void before_main(int argc, char** argv) {
  fix_stack_sizes();
  serve_trial(argc, argv, load_on_trial);
}

/// The libraries of the languages themselves, which every module shares without harm.
bool is_runtime(std::string_view library) {
  constexpr std::array kNames{"ld-linux-x86-64", "libc",  "libm",     "libdl",
                              "libpthread",      "librt", "libgcc_s", "libstdc++"};
  return std::ranges::count(kNames, library.substr(0, library.find(".so"))) != 0;
}

/// The versions that are loaded. A refusal is not remembered, since its cause may lie outside the file.
class Modules {
 public:
  std::shared_ptr<const Game> load(const std::filesystem::path& path, const std::string& options) {
    Bytes content = read_module(path);
    const GameVersion version = version_of(content, options);
    Imports imports;
    if (const auto flaw = make_self_contained(content, imports)) throw Refusal(*flaw);

    const std::scoped_lock lock(mutex_);
    if (const auto known = games_.find(version); known != games_.end()) return known->second;
    require(opened_.size() < kLoadedModulesMax, "{} versions are loaded already: restart to load more",
            kLoadedModulesMax);
    const KeptSurroundings surroundings;
    void* const library = open_copy(content, imports, options,
                                    fmt::format("{:.100}-{}-{}.so", path.stem().string(), to_hex(version),
                                                std::ranges::count(opened_, version, &Opened::version)));
    const tw_game table = enter(library, opened_.emplace_back(Opened{version, options}).options);
    return games_[version] = std::make_shared<const Game>(table, version);
  }

 private:
  /// The loader would answer a second opening of one file with the first, so each attempt has its own.
  struct Opened {
    GameVersion version;
    std::string options;  ///< The game may keep pointing at them.
  };

  /// The descriptor of a loaded copy stays open for good: the loader knows a library by its path, and
  /// would answer a reused number with the earlier library.
  void* open_copy(ByteView content, const Imports& imports, const std::string& options,
                  const std::string& label) {
    const int copy = copy_module(content, label);
    require_os(copy >= 0, "cannot copy it to memory");
    try {
      const TrialModule module{copy, options};
      const bool shares = pass_trials(module, !std::ranges::all_of(imports.libraries, is_runtime));
      void* const library = open_library(fmt::format("/proc/self/fd/{}", copy));
      for (const Substitutes& some : {checked_allocator(), followed_locks(), unbroken_sleeps()})
        substitute(library, imports, some);
      note_runtime_of(library);
      if (shares) sharers_.push_back(module);
      return library;
    } catch (const Refusal&) {
      close(copy);
      throw;
    }
  }

  /// A library is loaded once for all versions, and may not bear what a second one does to it. Returns
  /// whether the module uses any: it `links` one, even of the program's, or opens one as it loads.
  [[nodiscard]] bool pass_trials(const TrialModule& module, bool links) const {
    const TrialVerdict alone = try_apart({&module, 1});
    if (alone.failure) throw Refusal(*alone.failure);
    const bool shares = links || alone.brings_libraries;
    if (!shares || sharers_.empty()) return shares;
    std::vector<TrialModule> all = sharers_;
    all.push_back(module);
    const TrialVerdict together = try_apart(all);
    require(
        !together.failure,
        "it loads alone, but its trial with the loaded versions that also use shared libraries failed (link "
        "those statically, or restart): {}",
        together.failure.value_or(""));
    return true;
  }

  std::mutex mutex_;
  std::vector<TrialModule> sharers_;  ///< Those opened that use libraries, in the order of their loading.
  std::list<Opened> opened_;
  std::map<GameVersion, std::shared_ptr<const Game>> games_;
};

}  // namespace

LoadedGame load_game(const std::filesystem::path& path, const std::string& options) {
  static Modules modules;
  try {
    return {.game = modules.load(path, options)};
  } catch (const Refusal& refusal) {
    return {.error = fmt::format("game module {}: {}", path.string(), refusal.what())};
  }
}

LoadedGame adopt_game(const tw_game& table) {
  try {
    validated(table);
  } catch (const Refusal& refusal) {
    return {.error = refusal.what()};
  }
  const Bytes numbers =
      encode(table.players_max, table.tick_rate, table.state_bytes, table.view_bytes, table.view_scope);
  return {.game = std::make_shared<const Game>(table, version_of(numbers, table.name))};
}

}  // namespace tw
