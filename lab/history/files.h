// Histories on disk: DIR/history/game, and DIR/history/ID.match for each match.
//
// A file is a magic string, the format's version, a checksum and the encoded value. It appears whole or
// not at all. Every call throws FileError with the path and the cause, and is safe from any thread.
#pragma once

#include <filesystem>
#include <stdexcept>

#include "lab/history/history.h"

namespace tw::history {

inline constexpr std::uint32_t kFormatVersion = 4;

struct FileError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Starts the history of a trial, and removes that of any earlier one in `dir`.
void begin_history(const std::filesystem::path& dir, const GameModule& game);
void save_match(const std::filesystem::path& dir, const MatchHistory& history);

GameModule load_game(const std::filesystem::path& dir);
/// The matches' files, sorted.
std::vector<std::filesystem::path> list_matches(const std::filesystem::path& dir);
MatchHistory load_match(const std::filesystem::path& file);

}  // namespace tw::history
