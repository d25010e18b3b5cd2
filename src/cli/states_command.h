// `tidewater match states`.
#pragma once

#include "cli/target.h"

namespace tw::cli {

/// Writes the two states that a standby disagreed about into `folder`, and prints where they differ. If
/// `standby` is empty, it asks one relay after another.
void fetch_diverged_states(const Target& target, const std::string& match, const std::string& standby,
                           const std::filesystem::path& folder);

}  // namespace tw::cli
