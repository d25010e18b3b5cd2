#include "game/module.h"

#include <dlfcn.h>
#include <elf.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <map>
#include <mutex>
#include <stdexcept>

#include "crypto/keys.h"
#include "game/guard.h"
#include "game/module_copy.h"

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

/// The dynamic loader dies of SIGBUS on a file that is only partly copied, so we look first.
void require_whole_library(ByteView content) {
  Elf64_Ehdr header;
  require(content.size() >= sizeof header && text_of(content).starts_with(ELFMAG),
          "it is not a shared library");
  std::memcpy(&header, content.data(), sizeof header);
  require(header.e_ident[EI_CLASS] == ELFCLASS64 && header.e_machine == EM_X86_64,
          "it was built for another processor than x86-64");

  const auto require_part = [&](std::uint64_t offset, std::uint64_t size) {
    require(offset <= content.size() && size <= content.size() - offset,
            "it is cut short at {} bytes: was it copied whole?", content.size());
  };
  require_part(header.e_shoff, header.e_shnum * sizeof(Elf64_Shdr));
  require_part(header.e_phoff, header.e_phnum * sizeof(Elf64_Phdr));
  for (std::size_t index = 0; index < header.e_phnum; ++index) {
    Elf64_Phdr segment;
    std::memcpy(&segment, &content[header.e_phoff + index * sizeof segment], sizeof segment);
    require_part(segment.p_offset, segment.p_filesz);
  }
}

/// The descriptor of a loaded copy stays open for good: the loader knows a library by its path, and
/// would answer a reused number with the earlier library.
void* open_copy(ByteView content, const std::string& label) {
  const int copy = copy_module(content, label);
  require_os(copy >= 0, "cannot copy it to memory");
  try {
    const std::string path = fmt::format("/proc/self/fd/{}", copy);
    void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
    if (library != nullptr) return library;
    std::string_view cause = dlerror();  // NOLINT(concurrency-mt-unsafe): glibc's is per thread.
    if (cause.starts_with(path + ": ")) cause.remove_prefix(path.size() + 2);
    throw Refusal(std::string(cause));
  } catch (const Refusal&) {
    close(copy);
    throw;
  }
}

tw_game enter(void* library, const std::string& options) {
  const auto entry = reinterpret_cast<decltype(&tw_game_entry)>(dlsym(library, "tw_game_entry"));
  require(entry != nullptr, "it does not export tw_game_entry (define it after including tidewater/game.h)");
  const tw_game* table = nullptr;
  // It may take as long as it likes over its assets: no match waits for it.
  const bool returned = guarded(
      "tw_game_entry", [&] { table = entry(options.c_str()); }, Deadline::kNone);
  if (!returned) throw Refusal(Game::last_failure());
  require(table != nullptr, "it refused the options \"{}\"", options);
  return validated(*table);
}

/// Every copy that was opened, with what came of it.
class Modules {
 public:
  LoadedGame load(const std::filesystem::path& path, const std::string& options) {
    const Bytes content = read_module(path);
    require_whole_library(content);
    const GameVersion version = version_of(content, options);

    const std::scoped_lock lock(mutex_);
    if (const auto known = opened_.find(version); known != opened_.end()) return known->second.loaded;
    require(opened_.size() < kLoadedModulesMax, "{} versions are loaded already: restart to load more",
            kLoadedModulesMax);
    void* const library =
        open_copy(content, fmt::format("{:.100}-{}.so", path.stem().string(), to_hex(version)));
    Opened& opened = opened_[version];
    opened.options = options;
    try {
      opened.loaded.game = std::make_shared<const Game>(enter(library, opened.options), version);
    } catch (const Refusal& refusal) {
      opened.loaded.error = refusal.what();
    }
    return opened.loaded;
  }

 private:
  struct Opened {
    std::string options;  ///< The game may keep pointing at them.
    LoadedGame loaded;
  };

  std::mutex mutex_;
  std::map<GameVersion, Opened> opened_;
};

}  // namespace

LoadedGame load_game(const std::filesystem::path& path, const std::string& options) {
  static Modules modules;
  LoadedGame loaded;
  try {
    loaded = modules.load(path, options);
  } catch (const Refusal& refusal) {
    loaded.error = refusal.what();
  }
  if (!loaded.game) loaded.error = fmt::format("game module {}: {}", path.string(), loaded.error);
  return loaded;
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
