// `tidewater match recording` and `tidewater replay`. Each throws std::exception, with a message for the
// user, if it fails.
#pragma once

#include "cli/target.h"

namespace tw::cli {

/// The file appears whole or not at all. An empty path means MATCH.twr.
void download_recording(const Target& target, const std::string& match, std::filesystem::path path,
                        bool wait);

/// With no `game.path`, looks among the mesh file's games, or else takes Skyline Brawl.
void replay_recording(const std::filesystem::path& path, const GameEntry& game,
                      const std::filesystem::path& mesh, bool into_fault);

}  // namespace tw::cli
