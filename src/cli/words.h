// Holds the command line to what was typed. CLI11 alone reads 010 as 8, and an empty value as none.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace tw::cli {

/// Makes every number of the command, and of those under it, decimal, and refuses an empty value wherever
/// that has no meaning of its own. Call it once all options are added.
void read_values_strictly(CLI::App& command);

/// For text that goes into JSON, which would replace other bytes.
CLI::Validator utf8();

/// The words after the program's name, as CLI::App::parse() wants them.
std::vector<std::string> words_to_parse(std::span<char*> arguments);

}  // namespace tw::cli
