// The steps of loading a module, which tools, a relay and its spawners each take some of. All throw
// BadModule.
#pragma once

#include <filesystem>
#include <functional>
#include <stdexcept>

#include "game/module.h"

namespace tw::loading {

struct BadModule : std::runtime_error {
  using runtime_error::runtime_error;
};

[[nodiscard]] Bytes read_module(const std::filesystem::path& path);
/// A descriptor of a copy that is fit to load. `name` must stand for the content and be new to the loader.
[[nodiscard]] int prepare_copy(Bytes content, const std::string& name, std::size_t versions_loaded);
/// Runs the module's start-up code. The descriptor must then stay open for good: the loader knows a library
/// by its path, and would answer a reused number with the earlier library.
/// `process` is our folder in /proc.
[[nodiscard]] void* open_library(int copy, const std::string& process = "/proc/self");
/// The game may keep pointing at `options`.
[[nodiscard]] tw_game enter(void* library, const std::string& options);
[[nodiscard]] tw_game validated(const tw_game& given);

/// Turns a BadModule from `load` into an error that names the module.
[[nodiscard]] LoadedGame attempt(const std::string& module,
                                 const std::function<std::shared_ptr<const Game>()>& load);

}  // namespace tw::loading
