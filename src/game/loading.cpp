#include "game/loading.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "game/elf_file.h"
#include "game/guard.h"
#include "game/module_copy.h"

namespace tw::loading {
namespace {

constexpr std::size_t kNameBytesMax = 32;

template <class... Args>
void require(bool condition, fmt::format_string<Args...> complaint, Args&&... args) {
  if (!condition) throw BadModule(fmt::format(complaint, std::forward<Args>(args)...));
}

void require_range(std::string_view field, std::uint32_t value, std::uint32_t least, std::uint32_t most) {
  require(least <= value && value <= most, "{} is {}, and must be from {} to {}", field, value, least, most);
}

void require_os(bool succeeded, std::string_view what) {
  if (!succeeded) throw BadModule(fmt::format("{}: {}", what, std::generic_category().message(errno)));
}

bool is_name(const char* text) {
  if (text == nullptr) return false;
  const std::string_view name(text, strnlen(text, kNameBytesMax + 1));
  return !name.empty() && name.size() <= kNameBytesMax &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string_view::npos;
}

/// A module for an earlier ABI has a shorter table, and the earliest one without public_view.
tw_game whole_table(const tw_game& table) {
  require(table.abi >= 2 && table.abi <= TW_GAME_ABI,
          "it was built for game ABI {}, and this is ABI {}: build it again with this release's game.h",
          table.abi, TW_GAME_ABI);
  constexpr std::array kSizes{offsetof(tw_game, public_view), offsetof(tw_game, marking_step),
                              offsetof(tw_game, shares_world), sizeof(tw_game)};
  require(std::ranges::count(kSizes, table.struct_bytes) != 0,
          "struct_bytes is {}, and must be sizeof(tw_game), {}", table.struct_bytes, sizeof(tw_game));
  tw_game whole{};
  std::memcpy(&whole, &table, table.struct_bytes);
  if (table.abi < 5) whole.dialect = 0;  // It was padding.
  return whole;
}

}  // namespace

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
  require(table.shares_world == 0 || table.view_scope == TW_SCOPE_EVERYONE,
          "shares_world shows every player the whole state, so view_scope must be TW_SCOPE_EVERYONE");
  require(table.init != nullptr, "init is NULL");
  require(table.step != nullptr || table.marking_step != nullptr, "step is NULL");
  require(table.view != nullptr, "view is NULL");
  require(table.result != nullptr, "result is NULL");
  return table;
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

int prepare_copy(Bytes content, const std::string& name, std::size_t versions_loaded) {
  require(content.size() <= kModuleBytesMax, "it is larger than {} MiB", kModuleBytesMax >> 20);
  if (const auto flaw = make_self_contained(content)) throw BadModule(*flaw);
  require(versions_loaded < kLoadedModulesMax, "{} versions are loaded already: restart to load more",
          kLoadedModulesMax);
  const int copy = copy_module(content, name);
  require_os(copy >= 0, "cannot copy it to memory");
  return copy;
}

void* open_library(int copy, const std::string& process) {
  const std::string path = fmt::format("{}/fd/{}", process, copy);
  reclaim_signals();  // So that no handler of the module's is taken for the program's.
  void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library != nullptr) return library;
  std::string_view cause = dlerror();  // NOLINT(concurrency-mt-unsafe): glibc's is per thread.
  if (cause.starts_with(path + ": ")) cause.remove_prefix(path.size() + 2);
  throw BadModule(std::string(cause));
}

tw_game enter(void* library, const std::string& options) {
  const auto entry = reinterpret_cast<decltype(&tw_game_entry)>(dlsym(library, "tw_game_entry"));
  require(entry != nullptr, "it does not export tw_game_entry (define it after including tidewater/game.h)");
  const tw_game* table = nullptr;
  // It may take as long as it likes over its assets: no match waits for it.
  const bool returned = guarded("tw_game_entry", [&] { table = entry(options.c_str()); });
  if (!returned) throw BadModule(Game::last_failure());
  require(table != nullptr, "it refused the options \"{}\"", options);
  return validated(*table);
}

LoadedGame attempt(const std::string& module, const std::function<std::shared_ptr<const Game>()>& load) {
  try {
    return {.game = load()};
  } catch (const BadModule& refusal) {
    return {.error = fmt::format("game module {}: {}", module, refusal.what())};
  }
}

}  // namespace tw::loading
