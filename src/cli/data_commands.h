// The commands that work on a listed relay's data folder, on its own machine. Each throws std::exception,
// with a message for the user, if it fails.
#pragma once

#include "cli/target.h"

namespace tw::cli {

/// Makes the folder `backup`. The relay may be running.
void back_up(const Target& target, const std::filesystem::path& backup, bool without_recordings);
/// The relay must be stopped. Nothing that its folder held is deleted.
void restore(const Target& target, const std::filesystem::path& backup, bool for_earlier_release);

/// Says what the relay's `layout` guards against the mesh file. If `agreed`, it lets that go.
void give_up(const Target& target, bool agreed);

}  // namespace tw::cli
